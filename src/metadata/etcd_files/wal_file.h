// The frames and checksums of etcd's write-ahead log (WAL), which are the same in etcd 3.4 and 3.5.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "metadata/etcd_files/etcd_format.pb.h"

namespace snapknn::metadata {

// Returns the CRC-32C of the bytes that gave `checksum`, followed by `bytes`.
uint32_t ExtendChecksum(uint32_t checksum, std::string_view bytes);

// Decodes the files of one WAL in their order, since a record's checksum covers all earlier records.
class WalDecoder {
 public:
  // Calls `visit` with each record. Only the last file may end in a write that a crash interrupted, which was
  // never synced and is ignored. Throws Error(kInvalid) for any other damage.
  void DecodeFile(std::string_view contents, bool is_last_file,
                  const std::function<void(const etcd::WalRecord&)>& visit);

 private:
  std::optional<uint32_t> checksum_;
};

class WalEncoder {
 public:
  void AppendRecord(etcd::WalRecord::Type type, std::string data);
  const std::string& GetContents() const { return contents_; }

 private:
  std::string contents_;
  uint32_t checksum_ = 0;
};

}  // namespace snapknn::metadata

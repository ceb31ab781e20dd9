// Encodes replies in RESP2 or RESP3.
#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <string_view>

#include "node/service.h"

namespace snapknn::server {

struct LookupFormat {
  enum class Values : uint8_t { kNone, kOne, kArray };

  // Returns an upper bound on the encoding of `packed_bytes` of IDs and scores.
  size_t EstimateEncodedBytes(size_t packed_bytes) const { return is_text ? 4 * packed_bytes : packed_bytes; }

  bool with_scores = false;
  bool with_cutoff = false;
  bool is_text = false;
  // In place of the entries: one presence byte per user, then all IDs and all scores, each as one blob.
  // The lengths of the present users' lists follow, unless they are all equal.
  bool is_packed = false;
  // In place of the whole reply: the value of GET, or the values of MGET (docs/manual/redis-cluster.md).
  Values values = Values::kNone;
};

class RespWriter {
 public:
  RespWriter(std::string& output, bool is_resp3) : output_(output), is_resp3_(is_resp3) {}

  void WriteEncodedBytes(std::string_view bytes) { output_ += bytes; }
  void WriteStatus(std::string_view text) { WriteLine('+', text); }
  // `text` starts with the error code.
  void WriteError(std::string_view text) { WriteLine('-', text); }
  void WriteError(const Error& error);
  void WriteInteger(int64_t value) { WriteHeader(':', value); }
  void WriteBulk(std::string_view bytes);
  // Frees `bytes` while it copies them.
  void MoveIntoBulk(std::string bytes);
  void WriteNil() { output_ += is_resp3_ ? "_\r\n" : "$-1\r\n"; }
  void BeginArray(size_t size) { WriteHeader('*', static_cast<int64_t>(size)); }
  void BeginMap(size_t size) {
    is_resp3_ ? WriteHeader('%', static_cast<int64_t>(size)) : BeginArray(2 * size);
  }

  // Writes a flat array of the names and values of the scalar fields, or of those in `names` if it is not
  // empty.
  void WriteRecord(const google::protobuf::Message& message,
                   std::initializer_list<std::string_view> names = {});
  void WriteLookup(const node::LookupReply& reply, LookupFormat format);
  // Writes the same reply in parts of at most one list each. Returns whether another part follows.
  bool WriteLookupPart(const node::LookupReply& reply, LookupFormat format, size_t part_index);
  void WriteSearch(const node::LookupReply& reply, LookupFormat format);
  void WriteIds(std::string_view ids, bool is_text);

 private:
  void WriteHeader(char marker, int64_t value);
  void WriteLine(char marker, std::string_view text);
  void WriteField(const google::protobuf::Message& message, const google::protobuf::FieldDescriptor* field);
  // Both write part `part_index` of the entries, and return whether another part follows.
  bool WritePackedEntries(const node::LookupReply& reply, bool with_scores, size_t part_index);
  bool WriteEntries(const node::LookupReply& reply, LookupFormat format, size_t part_index);
  void WriteValue(uint64_t snapshot, const node::LookupEntry& entry);
  void WriteEntry(const node::LookupEntry& entry, LookupFormat format);
  template <typename T>
  void WriteArray(std::string_view blob, bool is_text);

  std::string& output_;
  bool is_resp3_;
};

}  // namespace snapknn::server

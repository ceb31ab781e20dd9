// The files of an export or a backup. docs/internals/import-files.md lists them.
#pragma once

#include <functional>
#include <vector>

#include "protocol/api.pb.h"
#include "protocol/label_json.h"
#include "tools/backup/export.h"
#include "tools/client/client.h"
#include "tools/import/manifest.h"

namespace snapknn::transfer {

// Receives one shard at a time. No file appears before Commit.
class ExportFiles {
 public:
  ExportFiles(const ExportOptions& options, Manifest manifest, const client::SourceOffsets& offsets);

  void AppendPage(const pb::ExportReply& page);

  // Writes the manifest last. Throws Error(kInvalid) unless the shards had the row counts of the manifest.
  void Commit();

 private:
  using BlobGetter = const std::string& (pb::ExportReply::*)() const;

  struct File {
    std::string name;
    std::function<void(const pb::ExportReply&)> append_page;
    std::function<void()> commit;
  };

  template <typename Id>
  void AddArrayFiles(const ExportOptions& options);
  template <typename T>
  void AddBlobFile(const char* name, BlobGetter get_blob,
                   std::optional<uint64_t> column_count = std::nullopt);
  template <typename T>
  void AddPaddedListFile(const char* name, BlobGetter get_lists, T padding);
  void AddLabelFile(const char* name, LabelKind kind);
  void AddParquetListFile(bool has_signed_ids);

  std::filesystem::path directory_;
  Manifest manifest_;
  std::vector<File> files_;
  uint64_t user_count_ = 0;
  uint64_t item_count_ = 0;
};

}  // namespace snapknn::transfer

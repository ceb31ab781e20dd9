#include "tools/backup/export_files.h"

#include <algorithm>
#include <limits>

#include "base/bytes.h"
#include "base/error.h"
#include "tools/backup/feed_state.h"
#include "tools/formats/npy_writer.h"
#include "tools/formats/parquet_writer.h"

namespace snapknn::transfer {

ExportFiles::ExportFiles(const ExportOptions& options, Manifest manifest,
                         const client::SourceOffsets& offsets)
    : directory_(options.directory), manifest_(std::move(manifest)) {
  // This file is committed first, so that a missing pyarrow leaves the directory empty.
  if (options.list_format == ListFormat::kParquet) AddParquetListFile(options.has_signed_ids);
  options.has_signed_ids ? AddArrayFiles<int64_t>(options) : AddArrayFiles<uint64_t>(options);
  if (options.with_vectors) {
    AddLabelFile(kItemLabelsFile, LabelKind::kLabels);
    AddLabelFile(kUserFiltersFile, LabelKind::kFilter);
    files_.push_back({kOffsetsFile, [](const pb::ExportReply&) {},
                      std::bind_front(WriteOffsetsFile, directory_ / kOffsetsFile, offsets)});
  }
}

void ExportFiles::AppendPage(const pb::ExportReply& page) {
  user_count_ += page.user_ids().size() / sizeof(uint64_t);
  item_count_ += page.item_ids().size() / sizeof(uint64_t);
  for (const File& file : files_) file.append_page(page);
}

void ExportFiles::Commit() {
  const bool has_items = std::ranges::count(files_, kItemIdsFile, &File::name) > 0;
  if (user_count_ != manifest_.user_count || (has_items && item_count_ != manifest_.item_count)) {
    throw Error(ErrorCode::kInvalid,
                "the shards hold {} users and {} items, but the snapshot's record has {} and {}", user_count_,
                item_count_, manifest_.user_count, manifest_.item_count);
  }
  for (const File& file : files_) {
    file.commit();
    manifest_.file_checksums[file.name] = ComputeFileChecksum(directory_ / file.name);
  }
  WriteManifest(directory_, manifest_);
}

template <typename Id>
void ExportFiles::AddArrayFiles(const ExportOptions& options) {
  using Reply = pb::ExportReply;
  AddBlobFile<Id>(kUserIdsFile, &Reply::user_ids);
  if (options.list_format == ListFormat::kNpy) {
    AddBlobFile<uint32_t>(kListLengthsFile, &Reply::list_lengths);
    AddPaddedListFile(kNeighborIdsFile, &Reply::neighbor_ids, static_cast<Id>(-1));
    AddPaddedListFile(kNeighborScoresFile, &Reply::neighbor_scores, std::numeric_limits<double>::quiet_NaN());
  }
  if (options.with_vectors) {
    AddBlobFile<float>(kUserVectorsFile, &Reply::user_vectors, manifest_.dimension);
    AddBlobFile<Id>(kExcludedUserIdsFile, &Reply::excluded_user_ids);
    AddBlobFile<Id>(kExcludedItemIdsFile, &Reply::excluded_item_ids);
    AddBlobFile<Id>(kItemIdsFile, &Reply::item_ids);
    AddBlobFile<float>(kItemVectorsFile, &Reply::item_vectors, manifest_.dimension);
    AddBlobFile<int64_t>(kExpireTimesFile, &Reply::expire_times);
  }
}

template <typename T>
void ExportFiles::AddBlobFile(const char* name, BlobGetter get_blob, std::optional<uint64_t> column_count) {
  const auto writer = std::make_shared<formats::NpyWriter<T>>(directory_ / name, column_count);
  const auto append_page = [=](const pb::ExportReply& page) {
    const std::vector<T> values = CopyArray<T>((page.*get_blob)());
    writer->AppendRows(values.size() / column_count.value_or(1), values);
  };
  files_.push_back({name, append_page, [writer] { writer->Commit(); }});
}

template <typename T>
void ExportFiles::AddPaddedListFile(const char* name, BlobGetter get_lists, T padding) {
  const uint64_t column_count = std::min<uint64_t>(manifest_.k, manifest_.item_count);
  const auto writer = std::make_shared<formats::NpyWriter<T>>(directory_ / name, column_count);
  const auto append_page = [=](const pb::ExportReply& page) {
    const std::vector<uint32_t> lengths = CopyArray<uint32_t>(page.list_lengths());
    std::string_view lists = (page.*get_lists)();
    std::vector<T> values;
    values.reserve(lengths.size() * column_count);
    for (const uint32_t length : lengths) {
      SNAPKNN_CHECK(length <= column_count);
      AppendArray(values, lists.substr(0, length * sizeof(T)));
      values.insert(values.end(), column_count - length, padding);
      lists.remove_prefix(length * sizeof(T));
    }
    writer->AppendRows(lengths.size(), values);
  };
  files_.push_back({name, append_page, [writer] { writer->Commit(); }});
}

void ExportFiles::AddLabelFile(const char* name, LabelKind kind) {
  const auto file =
      std::make_shared<formats::OutputFile>(directory_ / name, formats::OutputFile::Mode::kCreatePrivate);
  const auto append_page = [file, kind](const pb::ExportReply& page) {
    const bool is_filter = kind == LabelKind::kFilter;
    const LabelColumn column = is_filter ? GetUserFilters(page) : GetItemLabels(page);
    std::string text;
    for (size_t row = 0; row < (is_filter ? page.user_ids() : page.item_ids()).size() / sizeof(uint64_t);
         ++row) {
      AppendLabelJson(text, kind, column.GetRow(row));
      text += '\n';
    }
    file->AppendBytes(text);
  };
  files_.push_back({name, append_page, [file] { file->Commit(); }});
}

void ExportFiles::AddParquetListFile(bool has_signed_ids) {
  const std::string id_type = has_signed_ids ? "int64" : "uint64";
  const auto writer = std::make_shared<formats::ParquetWriter>(
      directory_ / kNeighborsParquetFile,
      std::vector<std::string>{"user:" + id_type, "rank:int32", "item:" + id_type, "score:float64"});
  const auto append_page = [writer](const pb::ExportReply& page) {
    std::vector<uint64_t> user_ids;
    std::vector<uint32_t> ranks;
    for (size_t row = 0; const uint32_t length : CopyArray<uint32_t>(page.list_lengths())) {
      user_ids.insert(user_ids.end(), length, LoadValue<uint64_t>(page.user_ids(), row++));
      for (uint32_t rank = 1; rank <= length; ++rank) ranks.push_back(rank);
    }
    writer->AppendRowGroup(
        ranks.size(), {ViewBytes(user_ids), ViewBytes(ranks), page.neighbor_ids(), page.neighbor_scores()});
  };
  files_.push_back({kNeighborsParquetFile, append_page, [writer] { writer->Commit(); }});
}

}  // namespace snapknn::transfer

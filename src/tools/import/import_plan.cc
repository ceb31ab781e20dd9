#include "tools/import/import_plan.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/time/clock.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <optional>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "protocol/cluster_config.h"
#include "protocol/time_limits.h"
#include "tools/formats/field_text.h"
#include "tools/import/job_streams.h"
#include "tools/import/progress_bar.h"
#include "tools/import/repeated_ids.h"

namespace snapknn::transfer {
namespace {

// A float32 typically takes 12 to 20 bytes of text.
constexpr size_t kTextBytesPerByte = 4;
constexpr size_t kMaxTextBytes = 16 << 20;
// Bounds the decoded size of a chunk of short text, such as sparse vectors.
constexpr size_t kMaxDecodedTextBytes = 8 << 20;
// Bounds the labels that a backup adds to a chunk.
constexpr size_t kMaxJoinedLabelBytes = 64 << 20;

uint64_t HashRows(const RowSource& source, const RowBatch& rows) {
  auto hash = static_cast<uint64_t>(source.kind);
  for (const std::string_view blob :
       {ViewBytes(rows.ids), ViewBytes(rows.vectors), ViewBytes(rows.expire_times)}) {
    hash = XXH3_64bits_withSeed(blob.data(), blob.size(), hash);
  }
  if (!source.has_labels) return hash;
  for (const std::string& blob : {std::cref(rows.label_ends), std::cref(rows.labels)})
    hash = XXH3_64bits_withSeed(blob.data(), blob.size(), hash + 1);
  return hash;
}

// A mistyped column name must not import every row without its labels or its filter.
void CheckLabelColumns(const ImportPlan& plan, const ImportInput& input) {
  for (const auto& [file, has_column] : plan.has_label_column) {
    if (has_column) continue;
    const bool is_item = file.first == RowKind::kItem;
    throw Error(ErrorCode::kInvalid, "{}: no row has the column {} that {} names{}", file.second,
                formats::QuoteText((is_item ? input.items : input.users).label_column),
                is_item ? "--labels-column" : "--filter-column",
                plan.unread_columns.empty()
                    ? ""
                    : fmt::format("; the unread columns are {}", FormatUnreadColumns(plan)));
  }
}

formats::TableOptions SelectTableOptions(const ImportInput& input, RowKind kind, const InputFiles& files) {
  formats::TableOptions table = input.table;
  table.id_column = files.id_column.value_or(table.id_column);
  table.vector_column = files.vector_column.value_or(table.vector_column);
  table.label_column = files.label_column;
  table.label_kind = GetLabelKind(kind);
  if (files.id_column) table.may_infer_ids = false;
  for (const NameSet* names : {&input.ignored_columns, &files.ignored_columns})
    table.ignored_columns.insert(table.ignored_columns.end(), names->begin(), names->end());
  if (input.ignored_columns.contains(table.expire_column) ||
      files.ignored_columns.contains(table.expire_column))
    table.expire_column.clear();
  if (input.joined_backup) table.expire_column.clear();
  if (!input.items.vectors.empty() && !input.users.vectors.empty())
    table.flag_prefix = fmt::format("--{}-", GetKindName(kind));
  return table;
}

// Reads every chunk of a plan's sources, and appends a batch for each to the plan.
class SourceValidator {
 public:
  SourceValidator(ImportPlan& plan, size_t cache_bytes, size_t row_count_hint, bool compares_files)
      : plan_(plan),
        row_count_hint_(row_count_hint),

        compares_files_(compares_files),
        free_cache_bytes_(cache_bytes) {}

  // Returns the digest of each batch.
  std::vector<ChunkDigest> ValidateSources(ParallelRunner& runner) {
    std::vector<JobStream> streams;
    for (size_t index = 0; index < plan_.sources.size(); ++index) streams.push_back(CreateStream(index));
    RunJobStreams(std::move(streams), runner);
    std::vector<ChunkDigest> digests;
    for (auto& [position, result] : results_) {
      plan_.batches.push_back(std::move(result.batch));
      digests.push_back(std::move(result.digest));
    }
    return digests;
  }

 private:
  struct ValidatedChunk {
    PlannedBatch batch;
    ChunkDigest digest;
  };

  JobStream CreateStream(size_t source_index) {
    return [this, source_index, chunk_index = size_t{0},
            reader = std::shared_ptr<formats::TableReader>()]() mutable -> Job {
      if (!reader) reader = plan_.sources[source_index].open_reader();
      formats::TableChunk chunk = reader->ReadChunk();
      if (!chunk) return {};
      return [this, chunk, batch = PlannedBatch{source_index, chunk_index++}](size_t) {
        ValidateChunk(chunk, batch);
      };
    };
  }

  void MergeSummaries(RowKind kind, RowBatch& rows) {
    const MutexLock lock(mutex_);
    (kind == RowKind::kItem ? plan_.item_time_summaries[rows.path] : plan_.user_time_summary)
        .MergeFrom(std::exchange(rows.time_summary, {}));
    if (plan_.unread_columns.size() < kMaxUnreadColumnCount) plan_.unread_columns.merge(rows.unread_columns);
  }

  void ValidateChunk(const formats::TableChunk& chunk, PlannedBatch batch) {
    const RowSource& source = plan_.sources[batch.source_index];
    RowBatch rows = ReadRowBatch(source, chunk, plan_.rules, row_count_hint_);
    if (!rows.path.empty()) MergeSummaries(source.kind, rows);
    if (rows.ids.empty()) return;
    progress_bar_.AddProgress(rows.ids.size());
    batch.content_hash = HashRows(source, rows);
    batch.mean_label_bytes = static_cast<double>(rows.labels.size()) / rows.ids.size();
    ChunkDigest digest = ComputeChunkDigest(rows, compares_files_);
    const auto expired_row_count =
        std::ranges::count_if(rows.expire_times, [&](int64_t time) { return plan_.IsExpired(time); });
    if (!source.is_array) rows.vectors.shrink_to_fit();
    const size_t byte_count = rows.vectors.capacity() * sizeof(float) +
                              (rows.ids.capacity() + rows.expire_times.capacity()) * sizeof(uint64_t) +
                              rows.label_ends.capacity() + rows.labels.capacity();

    const MutexLock lock(mutex_);
    if (source.has_labels) plan_.has_label_column[{source.kind, rows.path}] |= rows.has_label_column;
    plan_.expired_row_count += expired_row_count;
    if (!source.is_array && byte_count <= free_cache_bytes_) {
      free_cache_bytes_ -= byte_count;
      batch.cached_rows = std::move(rows);
    }
    const std::pair position(batch.source_index, batch.chunk_index);
    results_[position] = {std::move(batch), std::move(digest)};
  }

  ImportPlan& plan_;
  const size_t row_count_hint_;
  const bool compares_files_;
  ProgressBar progress_bar_{"Checking", std::nullopt};
  Mutex mutex_;
  size_t free_cache_bytes_ ABSL_GUARDED_BY(mutex_);
  std::map<std::pair<size_t, size_t>, ValidatedChunk> results_;
};

// Sets the members of `batch` that depend on its superseded rows, and adds its rows to the counts of `plan`.
void ApplyDigest(ChunkDigest digest, PlannedBatch& batch, ImportPlan& plan) {
  const bool has_items = plan.sources[batch.source_index].kind == RowKind::kItem;
  batch.is_superseded = std::move(digest.is_superseded);
  batch.key = batch.content_hash + (plan.joined_backup ? plan.joined_backup->content_hash : 0);
  for (size_t row = 0; row < batch.is_superseded.size(); ++row) {
    if (batch.is_superseded[row]) {
      batch.key = MixBits(batch.key + row + 1);
      ++plan.superseded_row_count;
      continue;
    }
    if (plan.joined_backup) digest.ids[batch.row_count] = digest.ids[row];
    ++batch.row_count;
    if (has_items && digest.lacks_expire_time[row] && plan.item_count_without_time++ == 0)
      plan.first_path_without_time = digest.path;
  }
  (has_items ? plan.item_count : plan.user_count) += batch.row_count;
  if (!plan.joined_backup) return;
  digest.ids.resize(batch.row_count);
  batch.backup_rows = std::move(digest.ids);
}

RowBatch ReadBackupColumns(const ImportPlan& plan, const PlannedBatch& batch) {
  return plan.joined_backup->GetColumns(plan.sources[batch.source_index].kind)
      .ReadColumns(batch.backup_rows, plan.rules);
}

// Checks the backup's columns, and sets the counts that depend on them.
void SummarizeBackupColumns(ImportPlan& plan, ParallelRunner& runner) {
  plan.superseded_row_count -= plan.item_match.unknown_row_count + plan.user_match.unknown_row_count;
  std::atomic<uint64_t> expired_row_count = 0;
  const JobStream stream = [&, next = plan.batches.begin()]() mutable -> Job {
    if (next == plan.batches.end()) return {};
    return [&, batch = next++](size_t) {
      const RowBatch rows = ReadBackupColumns(plan, *batch);
      batch->mean_label_bytes =
          static_cast<double>(rows.labels.size()) / std::max<uint64_t>(batch->row_count, 1);
      expired_row_count +=
          std::ranges::count_if(rows.expire_times, [&](int64_t time) { return plan.IsExpired(time); });
    };
  };
  RunJobStreams({stream}, runner);
  plan.expired_row_count = expired_row_count;
}

void AddBackupColumns(RowBatch columns, pb::WriteRequest& request) {
  if (!request.item_ids().empty()) {
    request.set_expire_times(std::string(ViewBytes(columns.expire_times)));
    request.set_item_label_ends(std::move(columns.label_ends));
    request.set_item_labels(std::move(columns.labels));
  } else if (!columns.labels.empty()) {
    request.set_filtered_user_ids(request.user_ids());
    request.set_user_filter_ends(std::move(columns.label_ends));
    request.set_user_filters(std::move(columns.labels));
  }
}

// Returns the blob of `values` without the superseded rows.
template <typename T>
std::string SelectRows(const std::vector<T>& values, const PlannedBatch& batch) {
  if (batch.row_count == batch.is_superseded.size()) return std::string(ViewBytes(values));
  const size_t row_size = values.size() / batch.is_superseded.size();
  std::string blob;
  for (size_t row = 0; row < batch.is_superseded.size(); ++row) {
    if (!batch.is_superseded[row]) blob += ViewBytes(std::span(values).subspan(row * row_size, row_size));
  }
  return blob;
}

// Sets `ends` and `data` to the column of `rows` without the superseded rows.
void SelectLabels(const RowBatch& rows, const PlannedBatch& batch, std::string* ends, std::string* data) {
  if (rows.labels.empty()) return;
  for (size_t row = 0, selected_count = 0; row < batch.is_superseded.size(); ++row) {
    if (!batch.is_superseded[row]) SetColumnRow(*ends, *data, selected_count++, rows.GetLabels().GetRow(row));
  }
}

}  // namespace

ImportPlan PlanImport(const ImportInput& input, size_t batch_bytes, size_t cache_bytes,
                      const pb::ClusterStatus& cluster, ParallelRunner& runner) {
  const int64_t cutoff_time_ms = cluster.snapshot().cutoff_time_ms();
  ImportPlan plan{.rules = {.space = {cluster.dimension(), ParseMetric(cluster.metric())},
                            .has_window = cluster.window_ms() > 0,
                            .is_on_unix_time = IsOnUnixTime(cluster.snapshot_interval_ms(), cutoff_time_ms),
                            .is_restore = input.is_restore,
                            .reads_only_vectors = input.joined_backup != nullptr,
                            .expire_column = input.table.expire_column,
                            .ignored_columns = input.ignored_columns,
                            .dimension_origin = input.dimension_origin},
                  .batch_bytes = batch_bytes,
                  .joined_backup = input.joined_backup};
  formats::ChunkSize chunk_size{
      .row_count = std::max<size_t>(batch_bytes / ComputeRowBytes(cluster.dimension()), 1),
      .text_bytes = std::clamp<size_t>(kTextBytesPerByte * batch_bytes, 1, kMaxTextBytes),
      .text_row_count = std::max(batch_bytes, kMaxDecodedTextBytes) / ComputeRowBytes(cluster.dimension())};
  if (const JoinedBackup* backup = input.joined_backup.get()) {
    const size_t max_row_count =
        1 + kMaxJoinedLabelBytes /
                (1 + std::max(backup->items.GetMaxLabelLineBytes(), backup->users.GetMaxLabelLineBytes()));
    chunk_size.row_count = std::min(chunk_size.row_count, max_row_count);
    chunk_size.text_row_count = std::min(chunk_size.text_row_count, max_row_count);
  }
  const auto list_sources = [&](RowKind kind, const InputFiles& files) {
    const formats::TableOptions table = SelectTableOptions(input, kind, files);
    if (input.is_restore) return std::vector{CreateBackupSource(kind, files, table, chunk_size)};
    return ListRowSources(kind, files, table, chunk_size, input.progress_file, plan.skipped_files);
  };
  plan.sources = list_sources(RowKind::kItem, input.items);
  const size_t item_source_count = plan.sources.size();
  std::ranges::move(list_sources(RowKind::kUser, input.users), std::back_inserter(plan.sources));

  // Without a schedule, the cluster may be a replay, whose clock is its cutoff time.
  plan.now_ms = cluster.snapshot_interval_ms() > 0 ? absl::ToUnixMillis(absl::Now()) : cutoff_time_ms;
  std::vector<ChunkDigest> digests =
      SourceValidator(plan, cache_bytes, chunk_size.row_count, !input.may_files_conflict && !input.is_restore)
          .ValidateSources(runner);
  for (size_t index = 0; index < plan.sources.size(); ++index) {
    if (!std::ranges::binary_search(plan.batches, index, {}, &PlannedBatch::source_index))
      plan.empty_sources.push_back(plan.sources[index].name);
  }
  const size_t item_batch_count =
      std::ranges::lower_bound(plan.batches, item_source_count, {}, &PlannedBatch::source_index) -
      plan.batches.begin();
  CheckLabelColumns(plan, input);
  CheckExpireTimeSummaries(plan.item_time_summaries, plan.user_time_summary, input.table.expire_column,
                           input.requires_expire_column);

  MarkSupersededRows(std::span(digests).first(item_batch_count));
  MarkSupersededRows(std::span(digests).subspan(item_batch_count));
  if (plan.joined_backup) {
    plan.item_match = plan.joined_backup->items.MatchRows(std::span(digests).first(item_batch_count));
    plan.user_match = plan.joined_backup->users.MatchRows(std::span(digests).subspan(item_batch_count));
  }
  for (size_t index = 0; index < digests.size(); ++index)
    ApplyDigest(std::move(digests[index]), plan.batches[index], plan);
  if (plan.joined_backup) SummarizeBackupColumns(plan, runner);
  return plan;
}

std::string FormatUnreadColumns(const ImportPlan& plan) {
  return absl::StrJoin(plan.unread_columns, ", ", [](std::string* text, const std::string& name) {
    text->append(name.empty() ? "\"\"" : absl::Utf8SafeCEscape(name));
  });
}

uint32_t ReadFirstDimension(const ImportInput& input) {
  size_t dimension = 0;
  const auto visit_row = [&](const formats::TableRow& row) {
    dimension = row.vector.size();
    if (dimension == 0 || dimension > kMaxDimension)
      throw Error(ErrorCode::kInvalid, "the vector has dimension {}; expected 1 to {}", dimension,
                  kMaxDimension);
  };
  for (const RowKind kind : {RowKind::kItem, RowKind::kUser}) {
    const InputFiles& files = kind == RowKind::kItem ? input.items : input.users;
    PathList skipped_files;
    for (const RowSource& source :
         ListRowSources(kind, files, SelectTableOptions(input, kind, files), {.text_row_count = 1},
                        input.progress_file, skipped_files)) {
      for (const auto reader = source.open_reader(); const formats::TableChunk chunk = reader->ReadChunk();) {
        chunk(visit_row);
        if (dimension > 0) return dimension;
      }
    }
  }
  throw Error(ErrorCode::kInvalid, "--items and --users have no rows");
}

formats::TableChunk ChunkCursor::ReadChunk(const ImportPlan& plan, const PlannedBatch& batch) {
  if (batch.cached_rows) return {};
  if (!reader_ || source_index_ != batch.source_index) {
    reader_ = plan.sources[batch.source_index].open_reader();
    source_index_ = batch.source_index;
    next_chunk_index_ = 0;
  }
  formats::TableChunk chunk;
  for (; next_chunk_index_ <= batch.chunk_index; ++next_chunk_index_) chunk = reader_->ReadChunk();
  return chunk;
}

RowBatch RereadRows(const ImportPlan& plan, const PlannedBatch& batch, const formats::TableChunk& chunk) {
  const RowSource& source = plan.sources[batch.source_index];
  RowBatch rows = chunk ? ReadRowBatch(source, chunk, plan.rules, batch.is_superseded.size()) : RowBatch();
  if (HashRows(source, rows) != batch.content_hash)
    throw Error(ErrorCode::kInvalid, "{}: the rows changed during the import", source.name);
  return rows;
}

pb::WriteRequest BuildWriteRequest(const ImportPlan& plan, const PlannedBatch& batch,
                                   const formats::TableChunk& chunk) {
  const RowSource& source = plan.sources[batch.source_index];
  const RowBatch reread_rows = batch.cached_rows ? RowBatch() : RereadRows(plan, batch, chunk);
  const RowBatch& rows = batch.cached_rows ? *batch.cached_rows : reread_rows;
  pb::WriteRequest request;
  if (source.kind == RowKind::kUser) {
    request.set_user_ids(SelectRows(rows.ids, batch));
    request.set_user_vectors(SelectRows(rows.vectors, batch));
    // A restored user is new, so it needs no empty filter.
    if (plan.rules.is_restore ? !rows.labels.empty() : source.has_labels)
      request.set_filtered_user_ids(request.user_ids());
    SelectLabels(rows, batch, request.mutable_user_filter_ends(), request.mutable_user_filters());
  } else {
    request.set_item_ids(SelectRows(rows.ids, batch));
    request.set_item_vectors(SelectRows(rows.vectors, batch));
    if (!rows.expire_times.empty()) request.set_expire_times(SelectRows(rows.expire_times, batch));
    SelectLabels(rows, batch, request.mutable_item_label_ends(), request.mutable_item_labels());
  }
  if (plan.joined_backup) AddBackupColumns(ReadBackupColumns(plan, batch), request);
  return request;
}

}  // namespace snapknn::transfer

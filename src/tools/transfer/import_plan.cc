#include "tools/transfer/import_plan.h"

#include <absl/container/flat_hash_set.h>
#include <absl/time/clock.h>
#include <xxhash.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "tools/transfer/progress_bar.h"

namespace snapknn::transfer {
namespace {

// Bounds the hash set of one pass of MarkSupersededRows to about 600 MB.
constexpr uint64_t kRowsPerDeduplicationPass = 50'000'000;

using IdBatch = std::vector<uint64_t>;

uint64_t HashRows(RowKind kind, const RowBatch& rows) {
  auto hash = static_cast<uint64_t>(kind);
  for (const std::string_view blob :
       {ViewBytes(rows.ids), ViewBytes(rows.vectors), ViewBytes(rows.expire_times)}) {
    hash = XXH3_64bits_withSeed(blob.data(), blob.size(), hash);
  }
  return hash;
}

// Returns the IDs of each batch.
std::vector<IdBatch> ValidateBatches(ImportPlan& plan, size_t cache_bytes, ParallelRunner& runner) {
  const int64_t now_ms = absl::ToUnixMillis(absl::Now());
  std::vector<IdBatch> ids(plan.batches.size());
  ProgressBar progress_bar("Checking", plan.batches.size());
  std::mutex mutex;
  size_t first_invalid_index = SIZE_MAX;
  std::optional<Error> first_error;
  runner.RunTasks(plan.batches.size(), [&](size_t index) {
    if (const std::lock_guard lock(mutex); index > first_invalid_index) return;
    PlannedBatch& batch = plan.batches[index];
    try {
      RowBatch rows = batch.source->ReadBatch(batch.batch_index);
      batch.content_hash = HashRows(batch.kind, rows);
      batch.is_superseded.resize(rows.ids.size());
      ids[index] = rows.ids;
      const auto expired_row_count =
          std::ranges::count_if(rows.expire_times, [&](int64_t time) { return time >= 0 && time <= now_ms; });
      const std::lock_guard lock(mutex);
      plan.expired_row_count += expired_row_count;
      plan.ignored_fields.merge(rows.ignored_fields);
      const size_t byte_count = rows.vectors.capacity() * sizeof(float) +
                                (rows.ids.capacity() + rows.expire_times.capacity()) * sizeof(uint64_t);
      if (batch.source->IsText() && byte_count <= cache_bytes) {
        cache_bytes -= byte_count;
        batch.cached_rows = std::move(rows);
      }
    } catch (const Error& error) {
      const std::lock_guard lock(mutex);
      if (index < first_invalid_index) first_error = error;
      first_invalid_index = std::min(first_invalid_index, index);
    }
    progress_bar.AddProgress(1);
  });
  if (first_error) throw Error(*first_error);
  return ids;
}

bool AreIdsIncreasing(std::span<const IdBatch> batches) {
  std::optional<uint64_t> previous_id;
  for (const IdBatch& ids : batches) {
    for (const uint64_t id : ids) {
      if (std::exchange(previous_id, id) >= id) return false;
    }
  }
  return true;
}

void MarkSupersededRows(std::span<PlannedBatch> batches, std::span<const IdBatch> ids) {
  if (AreIdsIncreasing(ids)) return;
  uint64_t row_count = 0;
  for (const IdBatch& batch_ids : ids) row_count += batch_ids.size();
  const uint32_t pass_count = row_count / kRowsPerDeduplicationPass + 1;
  for (uint32_t pass = 0; pass < pass_count; ++pass) {
    absl::flat_hash_set<uint64_t> later_ids(row_count / pass_count);
    for (size_t index = batches.size(); index-- > 0;) {
      for (size_t row = ids[index].size(); row-- > 0;) {
        const uint64_t id = ids[index][row];
        if (GetShardIndex(id, pass_count) == pass && !later_ids.insert(id).second) {
          batches[index].is_superseded[row] = true;
        }
      }
    }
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

}  // namespace

ImportPlan PlanImport(const ImportInput& input, size_t batch_bytes, size_t cache_bytes,
                      const pb::ClusterStatus& cluster, ParallelRunner& runner) {
  const RowRules rules = {{cluster.dimension(), ParseMetric(cluster.metric())}, cluster.window_ms() > 0};
  ImportPlan plan;
  const auto add_batches = [&](RowKind kind, const InputFiles& files) {
    for (const auto& source : OpenRowSources(kind, files, rules, batch_bytes)) {
      if (source->GetBatchCount() == 0) plan.empty_files.push_back(source->GetPath());
      for (size_t index = 0; index < source->GetBatchCount(); ++index)
        plan.batches.push_back({kind, source, index});
    }
  };
  add_batches(RowKind::kItem, input.items);
  const size_t item_batch_count = plan.batches.size();
  add_batches(RowKind::kUser, input.users);

  const std::vector<IdBatch> ids = ValidateBatches(plan, cache_bytes, runner);
  MarkSupersededRows(std::span(plan.batches).first(item_batch_count), std::span(ids).first(item_batch_count));
  MarkSupersededRows(std::span(plan.batches).subspan(item_batch_count),
                     std::span(ids).subspan(item_batch_count));

  for (PlannedBatch& batch : plan.batches) {
    batch.key = batch.content_hash;
    for (size_t row = 0; row < batch.is_superseded.size(); ++row) {
      if (batch.is_superseded[row]) {
        batch.key = MixBits(batch.key + row + 1);
        ++plan.superseded_row_count;
      } else {
        ++batch.row_count;
      }
    }
    (batch.kind == RowKind::kItem ? plan.item_count : plan.user_count) += batch.row_count;
  }
  std::erase_if(plan.batches, [](const PlannedBatch& batch) { return batch.row_count == 0; });
  return plan;
}

pb::WriteRequest BuildWriteRequest(const PlannedBatch& batch) {
  const RowBatch rows = batch.cached_rows ? *batch.cached_rows : batch.source->ReadBatch(batch.batch_index);
  if (HashRows(batch.kind, rows) != batch.content_hash) {
    throw Error(ErrorCode::kInvalid, "{}: the rows changed during the import",
                batch.source->GetPath().string());
  }
  pb::WriteRequest request;
  if (batch.kind == RowKind::kUser) {
    request.set_user_ids(SelectRows(rows.ids, batch));
    request.set_user_vectors(SelectRows(rows.vectors, batch));
    return request;
  }
  request.set_item_ids(SelectRows(rows.ids, batch));
  request.set_item_vectors(SelectRows(rows.vectors, batch));
  if (!rows.expire_times.empty()) request.set_expire_times(SelectRows(rows.expire_times, batch));
  return request;
}

}  // namespace snapknn::transfer

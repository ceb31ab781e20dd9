#include "tools/benchmarking/vector_export.h"

#include <algorithm>

#include "tools/benchmarking/change_generator.h"
#include "tools/formats/npy_writer.h"

namespace snapknn::benchmarking {

void ExportVectors(const BenchOptions& options, const ClusterConfig& config,
                   const std::filesystem::path& directory) {
  const WorkloadSize size = ComputeWorkloadSize(options, config.snapshot_interval);
  Dataset dataset(options, size, config.space.dimension);
  const Change change = ChangeGenerator(dataset, options, size, 0)
                            .SlideWindow(size.insert_count, size.expiry_count, size.user_update_count);
  std::filesystem::create_directories(directory);
  // All four are opened first, so that an existing file is refused before any other is written.
  formats::NpyWriter<float> users(directory / "users.npy", dataset.GetDimension());
  formats::NpyWriter<float> items(directory / "items.npy", dataset.GetDimension());
  formats::NpyWriter<float> new_items(directory / "new_items.npy", dataset.GetDimension());
  formats::NpyWriter<float> changed_users(directory / "changed_users.npy", dataset.GetDimension());
  const auto write_file = [&](formats::NpyWriter<float>& writer, uint64_t row_count, auto read_row) {
    constexpr uint64_t kBlockRows = 4096;
    std::vector<float> block;
    for (uint64_t row = 0; row < row_count; ++row) {
      std::ranges::copy(read_row(row), std::back_inserter(block));
      if ((row + 1) % kBlockRows != 0 && row + 1 < row_count) continue;
      writer.AppendRows(block.size() / dataset.GetDimension(), block);
      block.clear();
    }
    writer.Commit();
  };
  const auto read_item = [&](uint64_t item_id) { return dataset.ReadItems({&item_id, 1}); };
  const auto read_user = [&](UserUpdate user) { return dataset.ReadUsers({&user, 1}); };
  write_file(users, size.user_count, [&](uint64_t row) { return read_user({row}); });
  write_file(items, size.item_count, read_item);
  write_file(new_items, size.insert_count,
             [&](uint64_t row) { return read_item(change.inserts[row].item_id); });
  write_file(changed_users, size.user_update_count,
             [&](uint64_t row) { return read_user(change.user_updates[row]); });
}

}  // namespace snapknn::benchmarking

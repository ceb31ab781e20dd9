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
  const auto write_file = [&](const char* name, uint64_t row_count, auto read_row) {
    formats::NpyWriter<float> writer(directory / name, dataset.GetDimension());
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
  write_file("users.npy", size.user_count, [&](uint64_t row) { return read_user({row}); });
  write_file("items.npy", size.item_count, read_item);
  write_file("new_items.npy", size.insert_count,
             [&](uint64_t row) { return read_item(change.inserts[row].item_id); });
  write_file("changed_users.npy", size.user_update_count,
             [&](uint64_t row) { return read_user(change.user_updates[row]); });
}

}  // namespace snapknn::benchmarking

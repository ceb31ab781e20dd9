#include "tools/benchmarking/dataset.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "tools/formats/array_file.h"

namespace snapknn::benchmarking {
namespace {

constexpr uint64_t kDistinctDuplicateCount = 8;
constexpr double kStrongDrift = 1;

class FileSource : public workload::VectorSource {
 public:
  FileSource(const std::filesystem::path& users_file, const std::filesystem::path& items_file)
      : users_(users_file), items_(items_file) {
    if (users_.GetColumnCount() != items_.GetColumnCount()) {
      throw Error(ErrorCode::kInvalid, "--users-file has {} columns, but --items-file has {}",
                  users_.GetColumnCount(), items_.GetColumnCount());
    }
  }

  uint32_t GetDimension() const override { return items_.GetColumnCount(); }
  void ReadItem(uint64_t row, std::span<float> vector) const override { CopyRow(items_, row, vector); }

  // An update gives the user the vector of another row.
  void ReadUser(uint64_t row, uint64_t version, std::span<float> vector) const override {
    CopyRow(users_, version == 0 ? row : MixBits(MixBits(row) + version), vector);
  }

 private:
  static void CopyRow(const formats::ArrayFile& file, uint64_t row, std::span<float> vector) {
    std::ranges::copy(file.ReadVectors(row % file.GetRowCount(), 1), vector.begin());
  }

  formats::ArrayFile users_;
  formats::ArrayFile items_;
};

}  // namespace

Dataset::Dataset(const BenchOptions& options, const WorkloadSize& size, uint32_t dimension) {
  std::unique_ptr<const workload::VectorSource> base;
  if (options.items_file.empty()) {
    workload::SyntheticOptions synthetic{.distribution = options.distribution,
                                         .dimension = dimension,
                                         .seed = options.seed,
                                         .window_item_count = size.item_count};
    base = workload::CreateSyntheticSource(synthetic);
    synthetic.drift = kStrongDrift;
    drifting_ = workload::CreateSyntheticSource(synthetic);
  } else {
    base = std::make_unique<FileSource>(options.users_file, options.items_file);
  }
  base_ = base.get();
  storm_ = std::make_unique<workload::StormSource>(
      std::move(base),
      workload::StormOptions{
          .seed = options.seed, .fan_share = options.fan_share, .sparse_share = options.sparse_share});
}

std::vector<float> Dataset::ReadItems(std::span<const uint64_t> item_ids) const {
  const size_t dimension = GetDimension();
  std::vector<float> vectors(item_ids.size() * dimension);
  for (size_t index = 0; index < item_ids.size(); ++index) {
    const std::span<float> vector = std::span(vectors).subspan(index * dimension, dimension);
    const uint64_t id = item_ids[index];
    if (IsViralItem(id)) {
      storm_->ReadViralItem((id & kDuplicateIdBit) != 0 ? id % kDistinctDuplicateCount : id, vector);
    } else {
      (id < first_drifting_row_ ? *base_ : *drifting_).ReadItem(id, vector);
    }
  }
  return vectors;
}

std::vector<float> Dataset::ReadUsers(std::span<const UserUpdate> users) const {
  const size_t dimension = GetDimension();
  std::vector<float> vectors(users.size() * dimension);
  for (size_t index = 0; index < users.size(); ++index) {
    const auto [user_id, version] = users[index];
    (version.has_storm_role ? *storm_ : *base_)
        .ReadUser(user_id, version.number, std::span(vectors).subspan(index * dimension, dimension));
  }
  return vectors;
}

void Dataset::StartDrift(uint64_t first_row) {
  SNAPKNN_CHECK(drifting_ != nullptr);
  first_drifting_row_ = std::min(first_drifting_row_, first_row);
}

}  // namespace snapknn::benchmarking

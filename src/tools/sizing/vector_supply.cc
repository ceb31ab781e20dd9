#include "tools/sizing/vector_supply.h"

#include <algorithm>

#include "base/error.h"
#include "base/golden_stride.h"
#include "tools/formats/array_file.h"

namespace snapknn::sizing {
namespace {

// Steps through a file by the golden ratio of its row count, which visits every row once.
class PermutedFile {
 public:
  PermutedFile(const std::filesystem::path& path, Metric metric)
      : file_(path), metric_(metric), step_(ComputeGoldenStride(file_.GetRowCount())) {
    if (file_.GetRowCount() == 0) throw Error(ErrorCode::kInvalid, "{} has no rows", path.string());
  }

  const formats::ArrayFile& GetFile() const { return file_; }

  void ReadRow(uint64_t index, std::span<float> vector) const {
    const auto row = static_cast<uint64_t>(__uint128_t{index} * step_ % file_.GetRowCount());
    std::ranges::copy(file_.ReadVectors(row, 1), vector.begin());
    if (metric_ == Metric::kCosine && std::ranges::count(vector, 0) == std::ssize(vector)) {
      throw Error(ErrorCode::kInvalid, "{}: row {} is a zero vector, which the metric cosine refuses",
                  file_.GetPath().string(), row);
    }
  }

 private:
  formats::ArrayFile file_;
  Metric metric_;
  uint64_t step_;
};

struct PermutedSource : workload::VectorSource {
  PermutedSource(const std::filesystem::path& users_file, const std::filesystem::path& items_file,
                 Metric metric)
      : users(users_file, metric), items(items_file, metric) {}

  uint32_t GetDimension() const override { return items.GetFile().GetColumnCount(); }
  void ReadItem(uint64_t row, std::span<float> vector) const override { items.ReadRow(row, vector); }
  void ReadUser(uint64_t row, uint64_t /*version*/, std::span<float> vector) const override {
    users.ReadRow(row, vector);
  }

  PermutedFile users;
  PermutedFile items;
};

}  // namespace

VectorSupply::VectorSupply(workload::Distribution distribution, Space space, uint64_t seed)
    : space_(space), synthetic_{.distribution = distribution, .dimension = space.dimension, .seed = seed} {}

VectorSupply::VectorSupply(const std::filesystem::path& users_file, const std::filesystem::path& items_file,
                           Metric metric) {
  const auto source = std::make_shared<PermutedSource>(users_file, items_file, metric);
  space_ = {source->GetDimension(), metric};
  if (const uint64_t column_count = source->users.GetFile().GetColumnCount();
      column_count != space_.dimension) {
    throw Error(ErrorCode::kInvalid, "{} has {} columns, but {} has {}", users_file.string(), column_count,
                items_file.string(), space_.dimension);
  }
  user_count_ = source->users.GetFile().GetRowCount();
  item_count_ = source->items.GetFile().GetRowCount();
  files_ = source;
}

std::shared_ptr<const workload::VectorSource> VectorSupply::CreateSource(uint64_t item_count) const {
  if (files_) return files_;
  workload::SyntheticOptions options = synthetic_;
  options.window_item_count = item_count;
  return workload::CreateSyntheticSource(options);
}

}  // namespace snapknn::sizing

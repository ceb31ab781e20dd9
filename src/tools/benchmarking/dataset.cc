#include "tools/benchmarking/dataset.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "tools/formats/array_file.h"

namespace snapknn::benchmarking {
namespace {

constexpr uint64_t kDistinctDuplicateCount = 8;
constexpr double kStrongDrift = 1;
constexpr uint64_t kIdenticalUserRow = UINT64_MAX;  // No loaded user has this row.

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

Dataset::Dataset(DatasetSettings settings, double fan_share, double sparse_share)
    : settings_(std::move(settings)) {
  if (settings_.items_file.empty()) {
    workload::SyntheticOptions synthetic{.distribution = settings_.distribution,
                                         .dimension = settings_.dimension,
                                         .seed = settings_.seed,
                                         .window_item_count = settings_.window_item_count};
    base_ = workload::CreateSyntheticSource(synthetic);
    synthetic.drift = kStrongDrift;
    drifting_ = workload::CreateSyntheticSource(synthetic);
  } else {
    base_ = std::make_shared<FileSource>(settings_.users_file, settings_.items_file);
  }
  for (uint64_t community = 0; community < kCommunityCount; ++community) {
    communities_.emplace_back(base_, workload::StormOptions{.seed = settings_.seed,
                                                            .viral_point_row = community,
                                                            .fan_share = fan_share,
                                                            .sparse_share = sparse_share});
  }
}

Dataset::Dataset(const BenchOptions& options, const WorkloadSize& size, uint32_t dimension)
    : Dataset({.seed = options.seed,
               .distribution = options.distribution,
               .users_file = options.users_file,
               .items_file = options.items_file,
               .dimension = dimension,
               .window_item_count = size.item_count,
               .filters = options.filters},
              options.fan_share, options.sparse_share) {}

std::vector<float> Dataset::ReadItems(std::span<const uint64_t> item_ids) const {
  const size_t dimension = GetDimension();
  std::vector<float> vectors(item_ids.size() * dimension);
  for (size_t index = 0; index < item_ids.size(); ++index)
    ReadItem(item_ids[index], std::span(vectors).subspan(index * dimension, dimension));
  return vectors;
}

std::vector<float> Dataset::ReadUsers(std::span<const UserUpdate> users) const {
  const size_t dimension = GetDimension();
  std::vector<float> vectors(users.size() * dimension);
  for (size_t index = 0; index < users.size(); ++index)
    ReadUser(users[index], std::span(vectors).subspan(index * dimension, dimension));
  return vectors;
}

// Here and in ReadUser, `vector` starts as zeros.
void Dataset::ReadItem(uint64_t item_id, std::span<float> vector) const {
  if (IsViralItem(item_id)) {
    const uint64_t prefix = item_id & kOneVectorPrefix;
    const uint64_t vector_count = prefix == kOneVectorPrefix ? 1 : kDistinctDuplicateCount;
    const auto topic = static_cast<uint16_t>(item_id >> kViralTopicShift);
    if (topic == kLooseTopic) return GetStormSource().ReadFan(item_id, 0, vector);
    communities_[topic % kCommunityCount].ReadViralItem(
        prefix == kNearIdenticalPrefix ? item_id : item_id % vector_count, vector, topic);
  } else if (item_id >= settings_.first_one_hot_row) {
    vector[MixBits(item_id) % vector.size()] = 1;
  } else {
    (item_id < settings_.first_drifting_row ? *base_ : *drifting_).ReadItem(item_id, vector);
  }
}

void Dataset::ReadUser(UserUpdate user, std::span<float> vector) const {
  const uint64_t row = user.user_id;
  const uint64_t version = user.version.number;
  switch (user.version.kind) {
    case UserKind::kOrdinary:
      return base_->ReadUser(row, version, vector);
    case UserKind::kFan:
      return GetStormSource().ReadFan(row, version, vector);
    case UserKind::kSparse:
      return GetStormSource().ReadSparseUser(row, version, vector);
    case UserKind::kCommunityMember:
      return communities_[row % kCommunityCount].ReadFan(row, version, vector);
    case UserKind::kIdentical:
      return base_->ReadUser(kIdenticalUserRow, 1, vector);
    case UserKind::kZero:
      return;
    case UserKind::kOneHot:
      vector[MixBits(MixBits(row) + version) % vector.size()] = 1;
  }
}

void Dataset::StartDrift(uint64_t first_row) {
  SNAPKNN_CHECK(drifting_ != nullptr);
  settings_.first_drifting_row = std::min(settings_.first_drifting_row, first_row);
}

void Dataset::StartOneHotItems(uint64_t first_row) {
  settings_.first_one_hot_row = std::min(settings_.first_one_hot_row, first_row);
}

}  // namespace snapknn::benchmarking

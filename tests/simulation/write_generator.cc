#include "simulation/write_generator.h"

#include <limits>

#include "base/bytes.h"
#include "protocol/label_column.h"
#include "simulation/reference.h"

namespace snapknn::simulation {
namespace {

constexpr int64_t kMassExpiryPeriodMs = 8000;

std::string PackIds(const std::vector<uint64_t>& ids) { return std::string(ViewBytes(ids)); }

}  // namespace

uint64_t ConvertIndexToId(uint64_t index) {
  return index == 1 ? std::numeric_limits<uint64_t>::max() : index;
}

WriteGenerator::WriteGenerator(Random& random, const Scenario& scenario)
    : random_(random),
      scenario_(scenario),
      topics_(random.DrawInteger(2, 12), std::vector<float>(scenario.config.space.dimension)),
      remaining_load_count_(random.DrawOneOf({0, 2, 6})),
      next_burst_index_(scenario.item_id_count) {
  for (std::vector<float>& topic : topics_) {
    for (float& value : topic) value = random.DrawNoise();
  }
  if (scenario.has_labels) labels_.emplace(random);
}

std::vector<float> WriteGenerator::DrawVector() {
  if (!previous_vector_.empty() && random_.DrawBool(0.05)) return previous_vector_;
  std::vector<float> vector = random_.DrawElement(topics_);
  const size_t axis = random_.DrawIndex(vector.size());
  const double norm_factor = std::pow(10, 6 * random_.DrawFraction() - 3);
  for (float& value : vector) {
    const double noise = random_.DrawNoise();
    switch (scenario_.distribution) {
      case Distribution::kClusters:
        value += 0.1 * noise;
        break;
      case Distribution::kIsotropic:
        value = noise;
        break;
      case Distribution::kLattice:
        value = std::round(noise);
        break;
      case Distribution::kUnevenNorms:
        value = (value + 0.1 * noise) * norm_factor;
        break;
      case Distribution::kLargeOffset:
        value += 10'000 + 0.1 * noise;
        break;
      case Distribution::kOneHot:
        value = &value == &vector[axis] ? 1 : 0;
        break;
    }
  }
  if (random_.DrawBool(0.01)) std::ranges::fill(vector, 0);
  const bool is_zero = std::ranges::all_of(vector, [](float value) { return value == 0; });
  if (is_zero && scenario_.config.space.metric == Metric::kCosine) vector[0] = 1;
  return previous_vector_ = vector;
}

std::string WriteGenerator::DrawVectors(const std::vector<uint64_t>& ids, VectorsById& previous_vectors) {
  std::string vectors;
  for (const uint64_t id : ids) {
    std::vector<float>& vector = previous_vectors[id];
    if (vector.empty() || random_.DrawBool(0.7)) {
      vector = DrawVector();
    } else if (random_.DrawBool(0.3)) {
      for (float& value : vector) value *= 1 + 1e-4 * random_.DrawNoise();
    }
    vectors += ViewBytes(vector);
  }
  return vectors;
}

// A few IDs are far busier than the rest, so that one round sees several writes of one ID.
uint64_t WriteGenerator::DrawId(size_t id_count) {
  return ConvertIndexToId(random_.DrawIndex(random_.DrawBool(0.1) ? 4 : id_count));
}

std::vector<uint64_t> WriteGenerator::DrawIds(size_t count, size_t id_count, std::set<uint64_t>& used_ids) {
  std::vector<uint64_t> ids;
  for (size_t attempt = 0; attempt < count; ++attempt) {
    const uint64_t id = DrawId(id_count);
    if (used_ids.insert(id).second) ids.push_back(id);
  }
  return ids;
}

void WriteGenerator::AddItems(pb::WriteRequest& request, const std::vector<uint64_t>& ids, int64_t time_ms) {
  request.set_item_ids(PackIds(ids));
  request.set_item_vectors(DrawVectors(ids, item_vectors_));
  for (size_t row = 0; labels_ && row < ids.size(); ++row)
    SetColumnRow(*request.mutable_item_label_ends(), *request.mutable_item_labels(), row,
                 labels_->DrawLabels());
  if (ids.empty() || random_.DrawBool()) return;
  for (size_t row = 0; row < ids.size(); ++row) {
    int64_t expire_time_ms =
        random_.DrawBool(0.3) ? kNeverExpires : time_ms + random_.DrawInteger(-1000, 30'000);
    if (scenario_.has_mass_expiry && random_.DrawBool(0.9))
      expire_time_ms = (time_ms / kMassExpiryPeriodMs + 1) * kMassExpiryPeriodMs;
    AppendValue(*request.mutable_expire_times(), expire_time_ms);
  }
}

void WriteGenerator::AddUsers(pb::WriteRequest& request, const std::vector<uint64_t>& ids) {
  request.set_user_ids(PackIds(ids));
  request.set_user_vectors(DrawVectors(ids, user_vectors_));
}

// Pairs may repeat, and may name absent rows or rows that the same request writes or removes.
void WriteGenerator::AddExclusions(pb::WriteRequest& request) {
  std::vector<uint64_t> user_ids = CopyArray<uint64_t>(request.user_ids() + request.deleted_user_ids());
  std::vector<uint64_t> item_ids = CopyArray<uint64_t>(request.item_ids() + request.updated_item_ids());
  user_ids.push_back(DrawUserId());
  for (int count = random_.DrawOneOf({0, 1, 8, 60}); count > 0; --count) {
    item_ids.push_back(DrawId(next_burst_index_ + 50));
    AppendValue(*request.mutable_excluded_user_ids(), random_.DrawElement(user_ids));
    AppendValue(*request.mutable_excluded_item_ids(),
                random_.DrawBool() ? item_ids.back() : random_.DrawElement(item_ids));
  }
}

// Most written users get a filter. The others keep theirs, and the remaining rows may be absent or deleted.
void WriteGenerator::AddFilters(pb::WriteRequest& request) {
  std::set<uint64_t> user_ids;
  for (const uint64_t id : CopyArray<uint64_t>(request.user_ids() + request.deleted_user_ids())) {
    if (random_.DrawBool(0.7)) user_ids.insert(id);
  }
  DrawIds(random_.DrawOneOf({0, 0, 1, 5}), scenario_.user_id_count, user_ids);
  for (const uint64_t id : user_ids) AddFilterRow(request, id, DrawFilter());
}

pb::WriteRequest WriteGenerator::DrawMixedWrite(int64_t time_ms, size_t item_count, size_t user_count) {
  pb::WriteRequest request;
  std::set<uint64_t> item_ids;
  std::set<uint64_t> user_ids;
  AddItems(request, DrawIds(item_count, scenario_.item_id_count, item_ids), time_ms);
  AddUsers(request, DrawIds(user_count, scenario_.user_id_count, user_ids));
  const bool is_mass_expiry = scenario_.has_mass_expiry && random_.DrawBool(0.03);
  const size_t expiry_count = is_mass_expiry ? 2 * scenario_.item_id_count : random_.DrawOneOf({0, 0, 1, 10});
  request.set_expired_item_ids(PackIds(DrawIds(expiry_count, next_burst_index_, item_ids)));
  request.set_deleted_user_ids(
      PackIds(DrawIds(random_.DrawOneOf({0, 0, 0, 1, 3}), scenario_.user_id_count, user_ids)));
  if (scenario_.has_item_updates) {
    const std::vector<uint64_t> ids = DrawIds(random_.DrawOneOf({0, 1, 20}), next_burst_index_, item_ids);
    request.set_updated_item_ids(PackIds(ids));
    request.set_updated_item_vectors(DrawVectors(ids, item_vectors_));
  }
  if (labels_) {
    for (const uint64_t id : DrawIds(random_.DrawOneOf({0, 1, 20}), next_burst_index_, item_ids))
      AddRelabelRow(request, id, labels_->DrawLabels());
    AddFilters(request);
  }
  if (item_ids.empty() && user_ids.empty()) AddItems(request, {0}, time_ms);
  if (scenario_.has_exclusions) AddExclusions(request);
  return request;
}

// A burst arrives in up to four large parts, or slowly in many small ones. It then expires, is taken down in
// whole or in part, or stays.
void WriteGenerator::ScheduleBurst(int64_t time_ms) {
  const std::vector<float> center = DrawVector();
  const double spread = random_.DrawOneOf({0.0, 1e-5, 1e-2});
  const int64_t end_time_ms = time_ms + random_.DrawInteger(1000, 10'000);
  const bool expires = random_.DrawBool(0.3);
  const double takedown_share = random_.DrawOneOf({0.0, 0.5, 0.95, 1.0, 1.0});
  pb::WriteRequest takedown;
  const bool is_slow = random_.DrawBool(0.25);
  const bool has_equal_labels = labels_ && random_.DrawBool();
  const std::string labels = has_equal_labels ? labels_->DrawLabels() : "";
  for (int64_t part = is_slow ? 15 : random_.DrawInteger(1, 4); part > 0; --part) {
    pb::WriteRequest request;
    for (int row = is_slow ? 3 : random_.DrawOneOf({30, 100, 200}); row > 0; --row) {
      const uint64_t id = ConvertIndexToId(next_burst_index_++);
      AppendValue(*request.mutable_item_ids(), id);
      for (const float value : center)
        AppendValue<float>(*request.mutable_item_vectors(), value * (1 + spread * random_.DrawNoise()));
      if (labels_) AppendItemLabels(request, has_equal_labels ? labels : labels_->DrawLabels());
      if (expires) AppendValue(*request.mutable_expire_times(), end_time_ms);
      if (random_.DrawBool(takedown_share)) AppendValue(*takedown.mutable_expired_item_ids(), id);
    }
    scheduled_writes_.emplace(time_ms + random_.DrawInteger(0, is_slow ? end_time_ms - time_ms : 1000),
                              std::move(request));
  }
  if (!takedown.expired_item_ids().empty()) scheduled_writes_.emplace(end_time_ms, std::move(takedown));
}

pb::WriteRequest WriteGenerator::DrawWrite(int64_t time_ms) {
  if (remaining_load_count_ > 0) {
    --remaining_load_count_;
    pb::WriteRequest request =
        DrawMixedWrite(time_ms, scenario_.item_id_count / 3, scenario_.user_id_count / 2);
    request.set_is_initial_load(random_.DrawBool(0.1));
    return request;
  }
  if (scenario_.has_bursts && scheduled_writes_.empty() && random_.DrawBool(0.1)) ScheduleBurst(time_ms);
  if (!scheduled_writes_.empty() && scheduled_writes_.begin()->first <= time_ms) {
    return std::move(scheduled_writes_.extract(scheduled_writes_.begin()).mapped());
  }
  return DrawMixedWrite(time_ms, random_.DrawOneOf({0, 1, 5, 40}), random_.DrawOneOf({0, 0, 1, 8}));
}

pb::WriteRequest WriteGenerator::DrawItems(int64_t time_ms, size_t item_count) {
  pb::WriteRequest request;
  std::set<uint64_t> used_ids;
  AddItems(request, DrawIds(item_count, scenario_.item_id_count, used_ids), time_ms);
  return request;
}

pb::WriteRequest WriteGenerator::DrawNewUser() {
  pb::WriteRequest request;
  AddUsers(request, {ConvertIndexToId(scenario_.user_id_count + new_user_count_++)});
  return request;
}

pb::WriteRequest WriteGenerator::DrawAllUsers() {
  std::vector<uint64_t> ids = GetUserIds();
  ids.resize(scenario_.user_id_count);
  pb::WriteRequest request;
  AddUsers(request, ids);
  return request;
}

pb::WriteRequest WriteGenerator::DrawUniqueUsers(std::span<const uint64_t> user_ids) {
  pb::WriteRequest request;
  for (const uint64_t user_id : user_ids) {
    AppendValue(*request.mutable_user_ids(), user_id);
    for (size_t index = 0; index < scenario_.config.space.dimension; ++index)
      AppendValue<float>(*request.mutable_user_vectors(), random_.DrawNoise());
    if (labels_) AddFilterRow(request, user_id, labels_->DrawUniqueFilter());
    AppendValue(*request.mutable_excluded_user_ids(), user_id);
    AppendValue<uint64_t>(*request.mutable_excluded_item_ids(), random_.DrawBits());
  }
  return request;
}

pb::WriteRequest WriteGenerator::DrawInvalidWrite() {
  pb::WriteRequest request;
  AddItems(request, {2, 3}, 0);
  request.clear_expire_times();
  AddUsers(request, {2, 3});
  switch (random_.DrawIndex(8)) {
    case 0:
      request.set_expired_item_ids(PackIds({3}));
      break;
    case 1:
      request.set_user_ids(PackIds({2, 2}));
      break;
    case 2:
      request.mutable_item_vectors()->resize(request.item_vectors().size() - sizeof(float));
      break;
    case 3:
      request.set_updated_item_ids(request.item_ids());
      request.set_updated_item_vectors(request.item_vectors());
      break;
    case 4:
      request.set_excluded_user_ids(PackIds({2, 3}));
      request.set_excluded_item_ids(PackIds({2}));
      break;
    case 5:
      request.mutable_source()->set_name(DrawSourceName());  // Its next offset equals the expected one.
      break;
    case 6: {
      // A time in microseconds is always invalid, and one in seconds is invalid on a cluster with a schedule.
      const bool has_schedule = scenario_.config.snapshot_interval > 0ms && !scenario_.has_interval_changes;
      AppendValue(*request.mutable_expire_times(), kNeverExpires);
      AppendValue<int64_t>(*request.mutable_expire_times(),
                           has_schedule ? 1'800'000'000 : 1'800'000'000'000'000);
      break;
    }
    default:
      request.mutable_user_vectors()->resize(request.user_vectors().size() - sizeof(float));
      AppendValue(*request.mutable_user_vectors(), std::numeric_limits<float>::quiet_NaN());
  }
  return request;
}

pb::WriteRequest WriteGenerator::CreateFullDeletion() const {
  pb::WriteRequest request;
  request.set_deleted_user_ids(PackIds(GetUserIds()));
  for (size_t index = 0; index < next_burst_index_; ++index) {
    AppendValue(*request.mutable_expired_item_ids(), ConvertIndexToId(index));
  }
  return request;
}

std::vector<uint64_t> WriteGenerator::GetUserIds() const {
  std::vector<uint64_t> ids(scenario_.user_id_count + new_user_count_ + 1);
  for (size_t index = 0; index < ids.size(); ++index) ids[index] = ConvertIndexToId(index);
  return ids;
}

}  // namespace snapknn::simulation

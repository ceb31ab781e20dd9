#include "tools/benchmarking/label_workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "protocol/labels.h"
#include "tools/benchmarking/zipf.h"
#include "tools/workload/random_stream.h"

namespace snapknn::benchmarking {
namespace {

using workload::RandomStream;
using workload::StreamKind;

constexpr auto kFilterWorkloadNames = std::to_array<std::string_view>(
    {"none", "pass-50", "pass-10", "pass-1", "mistyped", "languages", "creators"});
constexpr uint64_t kLanguageCount = 50;
constexpr uint64_t kCreatorCount = 1'000'000;
constexpr uint64_t kMaxBlockedCreatorCount = 10;
constexpr uint64_t kLabelStreamVersion = UINT64_MAX;  // No vector has this version.

bool HasLanguages(FilterWorkload workload) {
  return workload == FilterWorkload::kLanguages || workload == FilterWorkload::kCreators;
}

// A language is one of 50 by Zipf's law. Any other workload has equally frequent groups.
std::string DrawCategory(FilterWorkload workload, RandomStream& random) {
  if (HasLanguages(workload)) return fmt::format("lang:{}", DrawZipfUser(random, kLanguageCount, 1));
  const uint64_t group_count =
      workload == FilterWorkload::kPass1 ? 100 : (workload == FilterWorkload::kPass10 ? 10 : 2);
  return fmt::format("group:{}", random.DrawBits() % group_count);
}

std::string DrawCreator(RandomStream& random) {
  return fmt::format("creator:{}", DrawZipfUser(random, kCreatorCount, 1));
}

std::string DrawFilter(FilterWorkload workload, RandomStream& random) {
  const double uniform = random.DrawUniform();
  if (workload == FilterWorkload::kMistyped) return uniform < 0.01 ? EncodeFilter({{"gruop:0"}}) : "";
  const size_t category_count = HasLanguages(workload) ? 1 + (uniform >= 0.7) + (uniform >= 0.95) : 1;
  std::vector<std::string> categories;
  while (categories.size() < category_count) {
    std::string category = DrawCategory(workload, random);
    if (std::ranges::count(categories, category) == 0) categories.push_back(std::move(category));
  }
  std::vector<std::string> blocked_creators;
  if (workload == FilterWorkload::kCreators) {
    blocked_creators.resize(random.DrawBits() % (kMaxBlockedCreatorCount + 1));
    std::ranges::generate(blocked_creators, [&] { return DrawCreator(random); });
  }
  return EncodeFilter({categories}, blocked_creators);
}

}  // namespace

std::string_view GetFilterWorkloadName(FilterWorkload workload) {
  return kFilterWorkloadNames.at(static_cast<size_t>(workload));
}

FilterWorkload ParseFilterWorkload(std::string_view name) {
  const auto* const entry = std::ranges::find(kFilterWorkloadNames, name);
  if (entry != kFilterWorkloadNames.end())
    return static_cast<FilterWorkload>(entry - kFilterWorkloadNames.begin());
  throw Error(ErrorCode::kInvalid, "--filters is \"{}\", but must be one of {}", name,
              fmt::join(kFilterWorkloadNames, ", "));
}

ItemLabels LabelSource::CreateLabels(std::span<const uint64_t> item_ids) const {
  ItemLabels labels;
  if (workload == FilterWorkload::kNone) return labels;
  LabelSetEncoder encoder;
  for (size_t row = 0; row < item_ids.size(); ++row) {
    RandomStream random(seed, StreamKind::kItem, item_ids[row], kLabelStreamVersion);
    encoder.AddLabel(DrawCategory(workload, random));
    if (workload == FilterWorkload::kCreators) encoder.AddLabel(DrawCreator(random));
    SetColumnRow(labels.ends, labels.data, row, encoder.FinishSet());
  }
  return labels;
}

std::vector<std::string> LabelSource::CreateFilters(std::span<const uint64_t> user_ids) const {
  std::vector<std::string> filters(user_ids.size());
  if (workload == FilterWorkload::kNone) return filters;
  std::ranges::transform(user_ids, filters.begin(), [&](uint64_t user_id) {
    RandomStream random(seed, StreamKind::kUser, user_id, kLabelStreamVersion);
    return DrawFilter(workload, random);
  });
  return filters;
}

void LabelSource::CompleteRequest(pb::WriteRequest& request) const {
  if (workload == FilterWorkload::kNone) return;
  ItemLabels labels = CreateLabels(CopyArray<uint64_t>(request.item_ids()));
  request.set_item_label_ends(std::move(labels.ends));
  request.set_item_labels(std::move(labels.data));
  const std::vector<uint64_t> user_ids = CopyArray<uint64_t>(request.user_ids());
  for (size_t row = 0; const std::string& filter : CreateFilters(user_ids)) {
    if (const uint64_t user_id = user_ids[row++]; !filter.empty()) AddFilterRow(request, user_id, filter);
  }
}

}  // namespace snapknn::benchmarking

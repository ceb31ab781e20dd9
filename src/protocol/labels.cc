#include "protocol/labels.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/escaping.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace snapknn {
namespace {

// Returns the canonical form of encoded labels in any order, and sets `label_count`.
std::string SortLabels(std::string_view unsorted, size_t& label_count) {
  absl::InlinedVector<std::string_view, 16> labels;
  std::string encoded;
  encoded.reserve(unsorted.size());
  while (!unsorted.empty()) labels.push_back(TakeLabel(unsorted));
  std::ranges::sort(labels);
  labels.erase(std::unique(labels.begin(), labels.end()), labels.end());
  for (const std::string_view label : labels) encoded.append(label.data() - 1, label.size() + 1);
  label_count = labels.size();
  return encoded;
}

void InsertClause(std::vector<std::string>& clauses, std::string clause) {
  const auto position = std::ranges::lower_bound(clauses, clause);
  if (position == clauses.end() || *position != clause) clauses.insert(position, std::move(clause));
}

std::string JoinLabelSets(std::string none_of, const std::vector<std::string>& clauses) {
  for (const std::string& clause : clauses) (none_of += '\0') += clause;
  return none_of;
}

bool HaveCommonLabel(std::string_view first, std::string_view second) {
  while (!first.empty() && !second.empty()) {
    std::string_view first_rest = first;
    std::string_view second_rest = second;
    const int order = TakeLabel(first_rest).compare(TakeLabel(second_rest));
    if (order == 0) return true;
    order < 0 ? first = first_rest : second = second_rest;
  }
  return false;
}

}  // namespace

void LabelSetEncoder::AddLabel(std::string_view label) {
  constexpr size_t kQuotedBytes = 32;
  if (label.empty()) throw Error(ErrorCode::kInvalid, "{} has an empty label", name_);
  if (label.size() > kMaxLabelBytes) {
    throw Error(ErrorCode::kInvalid, "{} has a label of {} bytes ('{}...'), but the limit is {}", name_,
                label.size(), absl::CHexEscape(std::string(label.substr(0, kQuotedBytes))), kMaxLabelBytes);
  }
  if (!google::protobuf::internal::IsStructurallyValidUTF8(label.data(), static_cast<int>(label.size()))) {
    throw Error(ErrorCode::kInvalid, "{} has the label '{}', which is not UTF-8", name_,
                absl::CHexEscape(std::string(label)));
  }
  if (!labels_.empty() && label <= std::string_view(labels_).substr(last_offset_ + 1)) is_canonical_ = false;
  last_offset_ = labels_.size();
  (labels_ += static_cast<char>(label.size())) += label;
  if (++label_count_ <= 2 * max_count_) return;
  RemoveRepeatedLabels();
  last_offset_ = 0;
}

void LabelSetEncoder::RemoveRepeatedLabels() {
  if (!is_canonical_) labels_ = SortLabels(labels_, label_count_);
  if (label_count_ > max_count_) {
    throw Error(ErrorCode::kInvalid, "{} has at least {} distinct labels, but the limit is {}", name_,
                label_count_, max_count_);
  }
}

std::string LabelSetEncoder::FinishSet() {
  RemoveRepeatedLabels();
  std::string encoded = labels_;
  labels_.clear();
  label_count_ = 0;
  is_canonical_ = true;
  return encoded;
}

void FilterEncoder::FinishClause() {
  std::string clause = clause_.FinishSet();
  if (clause.empty())
    throw Error(ErrorCode::kInvalid, "any_of has an empty clause, which no item would pass");
  InsertClause(clauses_, std::move(clause));
  if (clauses_.size() > kMaxClauseCount) {
    throw Error(ErrorCode::kInvalid, "any_of has at least {} distinct clauses, but the limit is {}",
                clauses_.size(), kMaxClauseCount);
  }
}

std::string FilterEncoder::FinishFilter() {
  std::string filter = JoinLabelSets(none_of_.FinishSet(), clauses_);
  clauses_.clear();
  return filter;
}

std::string EncodeLabels(const std::vector<std::string>& labels) {
  LabelSetEncoder encoder;
  for (const std::string& label : labels) encoder.AddLabel(label);
  return encoder.FinishSet();
}

std::string EncodeFilter(const std::vector<std::vector<std::string>>& any_of,
                         const std::vector<std::string>& none_of) {
  FilterEncoder encoder;
  for (const std::vector<std::string>& clause : any_of) {
    for (const std::string& label : clause) encoder.AddClauseLabel(label);
    encoder.FinishClause();
  }
  for (const std::string& label : none_of) encoder.AddNoneOfLabel(label);
  return encoder.FinishFilter();
}

std::string_view TakeLabelSet(std::string_view& filter) {
  const std::string_view whole = filter;
  while (!filter.empty() && filter[0] != '\0') TakeLabel(filter);
  const std::string_view labels = whole.substr(0, whole.size() - filter.size());
  if (!filter.empty()) filter.remove_prefix(1);
  return labels;
}

bool PassesFilter(std::string_view labels, std::string_view filter) {
  if (HaveCommonLabel(labels, TakeLabelSet(filter))) return false;
  while (!filter.empty()) {
    if (!HaveCommonLabel(labels, TakeLabelSet(filter))) return false;
  }
  return true;
}

std::string CombineFilters(std::string_view first, std::string_view second) {
  std::string none_of;
  std::vector<std::string> clauses;
  for (std::string_view filter : {first, second}) {
    none_of += TakeLabelSet(filter);
    while (!filter.empty()) InsertClause(clauses, std::string(TakeLabelSet(filter)));
  }
  size_t label_count = 0;
  return JoinLabelSets(SortLabels(none_of, label_count), clauses);
}

}  // namespace snapknn

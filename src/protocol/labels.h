// The canonical encodings of label sets and filters, which are part of the stored format. Two encodings are
// equal exactly if the values differ only in order and repetition.
//
//   label set  the distinct labels in bytewise order, each as a uint8 length and its bytes; empty: no labels
//   filter     the label set of none_of, then a zero byte and a label set for each distinct any_of clause, in
//   the
//              bytewise order of those label sets; empty: the filter {}
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace snapknn {

constexpr size_t kMaxLabelBytes = 128;
constexpr size_t kMaxItemLabelCount = 256;
constexpr size_t kMaxClauseCount = 8;
constexpr size_t kMaxClauseLabelCount = 256;
constexpr size_t kMaxNoneOfLabelCount = 1024;

// Builds one label set after another. Its memory follows `max_count`, however often labels are repeated.
// Methods throw Error(kInvalid), whose message starts with `name`, for an invalid label or too many distinct
// ones.
class LabelSetEncoder {
 public:
  explicit LabelSetEncoder(std::string_view name = "labels", size_t max_count = kMaxItemLabelCount)
      : name_(name), max_count_(max_count) {}

  void AddLabel(std::string_view label);
  // Returns the encoding, and starts a new set.
  std::string FinishSet();

 private:
  void RemoveRepeatedLabels();

  std::string_view name_;
  size_t max_count_;
  std::string labels_;  // Encoded, but in any order.
  size_t label_count_ = 0;
  size_t last_offset_ = 0;
  bool is_canonical_ = true;
};

// Builds one filter after another, and throws like LabelSetEncoder.
class FilterEncoder {
 public:
  void AddNoneOfLabel(std::string_view label) { none_of_.AddLabel(label); }
  void AddClauseLabel(std::string_view label) { clause_.AddLabel(label); }
  void FinishClause();
  // Returns the encoding, and starts a new filter.
  std::string FinishFilter();

 private:
  LabelSetEncoder none_of_{"none_of", kMaxNoneOfLabelCount};
  LabelSetEncoder clause_{"a clause of any_of", kMaxClauseLabelCount};
  std::vector<std::string> clauses_;  // Distinct and sorted.
};

std::string EncodeLabels(const std::vector<std::string>& labels);
std::string EncodeFilter(const std::vector<std::vector<std::string>>& any_of,
                         const std::vector<std::string>& none_of = {});

// Removes the first label from a nonempty label set, and returns it.
inline std::string_view TakeLabel(std::string_view& labels) {
  const std::string_view label = labels.substr(1, static_cast<unsigned char>(labels[0]));
  labels.remove_prefix(1 + label.size());
  return label;
}

// Removes the first label set from a filter, with the zero byte after it, and returns it. The first call
// returns none_of, and further calls return the clauses until `filter` is empty.
std::string_view TakeLabelSet(std::string_view& filter);

bool PassesFilter(std::string_view labels, std::string_view filter);

// Returns the filter that passes what both pass. It may have twice as many clauses and labels as the limits
// allow.
std::string CombineFilters(std::string_view first, std::string_view second);

}  // namespace snapknn

// A column of encoded label sets or filters, in the two `bytes` fields of a message.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/large_strings.h"
#include "protocol/api.pb.h"

namespace snapknn {

// If all rows are empty, `ends` may be empty too.
struct LabelColumn {
  size_t GetRowCount() const { return ends.size() / sizeof(uint32_t); }
  std::string_view GetRow(size_t row) const {
    if (ends.empty()) return {};
    const uint32_t start = row == 0 ? 0 : LoadValue<uint32_t>(ends, row - 1);
    return data.substr(start, LoadValue<uint32_t>(ends, row) - start);
  }

  std::string_view ends;  // For each row, the uint32 offset of its end in `data`.
  std::string_view data;
};

// Sets row `row`, which must follow all rows set so far. Rows in between are empty. A column stays without
// `ends` until it has a nonempty row, and after that needs this call for its last row.
inline void SetColumnRow(std::string& ends, std::string& data, size_t row, std::string_view encoded) {
  if (ends.empty() && encoded.empty()) return;
  while (ends.size() < row * sizeof(uint32_t)) AppendToLargeString(ends, static_cast<uint32_t>(data.size()));
  ReserveAdditionalBytes(data, encoded.size());
  data += encoded;
  AppendToLargeString(ends, static_cast<uint32_t>(data.size()));
}

// `message` is a pb::WriteRequest or a pb::ExportReply.
LabelColumn GetItemLabels(const auto& message) { return {message.item_label_ends(), message.item_labels()}; }
LabelColumn GetUserFilters(const auto& message) {
  return {message.user_filter_ends(), message.user_filters()};
}

inline LabelColumn GetRelabeledLabels(const pb::WriteRequest& request) {
  return {request.relabeled_label_ends(), request.relabeled_labels()};
}

// Each of these appends the last row of a column, and is called once after that row's ID has been appended.
void AppendItemLabels(auto& message, std::string_view labels) {
  SetColumnRow(*message.mutable_item_label_ends(), *message.mutable_item_labels(),
               message.item_ids().size() / sizeof(uint64_t) - 1, labels);
}

inline void AppendUserFilter(pb::ExportReply& reply, std::string_view filter) {
  SetColumnRow(*reply.mutable_user_filter_ends(), *reply.mutable_user_filters(),
               reply.user_ids().size() / sizeof(uint64_t) - 1, filter);
}

// Each of these appends a whole row of RELABEL or FILTERS.
inline void AddRelabelRow(pb::WriteRequest& request, uint64_t item_id, std::string_view labels) {
  SetColumnRow(*request.mutable_relabeled_label_ends(), *request.mutable_relabeled_labels(),
               request.relabeled_item_ids().size() / sizeof(uint64_t), labels);
  AppendToLargeString(*request.mutable_relabeled_item_ids(), item_id);
}

inline void AddFilterRow(pb::WriteRequest& request, uint64_t user_id, std::string_view filter) {
  SetColumnRow(*request.mutable_user_filter_ends(), *request.mutable_user_filters(),
               request.filtered_user_ids().size() / sizeof(uint64_t), filter);
  AppendToLargeString(*request.mutable_filtered_user_ids(), user_id);
}

}  // namespace snapknn

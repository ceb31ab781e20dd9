#include "protocol/records.h"

#include <algorithm>

#include "base/error.h"

namespace snapknn {
namespace {

// Adds the uint64 fields whose numbers are at least `first_field_number`.
void AddFields(google::protobuf::Message& total, const google::protobuf::Message& part,
               int first_field_number) {
  const auto* reflection = part.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection->ListFields(part, &fields);
  for (const auto* field : fields) {
    if (field->number() < first_field_number) continue;
    reflection->SetUInt64(&total, field,
                          reflection->GetUInt64(total, field) + reflection->GetUInt64(part, field));
  }
}

}  // namespace

void AddRecord(pb::SnapshotRecord& total, const pb::SnapshotRecord& part) {
  AddFields(total, part, pb::SnapshotRecord::kUserCountFieldNumber);
}

void CopyGauges(pb::SnapshotRecord& target, const pb::SnapshotRecord& source) {
  target.set_user_count(source.user_count());
  target.set_item_count(source.item_count());
  target.set_ball_copy_count(source.ball_copy_count());
  target.set_hot_item_count(source.hot_item_count());
  target.set_exclusion_count(source.exclusion_count());
  target.set_label_bytes(source.label_bytes());
  target.set_filter_bytes(source.filter_bytes());
  target.set_label_memory_bytes(source.label_memory_bytes());
  target.set_region_count(source.region_count());
}

void AddCounters(pb::Counters& total, const pb::Counters& part) {
  AddRecord(*total.mutable_record(), part.record());
  const uint64_t max_label_bytes = std::max(total.max_label_bytes(), part.max_label_bytes());
  const uint64_t max_filter_bytes = std::max(total.max_filter_bytes(), part.max_filter_bytes());
  AddFields(total, part, pb::Counters::kNewItemCountFieldNumber);
  total.set_max_label_bytes(max_label_bytes);
  total.set_max_filter_bytes(max_filter_bytes);
}

void ParseMessage(std::string_view bytes, google::protobuf::MessageLite& message) {
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Error(ErrorCode::kStorage, "{} bytes are not a valid {}", bytes.size(), message.GetTypeName());
  }
}

}  // namespace snapknn

#include "rpc/version_gate.h"

#include <vector>

namespace snapknn::rpc {

std::optional<VersionGate::Requirement> VersionGate::FindInactiveField(
    const google::protobuf::Message& message) const {
  // Reflection is slow, so it runs only until the upgrade is finalized.
  const auto is_active = [this](const auto& gate) { return gate.second <= active_version_; };
  if (std::ranges::all_of(release_.field_versions, is_active)) return std::nullopt;
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const google::protobuf::FieldDescriptor* field : fields) {
    const auto gate = release_.field_versions.find(field->full_name());
    if (gate != release_.field_versions.end() && gate->second > active_version_)
      return Requirement{field->name(), gate->second};
    if (field->message_type() == nullptr) continue;
    for (int index = 0; index < (field->is_repeated() ? reflection.FieldSize(message, field) : 1); ++index) {
      if (auto requirement =
              FindInactiveField(field->is_repeated() ? reflection.GetRepeatedMessage(message, field, index)
                                                     : reflection.GetMessage(message, field)))
        return requirement;
    }
  }
  return std::nullopt;
}

Error VersionGate::CreateError(const Requirement& requirement) const {
  return {ErrorCode::kTryAgain, "{} needs cluster version {}, but this node's placement has version {}",
          requirement.name, requirement.version, active_version_};
}

void VersionGate::RequireMethod(Method method) const {
  const auto gate = release_.method_versions.find(static_cast<uint8_t>(method));
  if (gate != release_.method_versions.end() && gate->second > active_version_)
    throw CreateError({fmt::format("method {}", gate->first), gate->second});
}

void VersionGate::RequireFields(const google::protobuf::Message& message) const {
  if (const std::optional<Requirement> requirement = FindInactiveField(message))
    throw CreateError(*requirement);
}

void VersionGate::RequireBatchKinds(uint64_t kinds) const {
  for (const auto& [kind, version] : release_.batch_kind_versions) {
    if ((kinds >> kind & 1) != 0 && version > active_version_)
      throw CreateError({fmt::format("batch kind {}", kind), version});
  }
}

}  // namespace snapknn::rpc

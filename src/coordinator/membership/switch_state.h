// The transitions of a cluster's read setting and of its part in a switch, as functions of the head.
//
// The source alone decides a switch, in one transaction: it either commits, and serves no more, or aborts.
// The target starts to serve only after that commit. BEGIN and PREPARE compare ReadSetting.change_count, so a
// switch that has ended never runs again, however late its steps arrive.
#pragma once

#include "protocol/metadata.pb.h"

namespace snapknn::coordinator {

// Every step can be repeated. A refusal is an Error with one of these codes:
// - kConflict: another switch, or SET READS, has intervened.
// - kGone: the pause has ended, so the source has served again.
// - kInvalid: the step would be unsafe, or is malformed.
void ApplySwitchStep(const pb::SwitchStep& step, pb::Head& head);

// Applies an operator's SET READS, which aborts an uncommitted switch from this cluster. Unless `is_forced`,
// ON throws Error(kInvalid) on the target of a switch and while another cluster has the readers. Any other
// setting throws Error(kTryAgain) on that target.
void ApplyReadSetting(const pb::ReadSetting& setting, bool is_forced, pb::Head& head);

// Returns whether the cluster redirects to the target of its last switch, and takes part in no other.
bool CanUpdateDestinations(const pb::Head& head);
// Makes the destinations the endpoints of `nodes`, unless they are from a later epoch already.
void ApplyTargetNodes(const pb::RoutingTable& nodes, pb::Head& head);

// Stores the mode and the destinations of `setting`, and checks nothing.
void StoreReadMode(const pb::ReadSetting& setting, pb::Head& head);

}  // namespace snapknn::coordinator

#include "node/readiness_checker.h"

namespace snapknn::node {
namespace {

// The probe looks up the user IDs below this count. They hash to all shards, and need not exist.
constexpr size_t kProbeLookupCount = 512;
// A node that reaches half of the nodes finds one of the two copies of this many. If it had to find all, one
// unavailable shard would take every node out of the load balancer.
constexpr size_t kMinAnsweredCount = kProbeLookupCount * 3 / 4;
constexpr Duration kProbeLifetime = 500ms;

}  // namespace

Task<Readiness> ReadinessChecker::GetReadiness() {
  // The coordinator may know more than its last reply said.
  if (!link_.HasHeldShare()) {
    co_await AwaitCallback<bool>(
        runtime_, [this](const Callback<bool>& callback) { link_.RefreshPublication(callback); });
  }
  if (is_shutting_down_) co_return Readiness{.cause = "the node is shutting down"};
  if (link_.IsDrained())
    co_return Readiness{.cause = "the node is drained, and joins only after `snapknn undrain`"};
  if (!link_.HasHeldShare())
    co_return Readiness{.cause = "the node does not hold its share of the shards yet"};
  // Such a node is faulty, or is about to be stopped.
  if (link_.IsExcluded()) co_return Readiness{.cause = "the cluster continues without this node"};
  if (link_.HasLease()) co_return Readiness{.is_ready = true, .answers_default_lookups = true};
  if (co_await ProbeLookups())
    co_return Readiness{.is_ready = true, .cause = "the node has no read lease from a coordinator"};
  co_return Readiness{.cause = "the node reaches too few shards"};
}

Task<bool> ReadinessChecker::ProbeLookups() {
  if (pending_count_ == 0 && runtime_.GetMonotonicTime() >= probe_expiry_time_) StartProbe();
  co_await probe_ended_.WaitUntil(
      [&] { return pending_count_ == 0 || answered_count_ >= kMinAnsweredCount; });
  co_return answered_count_ >= kMinAnsweredCount;
}

void ReadinessChecker::StartProbe() {
  pending_count_ = kProbeLookupCount;
  answered_count_ = 0;
  for (uint64_t user_id = 0; user_id < kProbeLookupCount; ++user_id) {
    lookups_.StartLookup({.mode = LookupRequest::Mode::kMinSnapshot,
                          .count = 1,
                          .ignores_read_setting = true,
                          .user_ids = {user_id}},
                         [this](const Result<LookupReply>& reply) {
                           answered_count_ += reply.IsOk();
                           --pending_count_;
                           probe_expiry_time_ = runtime_.GetMonotonicTime() + kProbeLifetime;
                           probe_ended_.NotifyAll();
                         });
  }
}

}  // namespace snapknn::node

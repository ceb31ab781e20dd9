// The former interface of Term, ClusterState and PhaseTracker. It is deleted once no class takes it.
#pragma once

#include "coordinator/phase.h"
#include "coordinator/term.h"
#include "engine/size_estimates.h"
#include "storage/segment_client.h"

namespace snapknn::coordinator {

struct CoordinatorContext {
  Duration GetTime() const { return term.GetTime(); }
  bool IsStopped() const { return term.IsStopped(); }
  const rpc::Topology& GetTopology() const { return *state.topology; }
  double EstimateLiveBytes() const { return engine::EstimateCheckpointBytes(config, state.head); }
  Task<> CommitTransaction(std::function<void(Transaction&)> build) {
    return term.CommitTransaction(std::move(build));
  }
  void SetPhase(std::string_view name, std::string reason = {}) {
    uint8_t index = 0;
    while (GetPhaseName(static_cast<Phase>(index)) != name)
      SNAPKNN_CHECK(static_cast<Phase>(++index) <= Phase::kPublish);
    phases.SetPhase(static_cast<Phase>(index), std::move(reason));
  }

  Term& term;
  ClusterState& state;
  PhaseTracker& phases;
  rpc::Rpc& rpc;
  storage::SegmentClient& segment_client;
  Runtime& runtime = term.GetRuntime();
  ClusterConfig config = term.GetConfig();
  const Tuning& tuning = term.GetTuning();
  Signal& changed = term.GetChangeSignal();
  struct {
    std::stop_token token;
    std::stop_token get_token() const { return token; }
  } stop{term.GetStopToken()};
  std::string phase = {};
  std::string waiting_for = {};
};

// Passes a constructor whichever of `parts` it declares, while the classes move off CoordinatorContext.
template <typename... Types>
struct AnyPart {
  template <typename T>
    requires(std::is_same_v<std::remove_const_t<T>, Types> || ...)
  operator T&() const {
    return std::get<std::remove_const_t<T>&>(parts);
  }
  std::tuple<Types&...> parts;
};

template <typename Part, typename Parts, typename... Arguments>
Part CreatePart(Parts parts, Arguments... arguments) {
  static_assert(sizeof...(Arguments) < 14, "the constructor takes a type that Coordinator::GetParts lacks");
  if constexpr (std::is_constructible_v<Part, CoordinatorContext&>) {
    return Part(std::get<0>(parts.parts));
  } else if constexpr (sizeof...(Arguments) > 0 && std::is_constructible_v<Part, Parts, Arguments...>) {
    return Part(parts, arguments...);
  } else if constexpr (sizeof...(Arguments) < 14) {
    return CreatePart<Part>(parts, parts, arguments...);
  }
}

}  // namespace snapknn::coordinator

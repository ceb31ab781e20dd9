#include "segments/segment_client.h"

#include <algorithm>

#include "base/probe.h"
#include "rpc/backpressure.h"
#include "segments/copy_ring.h"
#include "segments/copy_rule.h"

namespace snapknn::segments {
namespace {

// A write shares this state with the copies' coroutines, which may outlive the write.
struct WriteProgress {
  Signal changed;
  std::vector<rpc::NodeId> running;
  std::vector<rpc::NodeId> synced;
  std::string last_failure = "too few nodes are live";
};

bool SharesDomain(const rpc::Topology& topology, std::span<const rpc::NodeId> nodes, rpc::NodeId candidate) {
  return std::ranges::any_of(nodes, [&](rpc::NodeId node) {
    return topology.GetDomainIndex(node) == topology.GetDomainIndex(candidate);
  });
}

// Removes and returns the first candidate in a failure domain without a copy. A reserved node is not chosen
// for that, nor a draining one, whose drain would never end. The next choice is a domain that the commit
// still needs, and the last choice is the first candidate.
rpc::NodeId TakeCandidate(const rpc::Topology& topology, const WriteProgress& progress,
                          std::span<const rpc::NodeId> reserved_nodes, std::vector<rpc::NodeId>& candidates) {
  const CopyRule rule(topology);
  const auto adds_domain = [&](rpc::NodeId node) { return !SharesDomain(topology, progress.synced, node); };
  auto chosen = std::ranges::find_if(candidates, [&](rpc::NodeId node) {
    return !topology.GetMember(node).is_draining() && !std::ranges::binary_search(reserved_nodes, node) &&
           adds_domain(node) && !SharesDomain(topology, progress.running, node);
  });
  if (chosen == candidates.end() && rule.CountDomains(progress.synced) < rule.GetCommitDomainCount())
    chosen = std::ranges::find_if(candidates, adds_domain);
  if (chosen == candidates.end()) chosen = candidates.begin();
  const rpc::NodeId node = *chosen;
  candidates.erase(chosen);
  return node;
}

// A node with a hung disk may stay live, and each read from it lasts until its timeout. Such reads may take a
// fifth of the time.
Duration GetAvoidanceEndTime(Duration read_start_time, Duration now, Duration failure_timeout) {
  return now + std::max(failure_timeout, 4 * std::min(now - read_start_time, 3 * failure_timeout));
}

}  // namespace

SegmentClient::SegmentClient(Runtime& runtime, rpc::Rpc& rpc, SegmentStore& store, Duration failure_timeout)
    : runtime_(runtime), rpc_(rpc), store_(store), failure_timeout_(failure_timeout) {
  rpc.Serve<pb::SegmentLocation>(rpc::Method::kCopySegment,
                                 [this](pb::SegmentLocation location) -> Task<pb::Empty> {
                                   co_await CopySegment(std::move(location));
                                   co_return pb::Empty();
                                 });
}

Task<> SegmentClient::CopySegment(pb::SegmentLocation location) {
  if (NeedsMultipartTransfer(location.segment())) {
    PartHeader header{.segment_id = SegmentId::FromMessage(location.segment().id()),
                      .file_bytes = location.segment().size()};
    const auto write_part = [&](Part part) {
      if (part.offset == 0) header.transfer_id = runtime_.GetRandom();
      header.offset = part.offset;
      return store_.WritePart(header, part.bytes, Priority::kBackground);
    };
    co_await ReadParts(location, write_part, {}, Priority::kBackground);
  } else {
    std::string bytes = co_await ReadSegment(location, std::nullopt, {}, Priority::kBackground);
    co_await store_.WriteSegment(ShareBytes(std::move(bytes)), Priority::kBackground);
  }
  copied_bytes_ += location.segment().size();
}

void SegmentClient::SetTopology(std::shared_ptr<const rpc::Topology> topology, rpc::NodeId self) {
  if (topology_ && topology->GetEpoch() < topology_->GetEpoch()) return;
  topology_ = std::move(topology);
  self_ = self;
  ring_ = BuildCopyRing(*topology_, self);
  topology_changed_.NotifyAll();
}

Task<pb::StoredSegment> SegmentClient::RewriteSegment(pb::StoredSegment stored, uint64_t min_epoch) {
  const auto has_epoch = [&] { return topology_->GetEpoch() >= min_epoch; };
  if (!co_await topology_changed_.WaitUntil(has_epoch, failure_timeout_)) {
    throw Error(ErrorCode::kBusy, "this node has the placement of epoch {}, but the cluster is in epoch {}",
                topology_->GetEpoch(), min_epoch);
  }
  pb::SegmentLocation location;
  *location.mutable_segment() = stored.segment();
  for (const pb::Holder& holder : stored.holders()) location.add_nodes(holder.node());
  std::vector<Section> sections(1);
  std::string& contents = sections[0].contents;
  contents.reserve(stored.segment().size());
  const auto append_part = [&](Part part) -> Task<> {
    if (part.offset == 0) contents.clear();
    contents += part.contents;
    co_return;
  };
  if (const std::optional<Error> error = co_await CatchError(ReadParts(std::move(location), append_part)))
    throw Error(ErrorCode::kBusy, "the nodes that synced the data have left: {}", error->what());
  co_return co_await WriteSegment(stored.segment().id().gc_generation(), std::move(sections));
}

uint32_t SegmentClient::CountRemoteCopies(const pb::StoredSegment& stored) const {
  return stored.holders_size() - std::ranges::count(stored.holders(), self_, &pb::Holder::node);
}

std::vector<rpc::NodeId> SegmentClient::ListCandidates(std::optional<rpc::NodeId> reader) {
  // Each reader has one third holder, which bounds the node triples whose loss would lose data.
  std::vector<rpc::NodeId> nodes =
      OrderCopyCandidates(ring_, full_nodes_, reader ? *reader : runtime_.GetRandom());
  if (const auto found = std::ranges::find(nodes, reader);
      found != nodes.end() && found != nodes.begin() && !std::ranges::binary_search(full_nodes_, *found))
    std::rotate(nodes.begin() + 1, found, found + 1);
  std::erase_if(avoid_until_, [&](const auto& entry) { return entry.second < runtime_.GetMonotonicTime(); });
  std::ranges::stable_partition(nodes, [&](rpc::NodeId node) {
    const pb::Member& member = topology_->GetMember(node);
    return !avoid_until_.contains(node) && !member.is_draining() && !member.is_evacuating();
  });
  return nodes;
}

Task<> SegmentClient::WriteCopy(net::Destination destination, std::weak_ptr<const std::string> bytes,
                                std::stop_token stop, Priority priority) {
  const auto lock_bytes = [&] {
    if (bytes.expired())
      throw Error(ErrorCode::kUnreachable, "the write has ended before {}", destination.address);
    return bytes.lock();
  };
  if (destination == rpc_.GetSelf()) co_return co_await store_.WriteSegment(lock_bytes(), priority);
  const uint64_t file_bytes = lock_bytes()->size();
  const auto send_request = [&](SharedBytes request) {
    return rpc::CallUntilAdmitted(runtime_, rpc_, destination, GetWriteMethod(priority), std::move(request),
                                  {rpc_.GetTransferTimeout(file_bytes), stop});
  };
  const uint64_t max_message_bytes = store_.GetMaxMessageBytesForPeer(topology_->GetMinUnequalMemoryLimit());
  if (file_bytes <= max_message_bytes) {
    co_await send_request(lock_bytes());
    co_return;
  }
  PartHeader header{.transfer_id = runtime_.GetRandom(),
                    .segment_id = ParseSegmentHeader(*lock_bytes()).id,
                    .file_bytes = file_bytes};
  const uint64_t part_bytes = std::min(store_.GetPartBytes(), max_message_bytes / 2);
  for (; header.offset < file_bytes; header.offset += part_bytes) {
    std::string request;
    AppendValue(request, header);
    request.append(*lock_bytes(), header.offset, part_bytes);
    co_await send_request(ShareBytes(std::move(request)));
  }
}

Task<pb::StoredSegment> SegmentClient::WriteSegment(uint64_t gc_generation, std::vector<Section> sections,
                                                    std::stop_token stop, Priority priority,
                                                    std::optional<rpc::NodeId> reader) {
  if (!topology_) throw Error(ErrorCode::kBusy, "this node has not joined the cluster yet");
  const SegmentId id{gc_generation, runtime_.GetRandom()};
  SharedBytes bytes;
  co_await RunJob(runtime_, Pool::kStorage,
                  [&] { bytes = ShareBytes(MoveIntoSegment(id, std::exchange(sections, {}))); });

  const std::shared_ptr<const rpc::Topology> topology = topology_;
  std::vector<rpc::NodeId> candidates = ListCandidates(reader);
  const CopyRule rule(*topology);
  const size_t copy_count = rule.GetCopyCount();
  const auto progress = std::make_shared<WriteProgress>(WriteProgress{Signal(runtime_)});
  const auto start_copy = [&] {
    const rpc::NodeId node = TakeCandidate(*topology, *progress, reserved_nodes_, candidates);
    progress->running.push_back(node);
    SpawnTask(runtime_,
              [this, progress, node, destination = topology->GetDestination(node),
               bytes = std::weak_ptr(bytes), stop, priority]() -> Task<> {
                const std::optional<Error> error =
                    co_await CatchError(WriteCopy(destination, bytes, stop, priority));
                std::erase(progress->running, node);
                if (!error) {
                  progress->synced.push_back(node);
                } else if (!stop.stop_requested()) {
                  progress->last_failure = error->what();
                  avoid_until_[node] = runtime_.GetMonotonicTime() + failure_timeout_;
                }
                progress->changed.NotifyAll();
              });
  };

  const Duration hedge_delay = failure_timeout_ / 4 + 100ns * bytes->size();
  const Duration deadline = runtime_.GetMonotonicTime() + 2 * rpc_.GetTransferTimeout(bytes->size());
  while (!rule.CanCommit(progress->synced) && !stop.stop_requested() &&
         runtime_.GetMonotonicTime() < deadline) {
    // With enough copies, only another failure domain is missing.
    const bool has_all_copies = progress->synced.size() >= copy_count;
    if (has_all_copies) {
      std::erase_if(candidates,
                    [&](rpc::NodeId node) { return SharesDomain(*topology, progress->synced, node); });
    }
    const size_t missing_count = has_all_copies ? 1 : copy_count - progress->synced.size();
    if (progress->running.size() + candidates.size() < missing_count) break;
    while (progress->running.size() < missing_count && !candidates.empty()) start_copy();
    const size_t running_count = progress->running.size();
    if (!co_await progress->changed.WaitUntil([&] { return progress->running.size() != running_count; },
                                              hedge_delay) &&
        !candidates.empty()) {
      CountProbe("hedged_segment_write");
      for (const rpc::NodeId node : progress->running)
        avoid_until_[node] = runtime_.GetMonotonicTime() + failure_timeout_;
      start_copy();
    }
  }

  pb::StoredSegment stored;
  *stored.mutable_segment()->mutable_id() = id.ToMessage();
  stored.mutable_segment()->set_size(bytes->size());
  for (const rpc::NodeId node : progress->synced) {
    pb::Holder* holder = stored.add_holders();
    holder->set_node(node);
    holder->set_incarnation(topology->GetMember(node).incarnation());
  }
  if (rule.CanCommit(progress->synced)) co_return stored;
  DiscardSegment(stored);
  if (progress->synced.size() >= copy_count) {
    throw Error(ErrorCode::kBusy, "{} of the {} required failure domains synced the data: {}",
                rule.CountDomains(progress->synced), rule.GetCommitDomainCount(), progress->last_failure);
  }
  throw Error(ErrorCode::kBusy, "{} of the {} required nodes synced the data: {}", progress->synced.size(),
              copy_count, progress->last_failure);
}

void SegmentClient::DiscardSegment(const pb::StoredSegment& stored) {
  pb::RemoveSegmentsRequest request;
  *request.add_ids() = stored.segment().id();
  for (const pb::Holder& holder : stored.holders()) {
    SpawnTask(runtime_, [this, request, destination = topology_->GetDestination(holder.node())]() -> Task<> {
      co_await CatchError(
          rpc_.Call<pb::Empty>(destination, rpc::Method::kRemoveSegments, request, {failure_timeout_}));
    });
  }
}

std::vector<rpc::NodeId> SegmentClient::ListSources(const pb::SegmentLocation& location) {
  std::vector<rpc::NodeId> nodes;
  std::ranges::copy_if(location.nodes(), std::back_inserter(nodes),
                       [&](rpc::NodeId node) { return topology_ && topology_->IsLive(node); });
  if (!nodes.empty()) std::ranges::rotate(nodes, nodes.begin() + runtime_.GetRandom() % nodes.size());
  std::ranges::stable_partition(nodes, [&](rpc::NodeId node) { return node == self_; });
  std::ranges::stable_partition(nodes, [&](rpc::NodeId node) {
    return !avoid_until_.contains(node) || avoid_until_[node] < runtime_.GetMonotonicTime();
  });
  return nodes;
}

Task<std::string> SegmentClient::ReadCopy(net::Destination source, const pb::ReadSegmentRequest& request,
                                          rpc::CallOptions options, Priority priority) {
  return rpc_.CallBytes(std::move(source), GetReadMethod(priority), ShareBytes(request.SerializeAsString()),
                        std::move(options));
}

Task<std::string> SegmentClient::ReadSegment(pb::SegmentLocation location, std::optional<uint64_t> section,
                                             std::stop_token stop, Priority priority) {
  const SegmentId id = SegmentId::FromMessage(location.segment().id());
  const std::shared_ptr<const rpc::Topology> topology = topology_;
  pb::ReadSegmentRequest request;
  *request.mutable_id() = location.segment().id();
  if (section) request.set_section(*section);
  const rpc::CallOptions options{rpc_.GetTransferTimeout(location.segment().size()), stop};
  Result<std::string> result = Error(ErrorCode::kStorage, "no live node holds {}", id.GetFileName());
  for (const rpc::NodeId node : ListSources(location)) {
    const Duration start_time = runtime_.GetMonotonicTime();
    result = co_await CatchError(ReadCopy(topology->GetDestination(node), request, options, priority));
    if (result.IsOk() || stop.stop_requested()) break;
    avoid_until_[node] = GetAvoidanceEndTime(start_time, runtime_.GetMonotonicTime(), failure_timeout_);
  }
  co_return std::move(result.GetValue());
}

Task<std::optional<Error>> SegmentClient::ReadPartsOfCopy(net::Destination source, const pb::Segment& segment,
                                                          const PartHandler& handle_part,
                                                          std::stop_token stop, Priority priority) {
  const uint64_t part_bytes = store_.GetPartBytes();
  const rpc::CallOptions options{rpc_.GetTransferTimeout(std::min(part_bytes, segment.size())), stop};
  SegmentVerifier verifier(SegmentId::FromMessage(segment.id()));
  pb::ReadSegmentRequest request;
  *request.mutable_id() = segment.id();
  for (uint64_t offset = 0; offset < segment.size(); offset += part_bytes) {
    request.mutable_range()->set_offset(offset);
    request.mutable_range()->set_size(std::min(part_bytes, segment.size() - offset));
    Result<std::string> bytes = co_await CatchError(ReadCopy(source, request, options, priority));
    if (!bytes.IsOk()) co_return bytes.GetError();
    Part part{offset, bytes.GetValue()};
    const std::optional<Error> corruption = co_await CatchError(RunJob(runtime_, Pool::kStorage, [&] {
      part.contents = verifier.AddPart(part.bytes);
      if (part.bytes.size() < part_bytes || offset + part_bytes == segment.size())
        verifier.RequireCompleteFile();
    }));
    if (corruption) {
      // Only the holder can report its copy to the coordinator.
      request.set_verifies_only(true);
      co_await CatchError(ReadCopy(source, request, options, priority));
      co_return corruption;
    }
    co_await handle_part(part);
  }
  co_return std::nullopt;
}

Task<> SegmentClient::ReadParts(pb::SegmentLocation location, PartHandler handle_part, std::stop_token stop,
                                Priority priority) {
  const std::shared_ptr<const rpc::Topology> topology = topology_;
  std::optional<Error> error = Error(ErrorCode::kStorage, "no live node holds {}",
                                     SegmentId::FromMessage(location.segment().id()).GetFileName());
  for (const rpc::NodeId node : ListSources(location)) {
    const Duration start_time = runtime_.GetMonotonicTime();
    error = co_await ReadPartsOfCopy(topology->GetDestination(node), location.segment(), handle_part, stop,
                                     priority);
    if (!error || stop.stop_requested()) break;
    avoid_until_[node] = GetAvoidanceEndTime(start_time, runtime_.GetMonotonicTime(), failure_timeout_);
  }
  if (error) throw Error(*error);
}

}  // namespace snapknn::segments

// Writes segments to several nodes and reads them from any copy.
#pragma once

#include "rpc/topology.h"
#include "segments/segment_store.h"

namespace snapknn::segments {

// Methods run on the event loop. Serves kCopySegment.
class SegmentClient {
 public:
  SegmentClient(Runtime& runtime, rpc::Rpc& rpc, SegmentStore& store, Duration failure_timeout);

  // Ignores a topology of an earlier epoch. `self` need not be live.
  void SetTopology(std::shared_ptr<const rpc::Topology> topology, rpc::NodeId self);

  // Copies go to these nodes, this one included, only if no other neighbor can take them. They are ascending.
  // Those in `reserved_nodes` are chosen for their failure domain only if the commit needs it.
  void SetFullNodes(std::vector<rpc::NodeId> nodes, std::vector<rpc::NodeId> reserved_nodes) {
    full_nodes_ = std::move(nodes);
    reserved_nodes_ = std::move(reserved_nodes);
  }
  // Returns the bytes of the copies that this node has received from repairs.
  uint64_t GetCopiedBytes() const { return copied_bytes_; }

  // Returns once the nodes that have synced the segment satisfy CopyRule::CanCommit. They are in distinct
  // failure domains where possible. Throws Error(kBusy) if too few sync it. A `reader` is about to read the
  // segment, so it gets a copy unless it is slow, full or leaving.
  Task<pb::StoredSegment> WriteSegment(uint64_t gc_generation, std::vector<Section> sections,
                                       std::stop_token stop = {}, Priority priority = Priority::kForeground,
                                       std::optional<rpc::NodeId> reader = {});

  // Writes the only section of the uncommitted `stored` as a new segment, by a placement of at least
  // `min_epoch`. Throws Error(kBusy) if that fails.
  Task<pb::StoredSegment> RewriteSegment(pb::StoredSegment stored, uint64_t min_epoch);

  uint32_t CountRemoteCopies(const pb::StoredSegment& stored) const;

  // Starts to delete a segment that is certain never to be committed.
  void DiscardSegment(const pb::StoredSegment& stored);

  // Tries each copy. Throws the last Error if none is readable.
  Task<std::string> ReadSegment(pb::SegmentLocation location, std::optional<uint64_t> section,
                                std::stop_token stop = {}, Priority priority = Priority::kForeground);

  bool NeedsMultipartTransfer(const pb::Segment& segment) const {
    return segment.size() > store_.GetMaxMessageBytes();
  }

  struct Part {
    uint64_t offset;            // In the file. A part with offset 0 invalidates all earlier ones.
    std::string_view bytes;     // Valid until the handler completes.
    std::string_view contents;  // The suffix of `bytes` that follows the header.
  };
  using PartHandler = std::function<Task<>(Part)>;
  // Passes a whole file to `handle_part` in order, and starts again with the next copy if one fails. The
  // parts are known to be intact only once this returns. Throws like ReadSegment, or the handler's Error.
  Task<> ReadParts(pb::SegmentLocation location, PartHandler handle_part, std::stop_token stop = {},
                   Priority priority = Priority::kForeground);

 private:
  std::vector<rpc::NodeId> ListCandidates(std::optional<rpc::NodeId> reader);
  // Returns the live holders, in the order in which a read tries them.
  std::vector<rpc::NodeId> ListSources(const pb::SegmentLocation& location);
  // A transfer in parts ends early once nothing else refers to `bytes`.
  Task<> WriteCopy(net::Destination destination, std::weak_ptr<const std::string> bytes, std::stop_token stop,
                   Priority priority);
  Task<std::string> ReadCopy(net::Destination source, const pb::ReadSegmentRequest& request,
                             rpc::CallOptions options, Priority priority);
  // Returns the failure of the copy, and throws that of `handle_part`.
  Task<std::optional<Error>> ReadPartsOfCopy(net::Destination source, const pb::Segment& segment,
                                             const PartHandler& handle_part, std::stop_token stop,
                                             Priority priority);
  Task<> CopySegment(pb::SegmentLocation location);

  Runtime& runtime_;
  rpc::Rpc& rpc_;
  SegmentStore& store_;
  Duration failure_timeout_;
  std::shared_ptr<const rpc::Topology> topology_;
  Signal topology_changed_{runtime_};
  rpc::NodeId self_ = rpc::kNoNode;
  // Nodes that were slow or failed are tried last until this time.
  std::map<rpc::NodeId, Duration> avoid_until_;
  std::vector<rpc::NodeId> ring_;
  std::vector<rpc::NodeId> full_nodes_;
  std::vector<rpc::NodeId> reserved_nodes_;
  uint64_t copied_bytes_ = 0;
};

}  // namespace snapknn::segments

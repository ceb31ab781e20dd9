#include "segments/segment_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "base/scheduling.h"
#include "rpc/backpressure.h"
#include "segments/inventory.h"
#include "segments/read_budget.h"

namespace snapknn::segments {
namespace {

uint64_t GetFileBytes(const SegmentHeader& header) {
  return header.extents.empty() ? 0 : header.extents.back().offset + header.extents.back().size;
}

// A usual delta segment fits into one message, with its header.
uint64_t ComputeMaxMessageBytes(const Tuning& tuning) { return tuning.delta_bytes / 4 * 5 + 4096; }

bool IsEarlier(const pb::Fence& first, const pb::Fence& second) {
  return std::pair(first.term(), first.request_number()) < std::pair(second.term(), second.request_number());
}

}  // namespace

SegmentStore::SegmentStore(Runtime& runtime, FileSystem& file_system, rpc::Rpc& rpc, const Tuning& tuning)
    : runtime_(runtime),
      file_system_(file_system),
      max_message_bytes_(ComputeMaxMessageBytes(tuning)),
      assembler_(runtime, file_system, scheduler_, rpc.GetTransferTimeout(GetPartBytes())),
      scrub_requested_(runtime),
      directory_released_(runtime) {
  const size_t budget_bytes = std::max(2 * max_message_bytes_, tuning.round_buffer_bytes / 2);
  for (const Priority priority : {Priority::kForeground, Priority::kBackground}) {
    const auto write_segment = [this, priority](std::string bytes) -> Task<std::string> {
      if (bytes.size() >= sizeof(PartHeader) && LoadValue<uint64_t>(bytes) == PartHeader::kMagic) {
        co_await WritePart(LoadValue<PartHeader>(bytes), std::string_view(bytes).substr(sizeof(PartHeader)),
                           priority);
      } else {
        co_await WriteSegment(ShareBytes(std::move(bytes)), priority);
      }
      co_return std::string();
    };
    rpc::ServeWithinBudget(rpc, GetWriteMethod(priority), budget_bytes, write_segment);
    // This exceeds what one node loads at a time, so that one slow reader delays no other.
    const auto reads = std::make_shared<ReadBudget>(
        runtime, std::max(tuning.load_buffer_bytes / 4 * 5, 8 * max_message_bytes_),
        [&rpc, priority] { return rpc.CountUnsentReplyBytes(GetReadMethod(priority)); });
    rpc.ServeBytes(GetReadMethod(priority), [this, priority, reads](std::string bytes) -> Task<std::string> {
      const auto request = ParseMessage<pb::ReadSegmentRequest>(bytes);
      co_return co_await reads->RunRead(GetMaxReadBytes(request), ReadSegment(request, priority));
    });
  }
  rpc.Serve<pb::RemoveSegmentsRequest>(rpc::Method::kRemoveSegments,
                                       [this](pb::RemoveSegmentsRequest request) -> Task<pb::Empty> {
                                         co_await RemoveSegments(std::move(request));
                                         co_return pb::Empty();
                                       });
  rpc.Serve<pb::InventoryRequest>(rpc::Method::kListSegments, [this](pb::InventoryRequest request) {
    ObserveFence(request.fence());
    return RunExclusively(GetInventory(std::move(request)));
  });
}

uint64_t SegmentStore::GetMaxMessageBytesForPeer(uint64_t memory_limit_bytes) const {
  if (memory_limit_bytes == 0) return max_message_bytes_;
  return std::min(max_message_bytes_, ComputeMaxMessageBytes(LimitTuningForPeer({}, memory_limit_bytes)));
}

template <typename T>
Task<T> SegmentStore::RunExclusively(Task<T> task) {
  co_await directory_released_.WaitUntil([&] { return !is_directory_in_use_; });
  is_directory_in_use_ = true;
  Result<T> result = co_await CatchError(std::move(task));
  is_directory_in_use_ = false;
  directory_released_.NotifyAll();
  co_return std::move(result.GetValue());
}

void SegmentStore::SetSize(SegmentId id, uint64_t size) {
  disk_bytes_ += size - std::exchange(sizes_[id], size);
  if (size == 0) sizes_.erase(id);
}

std::vector<SegmentId> SegmentStore::ListKnownIds() const {
  const auto ids = std::views::keys(sizes_);
  return {ids.begin(), ids.end()};
}

std::vector<SegmentId> SegmentStore::ReadDirectory() {
  std::vector<SegmentId> ids;
  // The order of the names is that of the IDs.
  for (const std::string& name : file_system_.ListFiles()) {
    CountIterationAndYield();
    if (const std::optional<SegmentId> id = SegmentId::FromFileName(name)) ids.push_back(*id);
  }
  return ids;
}

Task<std::vector<SegmentId>> SegmentStore::ListSegments() {
  std::vector<SegmentId> ids;
  co_await RunJob(runtime_, Pool::kStorage, [&] { ids = ReadDirectory(); });
  co_return ids;
}

Task<> SegmentStore::WriteSegment(SharedBytes bytes, Priority priority) {
  SegmentId id;
  co_await scheduler_.RunDiskJob(priority, bytes->size(), [&] {
    id = VerifySegment(*bytes).id;
    file_system_.WriteFile(id.GetFileName(), *bytes);
  });
  corrupt_ids_.erase(id);
  SetSize(id, bytes->size());
}

Task<> SegmentStore::WritePart(PartHeader header, std::string_view part, Priority priority) {
  if (!co_await assembler_.WritePart(header, part, priority)) co_return;
  corrupt_ids_.erase(header.segment_id);
  SetSize(header.segment_id, header.file_bytes);
}

SegmentHeader SegmentStore::ReadHeader(SegmentId id) {
  constexpr size_t kUsualHeaderBytes = 4096;
  std::string bytes = file_system_.ReadFile(id.GetFileName(), 0, kUsualHeaderBytes);
  if (const size_t size = GetSegmentHeaderBytes(bytes); size > bytes.size()) {
    bytes = file_system_.ReadFile(id.GetFileName(), 0, size);
  }
  SegmentHeader header = ParseSegmentHeader(bytes);
  if (header.id != id) throw Error(ErrorCode::kStorage, "the file holds segment {}", header.id.GetFileName());
  return header;
}

void SegmentStore::VerifyFile(SegmentId id) {
  constexpr uint64_t kReadBytes = 1 << 20;
  SegmentVerifier verifier(id);
  for (uint64_t offset = 0; !verifier.IsComplete(); offset += kReadBytes) {
    const std::string part = file_system_.ReadFile(id.GetFileName(), offset, kReadBytes);
    verifier.AddPart(part);
    if (part.size() < kReadBytes) verifier.RequireCompleteFile();
  }
}

std::string SegmentStore::ReadSelectedBytes(SegmentId id, const pb::ReadSegmentRequest& request) {
  if (request.has_range())
    return file_system_.ReadFile(id.GetFileName(), request.range().offset(), request.range().size());
  if (request.verifies_only()) {
    VerifyFile(id);
    return {};
  }
  const SegmentHeader header = ReadHeader(id);
  if (!request.has_section()) {
    std::string bytes = file_system_.ReadFile(id.GetFileName(), 0, GetFileBytes(header));
    VerifySegment(bytes);
    return bytes;
  }
  const auto extent = std::ranges::find(header.extents, request.section(), &SectionExtent::key);
  if (extent == header.extents.end()) return {};
  std::string contents = file_system_.ReadFile(id.GetFileName(), extent->offset, extent->size);
  VerifySection(*extent, contents);
  return contents;
}

uint64_t SegmentStore::GetMaxReadBytes(const pb::ReadSegmentRequest& request) const {
  if (request.has_range()) return request.range().size();
  const auto entry = sizes_.find(SegmentId::FromMessage(request.id()));
  return entry == sizes_.end() ? 0 : entry->second;
}

Task<std::string> SegmentStore::ReadSegment(pb::ReadSegmentRequest request, Priority priority) {
  const SegmentId id = SegmentId::FromMessage(request.id());
  std::string bytes;
  const std::optional<Error> error = co_await CatchError(scheduler_.RunDiskJob(
      priority, GetMaxReadBytes(request), [&] { bytes = ReadSelectedBytes(id, request); }));
  if (!error) {
    const bool is_file_verified = !request.has_section() && !request.has_range();
    if (is_file_verified && corrupt_ids_.erase(id) > 0) ++corrupt_segment_count_;
    co_return bytes;
  }
  // A reader's locations may predate the removal of this copy. A copy that the disk has lost is in sizes_.
  if (has_given_inventory_ && !sizes_.contains(id)) {
    CountProbe("removed_segment_read");
  } else {
    MarkCorrupt(id, *error);
  }
  throw Error(ErrorCode::kStorage, "cannot read {}: {}", id.GetFileName(), error->what());
}

Task<> SegmentStore::ScrubSegment(SegmentId id) {
  pb::ReadSegmentRequest request;
  *request.mutable_id() = id.ToMessage();
  request.set_verifies_only(true);
  co_await CatchError(ReadSegment(std::move(request), Priority::kBackground));
}

void SegmentStore::RequestScrub() {
  is_scrub_urgent_ = true;
  scrub_requested_.NotifyAll();
}

void SegmentStore::MarkCorrupt(SegmentId id, const Error& error) {
  if (!corrupt_ids_.insert(id).second) return;
  CountProbe("corrupt_segment");
  spdlog::warn("cannot read {}: {}", id.GetFileName(), error.what());
  ++corrupt_segment_count_;
  SpawnTask(runtime_, [this, id] { return RecheckSegment(id); });
  // A file that was merely removed says nothing about the disk.
  if (sizes_.contains(id)) RequestScrub();
}

// A read error may be transient, and this may be the only copy. For an absent file, the next inventory ends
// the attempts.
Task<> SegmentStore::RecheckSegment(SegmentId id) {
  for (Duration delay = 500ms; corrupt_ids_.contains(id); delay = std::min<Duration>(2 * delay, 30s)) {
    co_await SleepFor(runtime_, delay);
    if (corrupt_ids_.contains(id)) co_await ScrubSegment(id);
  }
}

void SegmentStore::ObserveFence(const pb::Fence& fence) {
  if (IsEarlier(fence_, fence)) fence_ = fence;
}

Task<> SegmentStore::RemoveSegments(pb::RemoveSegmentsRequest request) {
  std::vector<SegmentId> ids;
  std::ranges::transform(request.ids(), std::back_inserter(ids), SegmentId::FromMessage);
  const auto remove_files = [&]() -> Task<pb::Empty> {
    if (request.has_fence() && IsEarlier(request.fence(), fence_)) {
      CountProbe("late_removal_refused");
      throw Error(
          ErrorCode::kTryAgain, "the removal is request {} of term {}, but request {} of term {} came first",
          request.fence().request_number(), request.fence().term(), fence_.request_number(), fence_.term());
    }
    for (const SegmentId id : ids) SetSize(id, 0);
    co_await RunJob(runtime_, Pool::kStorage, [&] {
      // A file that cannot be removed must not keep the others.
      std::optional<Error> last_error;
      for (const SegmentId id : ids) {
        try {
          file_system_.RemoveFile(id.GetFileName());
        } catch (const Error& error) {
          last_error = error;
        }
      }
      if (last_error) throw Error(*last_error);
    });
    for (const SegmentId id : ids) corrupt_ids_.erase(id);
    co_return pb::Empty();
  };
  co_await RunExclusively(remove_files());
}

// Reads the header of each file that is new to this process, which also finds most corruption at startup.
Task<> SegmentStore::RegisterFiles(std::span<const SegmentId> ids) {
  // The other storage threads stay free for the writes of the log.
  constexpr size_t kConcurrency = 2;
  constexpr size_t kIdsPerJob = 32;
  const auto register_files = [&](size_t job) -> Task<> {
    const std::span<const SegmentId> remaining_ids = ids.subspan(job * kIdsPerJob);
    std::vector<Result<uint64_t>> sizes;
    co_await RunJob(runtime_, Pool::kStorage, [&] {
      for (const SegmentId id : remaining_ids | std::views::take(kIdsPerJob)) {
        try {
          sizes.emplace_back(GetFileBytes(ReadHeader(id)));
        } catch (const Error& error) {
          sizes.emplace_back(error);
        }
      }
    });
    for (size_t index = 0; index < sizes.size(); ++index) {
      if (sizes[index].IsOk()) {
        SetSize(remaining_ids[index], sizes[index].GetValue());
      } else {
        MarkCorrupt(remaining_ids[index], sizes[index].GetError());
      }
    }
  };
  co_await RunConcurrently(runtime_, (ids.size() + kIdsPerJob - 1) / kIdsPerJob, register_files,
                           kConcurrency);
}

Task<pb::Inventory> SegmentStore::GetInventory(pb::InventoryRequest request) {
  // A write may complete after the removal of its file, or after the listing.
  const std::vector<SegmentId> known_ids = ListKnownIds();
  const std::set<SegmentId> unreadable_ids = corrupt_ids_;
  std::vector<SegmentId> listed_ids;
  std::vector<SegmentId> new_ids;
  std::vector<SegmentId> unlisted_ids;
  co_await RunJob(runtime_, Pool::kStorage, [&] {
    listed_ids = ReadDirectory();
    std::ranges::set_difference(listed_ids, known_ids, std::back_inserter(new_ids));
    std::ranges::set_difference(known_ids, listed_ids, std::back_inserter(unlisted_ids));
  });
  for (const SegmentId id : unreadable_ids) {
    if (!std::ranges::binary_search(listed_ids, id)) corrupt_ids_.erase(id);
  }
  co_await RegisterFiles(new_ids);
  if (!std::exchange(has_given_inventory_, true)) RequestScrub();
  for (const SegmentId id : unlisted_ids) SetSize(id, 0);

  std::vector<SegmentId> intact_ids;
  std::vector<SegmentId> corrupt_ids;
  std::ranges::set_difference(listed_ids, corrupt_ids_, std::back_inserter(intact_ids));
  std::ranges::set_intersection(listed_ids, corrupt_ids_, std::back_inserter(corrupt_ids));
  co_return CreateInventory(request, intact_ids, corrupt_ids);
}

Task<> SegmentStore::RunScrubber(Tuning tuning) {
  constexpr int kCollectionsPerPass = 60;
  constexpr int kUrgentSpeedup = 32;
  while (true) {
    const bool is_urgent = co_await scrub_requested_.WaitUntil(
        [&] { return is_scrub_urgent_; }, tuning.collection_interval * kCollectionsPerPass);
    is_scrub_urgent_ = false;
    const uint64_t bytes_per_second = tuning.scrub_bytes_per_second * (is_urgent ? kUrgentSpeedup : 1);
    for (const SegmentId id : ListKnownIds()) {
      const auto entry = sizes_.find(id);
      if (entry == sizes_.end()) continue;
      const uint64_t size = entry->second;
      co_await ScrubSegment(id);
      co_await SleepFor(runtime_, Duration(1s) * size / bytes_per_second);
    }
  }
}

}  // namespace snapknn::segments

#include "engine/engine.h"

#include <ranges>

#include "base/probe.h"
#include "engine/steps/partition_steps.h"
#include "engine/steps/scatter_step.h"
#include "engine/steps/stored_deltas.h"
#include "rpc/backpressure.h"

namespace snapknn::engine {

Engine::Engine(Dependencies dependencies, std::string node_name, const ClusterConfig& config,
               const Tuning& tuning)
    : dependencies_(std::move(dependencies)),
      node_name_(std::move(node_name)),
      config_(config),
      tuning_(tuning),
      buffers_(dependencies_.row_cache, tuning.round_buffer_bytes),
      loads_(dependencies_.runtime, dependencies_.segments, dependencies_.fetch_manifest,
             dependencies_.row_cache, config, tuning),
      state_lock_(dependencies_.runtime),
      member_(std::make_unique<GroupMember>(config.space, dependencies_.row_cache, tuning.index)),
      images_({dependencies_.runtime, dependencies_.image_directory, dependencies_.row_cache, state_lock_,
               member_, publication_},
              config, tuning) {
  rpc::ServeWithinBudget(dependencies_.rpc, rpc::Method::kDeliverRows,
                         std::max(tuning.round_buffer_bytes, kMinDeliveryBudgetBytes),
                         std::bind_front(&Engine::ReceiveMessage, this));
}

// The sender waits for the reply, so the disk's speed limits the messages in memory.
Task<std::string> Engine::ReceiveMessage(std::string bytes) {
  const uint64_t epoch = epoch_;
  Inbox::CheckEpoch(bytes, epoch);
  std::optional<Message> message = Message::TryStoreOnHeap(bytes, buffers_);
  if (!message) {
    std::optional<Error> error = co_await CatchError(RunJob(dependencies_.runtime, Pool::kStorage, [&] {
      message = Message::StoreBytes(std::move(bytes), buffers_);
    }));
    if (epoch != epoch_) throw Error(ErrorCode::kTryAgain, "epoch {} has ended", epoch);
    if (error) {
      // The step that needs the message fails instead, since the sender would report a faulty link.
      receive_error_ = std::move(error);
      co_return std::string();
    }
  }
  received_messages_.push_back(*std::move(message));
  co_return std::string();
}

void Engine::ObservePublication(const pb::Publication& publication) {
  if (publication.revision().sequence() < publication_.revision().sequence()) return;
  const bool had_open_round = HasOpenRound();
  const bool has_new_generation = publication.gc_generation() > publication_.gc_generation();
  publication_ = publication;
  if (has_new_generation) SpawnTask(dependencies_.runtime, [this] { return DropAbandonedReaders(); });
  if (!had_open_round || HasOpenRound()) return;
  // The task joins the lock's queue inside this call.
  SpawnTask(dependencies_.runtime, [this]() -> Task<> {
    co_await state_lock_.RunExclusively(StateLock::Priority::kStep, [this] {
      state_lock_.AssertHeld();
      return CommitRound();
    });
  });
}

bool Engine::HasLostState() const {
  return member_->HasLostRows() || std::ranges::any_of(std::views::values(shards_), &Shard::HasLostRows);
}

pb::CopyReport Engine::ReportCopies() {
  constexpr size_t kFaultyLossCount = 3;
  constexpr Duration kLossWindow = 1h;
  pb::CopyReport report;
  report.set_epoch(reported_epoch_);
  if (configured_epoch_ == report.epoch()) {
    for (const uint32_t shard : loads_.ListLoadedShards()) report.add_loaded_shards(shard);
    if (topology_) *report.mutable_standbys() = ReportStandbys();
  }
  report.set_has_lost_state(HasLostState());
  for (const auto& [index, shard] : shards_) {
    if (shard.HasLostRows()) report.add_lost_shards(index);
  }
  const uint64_t loss_count = dependencies_.row_cache.GetLossCount();
  if (std::exchange(reported_loss_count_, loss_count) != loss_count) {
    const Duration now = loss_times_.emplace_back(dependencies_.runtime.GetMonotonicTime());
    if (loss_times_.size() > kFaultyLossCount) loss_times_.pop_front();
    if (loss_times_.size() == kFaultyLossCount && now - loss_times_.front() < kLossWindow)
      faulty_scratch_epoch_ = report.epoch();
  }
  report.set_is_scratch_file_faulty(faulty_scratch_epoch_ == report.epoch());
  return report;
}

Task<> Engine::RunStateJob(std::function<void(ParallelRunner&)> job) {
  ParallelRunner& runner = dependencies_.runtime.GetParallelRunner();
  std::optional<Error> error;
  if (!HasLostState())
    error = co_await CatchError(RunJob(dependencies_.runtime, Pool::kCompute, [&] { job(runner); }));
  if (HasLostState()) {
    throw Error(ErrorCode::kTryAgain, "{} has lost rows of its scratch file{}{}", node_name_,
                error ? ": " : "", error ? error->what() : "");
  }
  if (error) throw Error(*error);
}

void Engine::CheckStep(const pb::StepRequest& request) const {
  if (request.epoch() != epoch_) {
    CountProbe("stale_step");
    throw Error(ErrorCode::kTryAgain, "the step has epoch {}, but {} is in epoch {}", request.epoch(),
                node_name_, epoch_);
  }
  // A node that was left out of the next epoch learns of its rounds only from heartbeats.
  if (request.publication().round() != publication_.round()) {
    CountProbe("step_after_later_round");
    throw Error(ErrorCode::kTryAgain, "the step follows round {}, but round {} is committed",
                request.publication().round().number(), publication_.round().number());
  }
}

Task<pb::StepReply> Engine::RunStep(pb::StepRequest request) {
  ObservePublication(request.publication());
  if (request.has_configure() && request.epoch() > epoch_) {
    epoch_ = request.epoch();
    std::exchange(epoch_stop_, {}).request_stop();
  }
  if (request.has_store_checkpoints()) co_return co_await StoreCheckpoints(request);

  const std::stop_token stop = epoch_stop_.get_token();
  const std::unique_ptr<StepSpan> span =
      dependencies_.step_tracer != nullptr ? dependencies_.step_tracer->StartStep(request) : nullptr;
  pb::StepReply reply;
  const std::optional<Error> error =
      co_await CatchError(state_lock_.RunExclusively(StateLock::Priority::kStep, [&]() -> Task<> {
        state_lock_.AssertHeld();
        CheckStep(request);
        reply = co_await (request.has_configure() ? ApplyPlacement(request.configure(), stop)
                                                  : RunComputeStep(request, stop, span.get()));
      }));
  if (stop.stop_requested()) throw Error(ErrorCode::kTryAgain, "epoch {} has ended", request.epoch());
  if (error) throw Error(HasLostState() ? ErrorCode::kStorage : error->GetCode(), "{}", error->what());
  if (span) span->FinishStep(reply);
  co_return reply;
}

Task<std::vector<WriteBatchParts>> Engine::ReadWriteBatches(const pb::StepRequest::Scatter& request,
                                                            std::stop_token stop) {
  constexpr size_t kConcurrency = 8;
  std::vector<WriteBatchParts> batches(request.inputs_size());
  const auto read_batch = [&](size_t index) -> Task<> {
    const pb::SegmentLocation& location = request.inputs(static_cast<int>(index)).location();
    WriteBatchParts& parts = batches[index];
    if (!dependencies_.segments.NeedsMultipartTransfer(location.segment())) {
      parts.emplace_back(ShareBytes(co_await dependencies_.segments.ReadSegment(location, 0, stop)));
      co_return;
    }
    const auto store_part = [&](segments::SegmentClient::Part part) -> Task<> {
      co_await RunJob(dependencies_.runtime, Pool::kStorage, [&] {
        if (part.offset == 0) parts.clear();
        parts.push_back(buffers_.StoreBytes(std::string(part.contents)));
      });
    };
    co_await dependencies_.segments.ReadParts(location, store_part, stop);
  };
  co_await RunConcurrently(dependencies_.runtime, batches.size(), read_batch, kConcurrency);
  co_return batches;
}

std::vector<PendingSegment> Engine::DispatchStep(StepContext& context, const pb::StepRequest& request,
                                                 std::span<WriteBatchParts> write_batches) {
  switch (request.step_case()) {
    case pb::StepRequest::kTransferPartitions:
      SendPartitionPage(context, request.transfer_partitions().send());
      break;
    case pb::StepRequest::kDropStaleRows:
      context.reply.set_has_stale_rows(
          member_->DropStaleRows(request.drop_stale_rows().row_count(), context.runner));
      break;
    case pb::StepRequest::kSample:
      SampleShards(context, request.sample());
      break;
    case pb::StepRequest::kRelay:
      context.inbox.ForwardBatches(context.outbox);
      break;
    case pb::StepRequest::kScatter:
      ScatterWrites(context, request.scatter(), write_batches);
      break;
    case pb::StepRequest::kCommit:
      if (request.commit().checkpoint_shards().empty()) break;
      checkpoint_readers_.clear();
      checkpoint_round_ = request.publication().round().number();
      checkpoint_gc_generation_ = request.publication().gc_generation();
      for (const uint32_t shard : request.commit().checkpoint_shards())
        checkpoint_readers_.emplace_back(shards_.at(shard), checkpoint_round_);
      break;
    case pb::StepRequest::STEP_NOT_SET:
      throw Error(ErrorCode::kInvalid, "the release of {} does not know this step", node_name_);
    default:
      SNAPKNN_CHECK(round_ != nullptr);
      if (request.has_resolve())
        digest_sender_.RecordDigests(
            std::bind_front(&GroupMember::GetDigest, member_.get(), topology_->GetPlacement().plan().id()));
      if (request.has_finish()) digest_sender_.SendDigests(context);
      return round_->RunStep(context, request);
  }
  return {};
}

Task<pb::StepReply> Engine::RunComputeStep(const pb::StepRequest& request, std::stop_token stop,
                                           StepSpan* span) {
  Runtime& runtime = dependencies_.runtime;
  SNAPKNN_CHECK(committed_round_ == request.publication().round());
  if (request.has_round_size()) uncommitted_round_size_ = request.round_size();
  if (request.has_resolve()) {
    pb::RoundId id;
    id.set_number(committed_round_.number() + 1);
    id.set_epoch(request.epoch());
    round_ = std::make_unique<NodeRound>(id, published_round_, GetSharedTuning(), shards_, *member_);
  }
  if (request.has_prepare()) co_await InstallStandbyShards(stop);
  std::vector<WriteBatchParts> write_batches;
  const auto read_write_batches = [&]() -> Task<> {
    state_lock_.AssertHeld();
    write_batches = co_await ReadWriteBatches(request.scatter(), stop);
  };
  if (request.has_scatter()) co_await state_lock_.LendLock(read_write_batches());

  std::vector<Shard*> primaries;
  for (auto& [index, shard] : shards_) {
    if (shard.IsPrimary()) primaries.push_back(&shard);
  }
  pb::StepReply reply;
  Outbox outbox(*topology_, self_, topology_->GetLiveNodes().size() > tuning_.max_direct_node_count,
                buffers_);
  if (receive_error_) throw Error(*receive_error_);
  if (span != nullptr) {
    uint64_t received_bytes = 0;
    for (const Message& message : received_messages_) received_bytes += message.buffer.GetSize();
    span->StartComputation(received_bytes);
  }
  inbox_.AddMessages(std::exchange(received_messages_, {}));
  if (request.has_prepare()) {
    for (StoredDeltaReader reader(inbox_); reader.HasDeltas();) {
      co_await state_lock_.LendLock(
          reader.ReadPage(runtime, dependencies_.segments, buffers_.GetPageBytes(), stop));
      co_await RunStateJob([&](ParallelRunner& runner) {
        state_lock_.AssertHeld();
        reader.ApplyPage(shards_, runner);
      });
    }
  }
  std::vector<Message> local_messages;
  const auto compute_and_send = [&]() -> Task<> {
    state_lock_.AssertHeld();
    std::vector<PendingSegment> segments;
    co_await RunStateJob([&](ParallelRunner& runner) {
      state_lock_.AssertHeld();
      const auto cap_budget = [](uint32_t budget, uint32_t cap) {
        return budget == 0 || cap == 0 ? budget + cap : std::min(budget, cap);
      };
      const ListPolicy policy{config_.k, request.list_length(),
                              cap_budget(request.entry_budget(), tuning_.max_entry_budget),
                              cap_budget(request.delta_quota_bytes(), tuning_.max_delta_quota_bytes),
                              request.extra_entry_budget()};
      StepContext context{*topology_, region_maps_, config_.space, policy, primaries, runner,
                          stop,       inbox_,       outbox,        reply,  buffers_};
      segments = DispatchStep(context, request, write_batches);
      local_messages = outbox.TakeLocalMessages();
    });
    if (span != nullptr) span->FinishComputation();
    if (stop.stop_requested()) co_return;
    const SegmentWriter writer{runtime, dependencies_.segments, request.publication().gc_generation(), stop};
    const bool has_readers = std::ranges::any_of(segments, &PendingSegment::HasReader);
    Outbox locations(*topology_, self_, /*uses_relays=*/false);
    co_await state_lock_.LendLock(RunConcurrently(runtime, segments.empty() ? 1 : 2, [&](size_t index) {
      return index == 0 ? outbox.DeliverMessages(runtime, dependencies_.rpc, stop, reply)
                        : writer.StoreSegments(std::move(segments), reply, &locations);
    }));
    if (has_readers)
      co_await state_lock_.LendLock(locations.DeliverMessages(runtime, dependencies_.rpc, stop, reply));
  };
  // Sending a page uses only the shards, and installing the previous one only the inbox and the member.
  const auto install_page = [&](ParallelRunner& runner) {
    state_lock_.AssertHeld();
    member_->InstallPage(inbox_, request.transfer_partitions().install(), runner);
  };
  const bool has_install = request.transfer_partitions().has_install();
  const bool is_logged = request.has_match() || request.has_prepare();
  if (is_logged) images_.BeginRound(round_->GetId());
  Inbox logged_inbox = is_logged ? inbox_ : Inbox();
  pb::StepReply image_reply;
  co_await RunConcurrently(runtime, has_install || is_logged ? 2 : 1, [&](size_t index) {
    state_lock_.AssertHeld();
    if (index == 0) return compute_and_send();
    if (has_install && !request.transfer_partitions().install().is_standby())
      return RunStateJob(install_page);
    return UpdateImages(request, std::move(logged_inbox), image_reply);
  });
  reply.MergeFrom(image_reply);
  for (const pb::PageReport::Delivery& delivery : reply.page().deliveries())
    sent_partition_bytes_ +=
        delivery.row_count() * (sizeof(float) * config_.space.dimension + sizeof(uint64_t));
  inbox_.AddMessages(local_messages);
  if (stop.stop_requested()) co_return reply;

  if (request.has_prepare()) {
    has_prepared_snapshot_ = request.prepare().publishes();
    prepared_sent_bytes_ = dependencies_.transport.GetSentByteCount();
    reply.mutable_counters()->mutable_record()->set_network_bytes(prepared_sent_bytes_ -
                                                                  committed_sent_bytes_);
    ball_count_ = reply.counters().record().ball_copy_count();
  }
  co_return reply;
}

Task<> Engine::CommitRound() {
  // A node that is outside the placement may have observed further rounds while it waited for the lock.
  if (!round_ || HasOpenRound()) co_return;
  // The lists already contain the round, so lookups continue while the job applies the rest.
  std::unique_ptr<NodeRound> round = std::move(round_);
  committed_round_ = round->GetId();
  published_round_ = GetPublishedRound();
  committed_sent_bytes_ = prepared_sent_bytes_;
  uncommitted_round_size_.Clear();
  has_prepared_snapshot_ = false;
  loads_.FollowRound(committed_round_.number());
  ParallelRunner& runner = dependencies_.runtime.GetParallelRunner();
  co_await RunJob(dependencies_.runtime, Pool::kCompute,
                  [&] { std::exchange(round, nullptr)->CommitRound(runner); });
  images_.CommitRound(committed_round_);
  co_await ReclaimVersions();
}

Task<> Engine::AbortRound() {
  CountProbe(std::exchange(has_prepared_snapshot_, false) ? "prepared_snapshot_aborted" : "round_aborted");
  std::unique_ptr<NodeRound> round = std::move(round_);
  ParallelRunner& runner = dependencies_.runtime.GetParallelRunner();
  co_await RunJob(dependencies_.runtime, Pool::kCompute,
                  [&] { std::exchange(round, nullptr)->AbortRound(runner); });
}

Task<> Engine::ReclaimVersions() {
  if (round_) co_return;
  const uint64_t oldest_round = std::min(GetOldestReadableRound(), published_round_);
  ParallelRunner& runner = dependencies_.runtime.GetParallelRunner();
  co_await RunJob(dependencies_.runtime, Pool::kCompute, [&] {
    VisitShards(shards_, runner, [&](Shard& shard) { shard.ReclaimVersions(oldest_round); });
  });
}

// The coordinator closes a GC generation only once it awaits no checkpoint of it. Readers that remain,
// because their step was lost or has failed, would keep the old versions of their shards.
Task<> Engine::DropAbandonedReaders() {
  co_await state_lock_.RunExclusively(StateLock::Priority::kBackground, [this]() -> Task<> {
    state_lock_.AssertHeld();
    if (checkpoint_readers_.empty() || checkpoint_gc_generation_ + 1 >= publication_.gc_generation())
      co_return;
    CountProbe("checkpoint_readers_abandoned");
    checkpoint_readers_.clear();
    co_await ReclaimVersions();
  });
}

// This step runs beside the following rounds and epochs. It holds the state lock only while it encodes a few
// megabytes.
Task<pb::StepReply> Engine::StoreCheckpoints(const pb::StepRequest& request) {
  const size_t segment_bytes = GetCheckpointSegmentBytes(GetSharedTuning());
  const size_t batch_bytes = std::min<size_t>(16 * segment_bytes, 4 << 20);
  // A batch waits this long for the end of a round, and then delays the round instead of starving.
  constexpr Duration kMaxRoundWait = 500ms;
  Runtime& runtime = dependencies_.runtime;
  const SegmentWriter writer{runtime,
                             dependencies_.segments,
                             request.publication().gc_generation(),
                             {},
                             segments::Priority::kBackground};
  const uint64_t round = request.publication().round().number();
  requested_checkpoint_round_ = std::max(requested_checkpoint_round_, round);
  pb::StepReply reply;
  std::optional<Error> failure;
  for (bool is_finished = false; !is_finished;) {
    const Duration deadline = runtime.GetMonotonicTime() + kMaxRoundWait;
    while (HasOpenRound() && runtime.GetMonotonicTime() < deadline)
      co_await SleepFor(runtime, kMaxRoundWait / 50);
    std::vector<PendingSegment> segments;
    co_await state_lock_.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
      state_lock_.AssertHeld();
      if (checkpoint_round_ != round || checkpoint_readers_.empty())
        throw Error(ErrorCode::kTryAgain, "{} holds no checkpoints of round {}", node_name_, round);
      // The readers of an abandoned checkpoint must not keep old versions alive.
      if (failure) checkpoint_readers_.clear();
      co_await RunStateJob([&](ParallelRunner&) {
        state_lock_.AssertHeld();
        for (size_t byte_count = 0; byte_count < batch_bytes && !checkpoint_readers_.empty();) {
          PendingSegment segment = checkpoint_readers_.front().ReadSegment(segment_bytes);
          if (checkpoint_readers_.front().IsFinished()) checkpoint_readers_.pop_front();
          byte_count += segment.byte_count;
          if (segment.byte_count > 0) segments.push_back(std::move(segment));
        }
      });
      if (committed_round_.number() > round) CountProbe("checkpoint_beside_round");
      is_finished = checkpoint_readers_.empty();
      if (is_finished) co_await ReclaimVersions();
    });
    if (!failure) failure = co_await CatchError(writer.StoreSegments(std::move(segments), reply));
  }
  if (failure) throw Error(*failure);
  co_return reply;
}

}  // namespace snapknn::engine

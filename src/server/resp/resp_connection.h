// One client's connection: it runs pipelined commands so that they take effect and reply in order.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "net/connection.h"
#include "server/buffer_charge.h"
#include "server/connection_slot.h"
#include "server/resp/command_arguments.h"
#include "server/resp/resp_parser.h"
#include "server/resp/write_pipeline.h"

namespace snapknn::server {

class RespConnection : public net::Connection {
 public:
  enum class Port : uint8_t { kMain, kReadOnly };  // See read_only_listener.h.

  // The connection keeps itself alive until it closes.
  static void AcceptClient(FrontEnd& front_end, net::TcpSocket socket, Port port = Port::kMain);

  explicit RespConnection(FrontEnd& front_end, std::optional<Duration> backlog_arrival_time = {})
      : front_end_(front_end), arrival_(front_end.arrival_clock, backlog_arrival_time) {}

 private:
  struct Command {
    std::string_view name;
    Role role;
    void (RespConnection::*run)(Arguments);
  };

  // A command of kExclusive runs alone. Any other starts once the earlier reads have chosen their snapshots,
  // since a write affects only later snapshots. Service itself orders the commands of one kind, except those
  // of kLargeLookup.
  enum class Kind : uint8_t {
    kLatestLookup,
    kMinLookup,
    kExactLookup,
    kLargeLookup,
    kSearch,
    kChanges,
    kWrite,
    kExclusive
  };

  struct CommandSize {
    size_t GetTotalBytes() const { return request_bytes + reply_bytes + state_bytes; }

    size_t request_bytes = 0;  // Held before the command starts, too.
    size_t reply_bytes = 0;
    size_t state_bytes = 0;
  };

  struct PendingReply {
    size_t byte_count;  // What the request or its expected reply is charged.
    std::optional<std::string> bytes;
    // A completed reply has this instead of `bytes` if it is encoded only as the client reads it. Each call
    // writes a small part, and returns whether another follows.
    std::function<bool(RespWriter&)> write_part;
    size_t refusal_count =
        0;  // If positive, the entry stands for this many commands that RefuseCommand has skipped.
    bool is_choosing_snapshot = false;
    // Only lookups use these three.
    LookupFormat format;
    Duration receive_time;
    size_t user_count;
  };

  bool ConsumeInput(std::string_view& input) override;
  std::span<char> GetPayloadSpace() override {
    return charge_.IsWaiting() ? std::span<char>() : parser_.GetPayloadSpace();
  }
  size_t GetMaxReadBytes() const override;
  void HandleClose(std::string_view) override;
  void HandleEndOfTurn() override;
  bool HasPendingReplies() const override { return !replies_.empty() || deferred_ || charge_.IsWaiting(); }

  bool IsWaitingForClient();
  void StartStallTimer();
  // Lets the incomplete command continue, wait for buffer space or fail.
  void AdmitPartialCommand();
  void RefusePartialCommand(const Error& error);
  void UpdateCharge();
  void UpdateReadAhead();
  // Replies BUSY without further memory.
  void RefuseCommand();
  // Call this before the command in the parser is refused unread.
  void RecordUnreadCommand();
  // Call this when a parsed command is refused before it starts.
  void RecordUnstartedCommand();
  void FinishPipelinedWrite(const node::PipelinedWrite& write, bool needs_retry);
  // Frees the failures of the pipeline once the client is idle.
  void StartPipelineTimer();
  bool IsBufferFull();
  // Returns false if the next command must wait for its share of the event loop. A turn then follows.
  bool TryAcquireLoopTime();
  bool CanStart(Kind kind) const;
  // Calls `start` now, or once the earlier commands allow it. No further input is read until then.
  template <typename Function>
  void StartInOrder(Kind kind, Function&& start);
  // Appends a pending reply that is charged `byte_count`, and returns its number.
  uint64_t AddReply(size_t byte_count = 0);
  // Like AddReply, for a command of running_kind_ that is about to start.
  uint64_t AddCommandReply(CommandSize size);
  // Lets later commands start beside the command of reply `number`. Repeated calls have no effect.
  void RecordSnapshotChoice(uint64_t number);
  // Like StartInOrder, but also waits for buffer space, and passes the result of AddReply to `start`. Replies
  // BUSY instead if the node lacks the memory.
  template <typename Function>
  void StartWithReply(Kind kind, CommandSize size, Function start);
  enum class Admission : uint8_t { kAdmitted, kRefused, kMustWait };
  // Replies BUSY if the result is kRefused.
  Admission AdmitCommand(Kind kind, CommandSize size);
  void WaitForAdmission(CommandSize size, std::function<void(uint64_t)> start);
  // Charges a reply that has turned out larger than expected. Returns false if the node lacks the memory.
  bool ExtendReservation(PendingReply& reply, size_t byte_count);
  void CompleteReply(uint64_t number, absl::FunctionRef<void(RespWriter&)> write);
  void CompleteReplyInParts(uint64_t number, std::function<bool(RespWriter&)> write_part);
  // Moves the completed replies at the front of the queue to the output.
  void FlushReplies();
  void Reply(absl::FunctionRef<void(RespWriter&)> write) { CompleteReply(AddReply(), write); }
  void ReplyError(const std::string& text) {
    Reply([&](RespWriter& writer) { writer.WriteError(text); });
  }
  void ReplyError(const Error& error) {
    Reply([&](RespWriter& writer) { writer.WriteError(error); });
  }
  void ReplyOk() {
    Reply([](RespWriter& writer) { writer.WriteStatus("OK"); });
  }
  // Awaits `call` as a command of `kind` with a reply of about `byte_count`, and passes its result to
  // `write`.
  template <typename Call, typename Write>
  void RunCall(Kind kind, size_t byte_count, Call call, Write write);
  template <typename Call, typename Write>
  void RunExclusively(Call call, Write write) {
    RunCall(Kind::kExclusive, 0, call, write);
  }
  std::shared_ptr<RespConnection> GetSelf() {
    return std::static_pointer_cast<RespConnection>(shared_from_this());
  }

  // Call this for each command that changes the cluster.
  node::RequestOrigin CreateOrigin() {
    is_last_command_ = arrival_.IsPermanentlyStale();
    return front_end_.CreateOrigin(id_, arrival_.GetArrivalTime(), GetTcpSocket());
  }

  static std::span<const Command> GetCommands();
  // Returns null for an unknown name.
  static const Command* FindCommand(std::string_view name);
  // Throws Error(kInvalid).
  static void RequireArgumentCount(std::string_view command, Arguments arguments, size_t minimum,
                                   size_t maximum);
  void RunCommand(std::vector<std::string>& arguments);
  // Replies with an error if the result is Role::kNone.
  Role CheckPassword(std::string_view password);
  void SetRole(Role role);

  // In resp_commands.cc.
  void RunGet(Arguments arguments);
  void StartLookup(node::LookupRequest request, LookupFormat format);
  void CompleteLookup(uint64_t number, Result<node::LookupReply>& result);
  void RunSearch(Arguments arguments);
  void RunChanges(Arguments arguments);
  void RunOffset(Arguments arguments);
  void RunWrite(Arguments arguments);
  void RunSnapshot(Arguments arguments);
  void RunRecord(Arguments arguments);
  void RunHistory(Arguments arguments);
  void RunStatus(Arguments arguments);
  void RunNodes(Arguments arguments);
  void RunItem(Arguments arguments);
  void RunUser(Arguments arguments);
  void RunExport(Arguments arguments);
  void ExportOffsets(const pb::PinRequest& pin, uint64_t number);
  void RunLoad(Arguments arguments);
  void RunAdmin(Arguments arguments);
  void RunSwitchQuery(Arguments arguments);
  void RunAction(pb::AdminRequest request);

  // In cluster_commands.cc.
  // Returns whether the endpoints that the client is sent to must be read-only ones.
  bool NeedsReadOnlyEndpoints(bool are_of_other_cluster) const;
  // Writes the error of a lookup or a search.
  void WriteReadError(RespWriter& writer, const Error& error) const;
  void RunKeyGet(Arguments arguments);
  void RunMultiGet(Arguments arguments);
  void RunCluster(Arguments arguments);
  void RunCommandList(Arguments arguments);
  void RunReadOnly(Arguments arguments);

  // What stock clients need.
  void RunPing(Arguments arguments);
  void RunEcho(Arguments arguments);
  void RunQuit(Arguments arguments);
  void RunSelect(Arguments arguments);
  void RunInfo(Arguments arguments);
  void RunAuth(Arguments arguments);
  void RunHello(Arguments arguments);
  void RunClient(Arguments arguments);
  void RunMulti(Arguments arguments);

  FrontEnd& front_end_;
  ArrivalTracker arrival_;
  const uint64_t id_ = ++front_end_.last_connection_id;
  ConnectionSlot slot_{front_end_, ConnectionSlot::Protocol::kResp,
                       [this]() -> net::TcpSocket& { return GetTcpSocket(); },
                       [this] { Close("the node needs its memory"); }};
  BufferCharge charge_{front_end_};
  Runtime::TimerId stall_timer_ = 0;
  std::optional<Runtime::TimerId> deadlock_timer_;
  bool is_refusing_commands_ = false;  // Until the client reads.
  RespParser parser_;
  Role role_ = front_end_.credentials.GetAnonymousRole();
  Port port_ = Port::kMain;
  // Our own clients start with a plain INFO to check the cluster's ID, so no redirection takes their writes
  // elsewhere. The value is unset until the first command after the handshake.
  std::optional<bool> checks_cluster_id_;
  bool is_waiting_for_slice_ = false;
  bool is_resp3_ = false;
  bool is_in_transaction_ = false;
  bool has_more_input_ = false;  // After the command that was parsed last.
  bool has_pipeline_timer_ = false;
  WritePipeline write_pipeline_;
  std::shared_ptr<const node::PipelinedWrite> waiting_write_;  // It is parsed, but has not started.
  bool uses_inline_commands_ = false;                          // Whether the last known command was inline.
  bool is_last_command_ = false;  // The client must reconnect, since no later write could succeed.
  // A status comes from the coordinator, so it may name a snapshot that this node does not know yet.
  uint64_t status_snapshot_ = 0;
  Duration input_time_{};  // The input that is being parsed had been read by this time.
  // The receive times of the lookups that were answered since the last turn, each with their count.
  absl::InlinedVector<std::pair<Duration, uint64_t>, 2> answered_lookups_;

  // The callback of a lookup holds no reference count, so that it needs no allocation. Instead, a closed
  // connection owns itself until its lookups have completed.
  size_t running_lookup_count_ = 0;
  std::shared_ptr<RespConnection> closed_self_;

  std::deque<PendingReply> replies_;
  uint64_t first_reply_number_ = 0;
  size_t pending_byte_count_ = 0;
  size_t waiting_request_bytes_ = 0;  // Of a complete command that waits for buffer space.
  // The last reply that outgrew its reservation and got BUSY. A retry waits for that much buffer space.
  size_t refused_reply_bytes_ = 0;
  Kind running_kind_ = Kind::kExclusive;  // Of the command that started last.
  size_t choosing_read_count_ = 0;  // The replies with is_choosing_snapshot, which are all of running_kind_.
  std::optional<std::pair<Kind, std::function<void()>>> deferred_;
};

template <typename Function>
void RespConnection::StartInOrder(Kind kind, Function&& start) {
  if (!CanStart(kind)) {
    deferred_.emplace(kind, std::forward<Function>(start));
    return;
  }
  running_kind_ = kind;
  start();
}

template <typename Function>
void RespConnection::StartWithReply(Kind kind, CommandSize size, Function start) {
  StartInOrder(kind, [this, kind, size, start = std::move(start)]() mutable {
    const Admission admission = AdmitCommand(kind, size);
    if (admission == Admission::kAdmitted) return start(AddCommandReply(size));
    if (admission == Admission::kMustWait) WaitForAdmission(size, std::move(start));
  });
}

}  // namespace snapknn::server

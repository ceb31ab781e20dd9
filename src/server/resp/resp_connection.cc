#include "server/resp/resp_connection.h"

#include "net/socket_memory.h"

namespace snapknn::server {
namespace {

constexpr size_t kMaxPendingReplies = 8192;
// With this many users in a node's running lookups, pipelines wait for their replies. Peers answer that many
// in some milliseconds, so a longer queue would only add latency.
constexpr size_t kMaxRunningUserCount = 16'384;
constexpr size_t kReplyOverheadBytes = 256;  // Covers a PendingReply and the text of an error.
constexpr size_t kPipelineShareDivisor = 16;
constexpr size_t kMaxOutputBytes = 4 << 20;
constexpr size_t kReadAheadBytes = 64 << 20;
// If neither side has read for this long while both have output, each waits for the other.
constexpr Duration kDeadlockTimeout = 2s;
// The margins cover keywords and the token, so that Service names the exact limit.
constexpr size_t kArgumentCountMargin = 64;
constexpr size_t kByteCountMargin = 4096;
constexpr RespParser::Limits kAnonymousLimits{16, 16 << 10};

bool EndsTransaction(std::string_view name) { return IsKeyword(name, "EXEC") || IsKeyword(name, "DISCARD"); }

// Some clients follow MOVED only in the mode "cluster", and read the mode again every minute. So a node that
// has yet to learn its shard hash reports the mode of the default one.
const char* GetRedisMode(const node::Service& service) {
  return service.GetShardHash() == ShardHash::kSplitMix64 ? "standalone" : "cluster";
}

}  // namespace

void RespConnection::RequireArgumentCount(std::string_view command, Arguments arguments, size_t minimum,
                                          size_t maximum) {
  if (arguments.size() < minimum || arguments.size() > maximum) {
    throw Error(ErrorCode::kInvalid, "{} has {} arguments, but takes {} to {}", command, arguments.size(),
                minimum, maximum);
  }
}

void RespConnection::AcceptClient(FrontEnd& front_end, net::TcpSocket socket, Port port) {
  net::SetKeepAlive(socket, 60s);
  net::LimitUnsentBytes(socket);
  const auto connection =
      std::make_shared<RespConnection>(front_end, front_end.arrival_clock.GetBacklogArrivalTime(socket));
  connection->port_ = port;
  if (const std::optional<Error>& refusal = connection->slot_.GetRefusal()) {
    connection->ReplyError(*refusal);
    connection->CloseAfterReplies();
  }
  connection->StartStallTimer();
  connection->Start(std::move(socket), front_end.tls, net::Socket::Side::kServer);
}

void RespConnection::HandleClose(std::string_view) {
  front_end_.runtime.CancelTimer(stall_timer_);
  if (running_lookup_count_ > 0) closed_self_ = GetSelf();
  if (deadlock_timer_) front_end_.runtime.CancelTimer(*deadlock_timer_);
  slot_.RecordClose();
  charge_.FinishRequest();
}

size_t RespConnection::GetMaxReadBytes() const {
  return role_ == Role::kNone || charge_.IsMemoryShort() ? kGuaranteedBufferBytes : SIZE_MAX;
}

void RespConnection::HandleEndOfTurn() {
  if (IsInputDrained()) arrival_.RecordDrain(input_time_, parser_.IsInsideCommand());
  if (!answered_lookups_.empty()) {
    const Duration now = front_end_.runtime.GetMonotonicTime();
    for (const auto& [receive_time, count] : answered_lookups_)
      front_end_.lookup_latencies.AddLatency(now - receive_time, count);
    answered_lookups_.clear();
  }
  if (!replies_.empty() && replies_.front().write_part && !IsOutputBlocked()) FlushReplies();
  UpdateCharge();
  if (parser_.GetPartialByteCount() > 0 && !charge_.IsWaiting()) AdmitPartialCommand();
  slot_.SetReading(GetBacklogByteCount() == 0);
  // Refusals cannot free what waits for the client, such as unread replies.
  const size_t waiting_bytes =
      (IsOutputBlocked() ? GetBufferedByteCount() : 0) + parser_.GetBufferedByteCount();
  if (charge_.IsLimitExceeded() && waiting_bytes > kGuaranteedBufferBytes)
    return Close("the node's buffers are full");
  UpdateReadAhead();
}

void RespConnection::AdmitPartialCommand() {
  const size_t partial_bytes = parser_.GetPartialByteCount();
  const size_t missing_bytes = parser_.GetMissingByteCount();
  if (partial_bytes + missing_bytes > kSmallRequestBytes) slot_.LimitReceiveBuffer();
  if (const auto pressure = FindMemoryPressure(partial_bytes)) return RefusePartialCommand(*pressure);
  if (!charge_.NeedsAdmission(partial_bytes + missing_bytes, /*is_write=*/false)) {
    if (!charge_.HasRoom(GetMessageBytes(partial_bytes, parser_.GetBufferedByteCount() - partial_bytes)))
      RefusePartialCommand(charge_.CreateShortageError());
    return;
  }
  if (charge_.TryAdmitRequest(missing_bytes)) return;
  if (is_refusing_commands_) return RefusePartialCommand(charge_.CreateShortageError());
  charge_.WaitForAdmission(missing_bytes, net::PredictUnreadBytes(GetTcpSocket(), missing_bytes),
                           [this](std::optional<Error> refusal) {
                             if (refusal) RefusePartialCommand(*refusal);
                             ScheduleTurn();
                           });
}

void RespConnection::RecordUnreadCommand() {
  const std::vector<std::string>& arguments = parser_.GetArguments();
  if (arguments.empty() || !IsKeyword(arguments[0], "KNN.WRITE")) return;
  waiting_write_ = write_pipeline_.AddWrite(nullptr, input_time_, is_refusing_commands_);
  RecordUnstartedCommand();
}

void RespConnection::RecordUnstartedCommand() {
  if (const auto write = std::exchange(waiting_write_, nullptr))
    FinishPipelinedWrite(*write, /*needs_retry=*/true);
}

void RespConnection::FinishPipelinedWrite(const node::PipelinedWrite& write, bool needs_retry) {
  write_pipeline_.FinishWrite(write, needs_retry, front_end_.runtime.GetMonotonicTime());
  StartPipelineTimer();
}

void RespConnection::StartPipelineTimer() {
  if (IsClosed() || write_pipeline_.GetByteCount() == 0 || std::exchange(has_pipeline_timer_, true)) return;
  front_end_.runtime.StartTimer(kPipelineIdleTimeout, [connection = std::weak_ptr(GetSelf())] {
    const std::shared_ptr<RespConnection> self = connection.lock();
    if (!self || self->IsClosed()) return;
    self->has_pipeline_timer_ = false;
    if (!self->parser_.IsInsideCommand() && self->CountWaitingBytes() == 0)
      self->write_pipeline_.DropFailuresIfIdle(self->front_end_.runtime.GetMonotonicTime());
    self->UpdateCharge();
    self->StartPipelineTimer();
  });
}

void RespConnection::RefusePartialCommand(const Error& error) {
  RecordUnreadCommand();
  parser_.DiscardCommand();
  charge_.FinishRequest();
  is_refusing_commands_ ? RefuseCommand() : ReplyError(error);
  UpdateCharge();
}

// The slot covers the buffers of an unauthenticated connection, so that it takes none from other clients.
void RespConnection::UpdateCharge() {
  const size_t read_ahead_bytes = GetBacklogByteCount() - std::min(GetBacklogByteCount(), kSmallRequestBytes);
  slot_.SetReadAheadBytes(read_ahead_bytes);
  const size_t command_bytes =
      deferred_ ? parser_.GetCommandByteCount() : parser_.GetBufferedByteCount() + waiting_request_bytes_;
  charge_.SetByteCount(role_ == Role::kNone ? 0
                                            : GetBufferedByteCount() - read_ahead_bytes + command_bytes +
                                                  pending_byte_count_ + write_pipeline_.GetByteCount());
}

void RespConnection::UpdateReadAhead() {
  const bool needs_read_ahead = IsOutputBlocked() && role_ != Role::kNone && GetBacklogByteCount() > 0 &&
                                GetBacklogByteCount() < kReadAheadBytes;
  const bool reads_ahead = needs_read_ahead && slot_.CanReadAhead();
  SetReadAheadLimit(reads_ahead ? kReadAheadBytes : 0);
  if (reads_ahead || !needs_read_ahead || deadlock_timer_) return;
  const auto check_progress = [this, self = GetSelf(), earlier_count = GetTransferredByteCount()] {
    deadlock_timer_.reset();
    is_refusing_commands_ |= GetTransferredByteCount() == earlier_count &&
                             CountWaitingBytes() > GetBacklogByteCount() && !slot_.CanReadAhead();
    ScheduleTurn();
  };
  deadlock_timer_ = front_end_.runtime.StartTimer(kDeadlockTimeout, check_progress);
}

void RespConnection::RefuseCommand() {
  front_end_.counters.CountError("BUSY");
  if (!replies_.empty() && replies_.back().refusal_count > 0) {
    ++replies_.back().refusal_count;
    return;
  }
  const uint64_t number = AddReply();
  replies_.back().refusal_count = 1;
  CompleteReplyInParts(number, [&remaining_count = replies_.back().refusal_count](RespWriter& writer) {
    writer.WriteError(
        "BUSY the node's --memory-limit leaves no room to buffer this pipeline; read the earlier replies "
        "first");
    return --remaining_count > 0;
  });
}

bool RespConnection::IsWaitingForClient() {
  return GetOutput().GetByteCount() > 0 ||
         (!HasPendingReplies() && (!IsEstablished() || IsClosing() || parser_.IsInsideCommand()));
}

void RespConnection::StartStallTimer() {
  const auto check_progress = [this, self = GetSelf(), earlier_count = GetTransferredByteCount(),
                               was_waiting = IsWaitingForClient()] {
    // A reply that completed after a silent period may be buffered without having been offered to the socket.
    const bool is_stalled = was_waiting && IsWaitingForClient() && GetTransferredByteCount() == earlier_count;
    is_stalled || slot_.IsExcess() || role_ == Role::kNone ? Close("stalled") : StartStallTimer();
  };
  stall_timer_ = front_end_.runtime.StartTimer(
      slot_.IsExcess() ? kExcessConnectionTimeout : front_end_.stall_timeout, check_progress);
}

bool RespConnection::IsBufferFull() {
  // A long pipeline waits for its own replies well before it would make other connections get BUSY.
  size_t share_bytes = front_end_.max_buffered_bytes / kPipelineShareDivisor;
  // The second half of the limit must last for one command of every connection.
  if (front_end_.buffered_byte_count > front_end_.max_buffered_bytes / 2)
    share_bytes = std::clamp(share_bytes / (front_end_.connection_count + 1), kGuaranteedBufferBytes,
                             kSmallRequestBytes);
  if (charge_.IsLimitExceeded() || role_ == Role::kNone) share_bytes = kGuaranteedBufferBytes;
  return replies_.size() >= kMaxPendingReplies || pending_byte_count_ >= share_bytes ||
         GetOutput().GetByteCount() >= std::min(share_bytes, kMaxOutputBytes);
}

bool RespConnection::TryAcquireLoopTime() {
  if (is_waiting_for_slice_) return false;
  if (running_lookup_count_ > 0 && front_end_.running_user_count >= kMaxRunningUserCount) return false;
  if (parser_.GetPartialByteCount() > 0 || front_end_.scheduler.HasTime()) return true;
  is_waiting_for_slice_ = true;
  front_end_.scheduler.DeferWork([self = GetSelf()] {
    self->is_waiting_for_slice_ = false;
    self->RunTurn();
  });
  return false;
}

bool RespConnection::CanStart(Kind kind) const {
  if (kind == Kind::kExclusive || running_kind_ == Kind::kExclusive) return replies_.empty();
  return choosing_read_count_ == 0 || (kind == running_kind_ && kind != Kind::kLargeLookup);
}

bool RespConnection::ConsumeInput(std::string_view& input) {
  if (!input.empty()) {
    input_time_ = front_end_.runtime.GetMonotonicTime();
    arrival_.RecordInput(0);
  }
  const RespParser::Limits limits{kMaxLookupUsers + kArgumentCountMargin,
                                  front_end_.GetMaxRequestBytes() + kByteCountMargin};
  is_refusing_commands_ &= IsOutputBlocked();
  if (is_refusing_commands_ && std::exchange(deferred_, std::nullopt)) {
    RecordUnstartedCommand();
    RefuseCommand();
  }
  while (!IsClosing()) {
    if (deferred_) {
      if (!CanStart(deferred_->first)) return false;
      running_kind_ = deferred_->first;
      std::exchange(deferred_, std::nullopt)->second();
    }
    if (charge_.IsWaiting()) return false;
    if (parser_.GetPartialByteCount() == 0) charge_.FinishRequest();
    if (is_last_command_) CloseAfterReplies();
    if (input.empty() || IsClosing()) break;
    if ((!is_refusing_commands_ && IsBufferFull()) || !TryAcquireLoopTime()) return false;
    const size_t input_size = input.size();
    const RespParser::Status status =
        parser_.ParseCommand(input, role_ == Role::kNone ? kAnonymousLimits : limits);
    arrival_.RecordInput(input_size - input.size());
    switch (status) {
      case RespParser::Status::kIncomplete:
        break;
      case RespParser::Status::kCommand:
        has_more_input_ = !input.empty();
        RunCommand(parser_.GetArguments());
        parser_.DiscardCommand();
        arrival_.RecordRequestEnd(input_time_, [&] { return input.size() + CountWaitingBytes(); });
        break;
      case RespParser::Status::kTooLarge:
        ReplyError(role_ == Role::kNone
                       ? "NOAUTH Authentication required."
                       : fmt::format("INVALID {}{}", parser_.GetProblem(), front_end_.ExplainRequestLimit()));
        break;
      case RespParser::Status::kMalformed:
        ReplyError("ERR Protocol error: " + parser_.GetProblem());
        CloseAfterReplies();
        break;
    }
  }
  return true;
}

uint64_t RespConnection::AddReply(size_t byte_count) {
  byte_count += kReplyOverheadBytes;
  pending_byte_count_ += byte_count;
  charge_.AddByteCount(byte_count);
  replies_.emplace_back().byte_count = byte_count;
  return first_reply_number_ + replies_.size() - 1;
}

uint64_t RespConnection::AddCommandReply(CommandSize size) {
  const uint64_t number = AddReply(size.GetTotalBytes());
  replies_.back().is_choosing_snapshot = running_kind_ != Kind::kWrite;
  choosing_read_count_ += replies_.back().is_choosing_snapshot;
  return number;
}

void RespConnection::RecordSnapshotChoice(uint64_t number) {
  if (number < first_reply_number_) return;
  choosing_read_count_ -= std::exchange(replies_[number - first_reply_number_].is_choosing_snapshot, false);
  if (deferred_ && CanStart(deferred_->first)) ScheduleTurn();
}

RespConnection::Admission RespConnection::AdmitCommand(Kind kind, CommandSize size) {
  const size_t byte_count = size.GetTotalBytes();
  if (byte_count <= kGuaranteedBufferBytes) return Admission::kAdmitted;
  UpdateCharge();
  const size_t payload_bytes = std::max(size.request_bytes, size.reply_bytes);
  const size_t message_bytes = GetMessageBytes(payload_bytes, byte_count - payload_bytes);
  std::optional<Error> refusal = FindMemoryPressure(message_bytes);
  if (!refusal && charge_.NeedsAdmission(message_bytes, kind == Kind::kWrite))
    return charge_.TryAdmitRequest(byte_count) ? Admission::kAdmitted : Admission::kMustWait;
  if (!refusal && charge_.HasRoom(message_bytes, byte_count)) return Admission::kAdmitted;
  RecordUnstartedCommand();
  ReplyError(refusal.value_or(charge_.CreateShortageError()));
  return Admission::kRefused;
}

void RespConnection::WaitForAdmission(CommandSize size, std::function<void(uint64_t)> start) {
  waiting_request_bytes_ = size.request_bytes;
  UpdateCharge();
  charge_.WaitForAdmission(size.reply_bytes + size.state_bytes, /*kernel_bytes=*/0,
                           [this, size, start = std::move(start)](std::optional<Error> refusal) {
                             waiting_request_bytes_ = 0;
                             UpdateCharge();
                             if (refusal) RecordUnstartedCommand();
                             refusal ? ReplyError(*refusal) : start(AddCommandReply(size));
                             charge_.FinishRequest();
                             ScheduleTurn();
                           });
}

bool RespConnection::ExtendReservation(PendingReply& reply, size_t byte_count) {
  if (byte_count <= reply.byte_count) return true;
  const size_t added_bytes = byte_count - reply.byte_count;
  if (!charge_.HasRoom(byte_count, added_bytes)) {
    refused_reply_bytes_ = byte_count;
    return false;
  }
  reply.byte_count = byte_count;
  pending_byte_count_ += added_bytes;
  charge_.AddByteCount(added_bytes);
  return true;
}

void RespConnection::CompleteReply(uint64_t number, absl::FunctionRef<void(RespWriter&)> write) {
  if (IsClosed()) return;
  RecordSnapshotChoice(number);
  const size_t index = number - first_reply_number_;
  std::string& output = index == 0 ? GetOutput().GetTail() : replies_[index].bytes.emplace();
  const size_t offset = output.size();
  RespWriter writer(output, is_resp3_);
  write(writer);
  const size_t byte_count = output.size() - offset;
  if (byte_count > kGuaranteedBufferBytes && !ExtendReservation(replies_[index], byte_count)) {
    output.resize(offset);
    output.shrink_to_fit();
    writer.WriteError(charge_.CreateShortageError());
  }
  if (const std::string_view reply = std::string_view(output).substr(offset); reply.starts_with('-'))
    front_end_.counters.CountError(reply.substr(1, reply.find(' ') - 1));
  if (index > 0) return;
  replies_.front().bytes.emplace();
  FlushReplies();
}

void RespConnection::CompleteReplyInParts(uint64_t number, std::function<bool(RespWriter&)> write_part) {
  if (IsClosed()) return;
  RecordSnapshotChoice(number);
  replies_[number - first_reply_number_].write_part = std::move(write_part);
  FlushReplies();
}

void RespConnection::FlushReplies() {
  for (; !replies_.empty(); replies_.pop_front(), ++first_reply_number_) {
    PendingReply& reply = replies_.front();
    bool is_written = reply.bytes.has_value();
    if (reply.bytes && !reply.bytes->empty()) GetOutput().Append(*std::move(reply.bytes));
    while (!is_written && reply.write_part && GetOutput().GetByteCount() < kSmallRequestBytes) {
      RespWriter writer(GetOutput().GetTail(), is_resp3_);
      is_written = !reply.write_part(writer);
    }
    if (!is_written) break;
    pending_byte_count_ -= reply.byte_count;
  }
  ScheduleTurn();
}

std::span<const RespConnection::Command> RespConnection::GetCommands() {
  using Self = RespConnection;
  static constexpr auto kCommands = std::to_array<Command>({
      // The search is linear, so the most frequent commands come first.
      {"KNN.GET", Role::kRead, &Self::RunGet},
      {"GET", Role::kRead, &Self::RunKeyGet},
      {"MGET", Role::kRead, &Self::RunMultiGet},
      {"KNN.WRITE", Role::kWrite, &Self::RunWrite},
      {"KNN.SEARCH", Role::kRead, &Self::RunSearch},
      {"KNN.CHANGES", Role::kRead, &Self::RunChanges},
      {"KNN.OFFSET", Role::kRead, &Self::RunOffset},
      {"KNN.SNAPSHOT", Role::kWrite, &Self::RunSnapshot},
      {"KNN.INFO", Role::kRead, &Self::RunRecord},
      {"KNN.STATUS", Role::kRead, &Self::RunStatus},
      {"KNN.NODES", Role::kRead, &Self::RunNodes},
      {"KNN.ITEM", Role::kRead, &Self::RunItem},
      {"KNN.USER", Role::kRead, &Self::RunUser},
      {"KNN.EXPORT", Role::kAdmin, &Self::RunExport},
      {"KNN.ADMIN", Role::kAdmin, &Self::RunAdmin},
      {"PING", Role::kRead, &Self::RunPing},
      {"ECHO", Role::kRead, &Self::RunEcho},
      {"SELECT", Role::kRead, &Self::RunSelect},
      {"INFO", Role::kRead, &Self::RunInfo},
      {"CLIENT", Role::kRead, &Self::RunClient},
      {"MULTI", Role::kNone, &Self::RunMulti},
      {"QUIT", Role::kNone, &Self::RunQuit},
      {"AUTH", Role::kNone, &Self::RunAuth},
      {"HELLO", Role::kNone, &Self::RunHello},
      {"KNN.HISTORY", Role::kRead, &Self::RunHistory},
      {"CLUSTER", Role::kRead, &Self::RunCluster},
      {"COMMAND", Role::kRead, &Self::RunCommandList},
      {"READONLY", Role::kRead, &Self::RunReadOnly},
      {"KNN.SWITCH", Role::kNone, &Self::RunSwitchQuery},
      {"KNN.LOAD", Role::kWrite, &Self::RunLoad},
  });
  return kCommands;
}

const RespConnection::Command* RespConnection::FindCommand(std::string_view name) {
  const std::span<const Command> commands = GetCommands();
  const auto command =
      std::ranges::find_if(commands, [&](const Command& entry) { return IsKeyword(name, entry.name); });
  return command == commands.end() ? nullptr : &*command;
}

void RespConnection::RunCommand(std::vector<std::string>& arguments) {
  const std::string& name = arguments[0];
  if (role_ != Role::kNone) slot_.RecordAuthentication();
  if (is_refusing_commands_) {
    is_in_transaction_ = IsKeyword(name, "MULTI") || (is_in_transaction_ && !EndsTransaction(name));
    RecordUnreadCommand();
    return RefuseCommand();
  }
  if (is_in_transaction_ && !IsKeyword(name, "QUIT")) {
    is_in_transaction_ = !EndsTransaction(name);
    if (IsKeyword(name, "DISCARD")) return ReplyOk();
    return ReplyError(is_in_transaction_ ? "ERR the command did not run, because MULTI is not supported"
                                         : "EXECABORT nothing ran, because MULTI is not supported");
  }
  const Command* const command = FindCommand(name);
  if (command == nullptr) {
    ReplyError(fmt::format("ERR unknown command '{}'", TruncateText(name)));
    // Client libraries send only arrays, so the line is a handshake such as a load balancer's PROXY header,
    // or the rest of a misframed array. The client would assign every later reply to the wrong command.
    if (parser_.IsInlineCommand() && !uses_inline_commands_) CloseAfterReplies();
    return;
  }
  uses_inline_commands_ = parser_.IsInlineCommand();
  if (role_ < command->role) {
    return ReplyError(role_ == Role::kNone
                          ? "NOAUTH Authentication required."
                          : fmt::format("NOPERM {} needs the role {}, but this connection has {}",
                                        command->name, GetRoleName(command->role), GetRoleName(role_)));
  }
  if (port_ == Port::kReadOnly && command->role > Role::kRead) {
    return ReplyError(
        Error(ErrorCode::kInvalid,
              "{} is refused on the read-only port, to which a switch redirects readers: send it "
              "with a standalone client to the cluster that it is meant for",
              command->name));
  }
  if (!checks_cluster_id_ && command->role != Role::kNone && command->name != "CLIENT")
    checks_cluster_id_ = name == "INFO" && arguments.size() == 1;
  try {
    (this->*command->run)(Arguments(arguments).subspan(1));
  } catch (const Error& error) {
    ReplyError(error);
  }
}

void RespConnection::RunPing(Arguments arguments) {
  RequireArgumentCount("PING", arguments, 0, 1);
  if (!arguments.empty()) return RunEcho(arguments);
  Reply([](RespWriter& writer) { writer.WriteStatus("PONG"); });
}

void RespConnection::RunEcho(Arguments arguments) {
  RequireArgumentCount("ECHO", arguments, 1, 1);
  CompleteReply(AddReply(arguments[0].size()),
                [&](RespWriter& writer) { writer.MoveIntoBulk(std::move(arguments[0])); });
}

void RespConnection::RunQuit(Arguments) {
  ReplyOk();
  CloseAfterReplies();
}

void RespConnection::RunSelect(Arguments arguments) {
  RequireArgumentCount("SELECT", arguments, 1, 1);
  arguments[0] == "0" ? ReplyOk() : ReplyError("ERR DB index is out of range");
}

void RespConnection::RunInfo(Arguments) {
  const ClusterConfig& config = front_end_.service.GetConfig();
  std::string text = fmt::format(
      "# Server\r\nredis_version:7.0.0\r\nredis_mode:{}\r\nserver_name:snapknn\r\nloading:0\r\n"
      "role:master\r\nconnected_clients:{}\r\ndimension:{}\r\nk:{}\r\nmetric:{}\r\n",
      GetRedisMode(front_end_.service), front_end_.connection_count, config.space.dimension, config.k,
      GetMetricName(config.space.metric));
  if (!config.model.empty()) text += fmt::format("model:{}\r\n", config.model);
  if (const uint64_t cluster_id = front_end_.service.GetClusterId(); cluster_id != 0)
    text += fmt::format("cluster_id:{:016x}\r\n", cluster_id);
  text += fmt::format("cluster_enabled:{:d}\r\n", front_end_.service.GetShardHash() == ShardHash::kCrc16);
  Reply([&](RespWriter& writer) { writer.WriteBulk(text); });
}

Role RespConnection::CheckPassword(std::string_view password) {
  const Role role = front_end_.credentials.FindRole(password);
  if (role == Role::kNone) ReplyError("WRONGPASS invalid username-password pair or user is disabled.");
  return role;
}

void RespConnection::SetRole(Role role) {
  role_ = role;
  slot_.RecordAuthentication();
}

void RespConnection::RunAuth(Arguments arguments) {
  RequireArgumentCount("AUTH", arguments, 1, 2);
  const Role role = CheckPassword(arguments.back());
  if (role == Role::kNone) return;
  SetRole(role);
  ReplyOk();
}

void RespConnection::RunHello(Arguments arguments) {
  if (!arguments.empty() && arguments[0] != "2" && arguments[0] != "3") {
    return ReplyError("NOPROTO unsupported protocol version");
  }
  Role role = role_;
  for (size_t index = 1; index < arguments.size();) {
    const bool is_auth = IsKeyword(arguments[index], "AUTH");
    const bool is_known = is_auth || IsKeyword(arguments[index], "SETNAME");
    index += is_auth ? 3 : 2;
    if (!is_known || index > arguments.size()) return ReplyError("ERR Syntax error in HELLO option");
    if (!is_auth) continue;
    role = CheckPassword(arguments[index - 1]);
    if (role == Role::kNone) return;
  }
  if (role == Role::kNone) return ReplyError("NOAUTH HELLO needs AUTH username password");
  // Earlier replies keep the earlier version.
  StartInOrder(
      Kind::kExclusive, [this, role, is_resp3 = arguments.empty() ? is_resp3_ : arguments[0] == "3"] {
        SetRole(role);
        is_resp3_ = is_resp3;
        Reply([&](RespWriter& writer) {
          writer.BeginMap(7);
          for (const char* text : {"server", "snapknn", "version", "7.0.0", "proto"}) writer.WriteBulk(text);
          writer.WriteInteger(is_resp3 ? 3 : 2);
          writer.WriteBulk("id");
          writer.WriteInteger(0);
          for (const char* text : {"mode", GetRedisMode(front_end_.service), "role", "master", "modules"})
            writer.WriteBulk(text);
          writer.BeginArray(0);
        });
      });
}

void RespConnection::RunClient(Arguments arguments) {
  RequireArgumentCount("CLIENT", arguments, 1, 16);
  if (IsKeyword(arguments[0], "SETNAME") || IsKeyword(arguments[0], "SETINFO")) return ReplyOk();
  ReplyError(fmt::format("ERR unknown command 'CLIENT {}'", TruncateText(arguments[0])));
}

void RespConnection::RunMulti(Arguments) {
  is_in_transaction_ = true;
  ReplyError(
      "ERR MULTI is not supported; one KNN.WRITE is atomic. In redis-py, use pipeline(transaction=False)");
}

}  // namespace snapknn::server

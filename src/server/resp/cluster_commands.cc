// The commands of a RespConnection that Redis Cluster clients send.
#include <absl/strings/ascii.h>

#include "protocol/read_setting.h"
#include "server/resp/cluster_keys.h"
#include "server/resp/cluster_view.h"
#include "server/resp/resp_connection.h"

namespace snapknn::server {
namespace {

// Writes a command's description in the layout of Redis 7.0.
void WriteCommandDescription(RespWriter& writer, std::string_view name, Role role) {
  const bool has_keys = name == "GET" || name == "MGET";
  const int arity = name == "GET" ? 2 : (has_keys ? -2 : -1);  // A negative one is a minimum.
  writer.BeginArray(10);
  writer.WriteBulk(absl::AsciiStrToLower(std::string(name)));
  writer.WriteInteger(arity);
  writer.BeginArray(role == Role::kNone ? 0 : 1);
  if (role != Role::kNone)
    writer.WriteStatus(role == Role::kRead ? "readonly" : (role == Role::kWrite ? "write" : "admin"));
  // These are the positions of the first and the last key, and the step between keys.
  writer.WriteInteger(has_keys);
  writer.WriteInteger(name == "MGET" ? -1 : has_keys);
  writer.WriteInteger(has_keys);
  // There are no ACL categories, tips, key specifications or subcommands.
  for (int index = 0; index < 4; ++index) writer.BeginArray(0);
}

}  // namespace

// The destinations of a setting without a switch are the operator's, and stay as they are.
bool RespConnection::NeedsReadOnlyEndpoints(bool are_of_other_cluster) const {
  if (!are_of_other_cluster) return port_ == Port::kReadOnly;
  return !front_end_.service.GetReadSetting().release_id().empty() && checks_cluster_id_ != true;
}

void RespConnection::WriteReadError(RespWriter& writer, const Error& error) const {
  if (error.GetCode() != ErrorCode::kMoved || !NeedsReadOnlyEndpoints(/*are_of_other_cluster=*/true))
    return writer.WriteError(error);
  writer.WriteError(ConvertToReadOnlyRedirect(error.what()));
}

void RespConnection::RunKeyGet(Arguments arguments) {
  RequireArgumentCount("GET", arguments, 1, 1);
  const node::Service& service = front_end_.service;
  node::LookupRequest request = ParseLookupKeys(arguments, service.GetConfig().k);
  checks_cluster_id_ = false;
  if (const std::string_view endpoint = service.FindRedirect(request); !endpoint.empty()) {
    return ReplyError(FormatRedirect(GetIdSlot(request.user_ids[0]), endpoint,
                                     NeedsReadOnlyEndpoints(/*are_of_other_cluster=*/false)));
  }
  const LookupFormat format{.with_scores = request.with_scores, .values = LookupFormat::Values::kOne};
  StartLookup(std::move(request), format);
}

void RespConnection::RunMultiGet(Arguments arguments) {
  if (arguments.empty()) throw Error(ErrorCode::kInvalid, "MGET needs at least one key");
  node::LookupRequest request = ParseLookupKeys(arguments, front_end_.service.GetConfig().k);
  const LookupFormat format{.with_scores = request.with_scores, .values = LookupFormat::Values::kArray};
  StartLookup(std::move(request), format);
}

void RespConnection::RunCluster(Arguments arguments) {
  const node::Service& service = front_end_.service;
  checks_cluster_id_ = false;
  const bool is_moved = service.GetReadSetting().mode() == pb::ReadSetting::MOVED;
  const std::optional<ShardHash> hash = service.GetShardHash();
  if (!is_moved && !hash) throw Error(ErrorCode::kTryAgain, "this node has not joined the cluster yet");
  if (!is_moved && hash != ShardHash::kCrc16) {
    return ReplyError(
        "ERR CLUSTER needs --shard-hash crc16, but this cluster has splitmix64: use a standalone client, or "
        "restore a backup into a new cluster");
  }
  if (arguments.empty())
    throw Error(ErrorCode::kInvalid, "CLUSTER needs SLOTS, SHARDS, NODES, INFO or KEYSLOT");
  const std::string& name = arguments[0];
  if (IsKeyword(name, "KEYSLOT")) {
    RequireArgumentCount("CLUSTER KEYSLOT", arguments.subspan(1), 1, 1);
    // The CRC runs on the event loop.
    constexpr size_t kMaxKeyBytes = 4096;
    if (arguments[1].size() > kMaxKeyBytes) {
      throw Error(ErrorCode::kInvalid, "the key has {} bytes, but the limit is {}", arguments[1].size(),
                  kMaxKeyBytes);
    }
    return Reply([&](RespWriter& writer) { writer.WriteInteger(GetKeySlot(arguments[1])); });
  }
  const auto reply_with_view = [&](auto write, auto... parameters) {
    RequireArgumentCount("CLUSTER " + name, arguments.subspan(1), 0, 0);
    const pb::RoutingTable table = service.GetRoutingTable();
    ClusterView view =
        is_moved ? ClusterView(service.GetReadSetting()) : ClusterView(table, service.IsCutOff());
    if (NeedsReadOnlyEndpoints(is_moved)) view.UseReadOnlyPorts();
    if (IsKeyword(name, "NODES") && !table.own_endpoint().empty()) {
      const net::Address address = net::ParseAddress(table.own_endpoint());
      view.AddSelf(port_ == Port::kReadOnly ? net::GetReadOnlyAddress(address) : address);
    }
    Reply([&](RespWriter& writer) { (view.*write)(writer, parameters...); });
  };
  if (IsKeyword(name, "SLOTS")) return reply_with_view(&ClusterView::WriteSlots);
  if (IsKeyword(name, "SHARDS")) return reply_with_view(&ClusterView::WriteShards, front_end_.tls != nullptr);
  if (IsKeyword(name, "NODES")) return reply_with_view(&ClusterView::WriteNodes);
  if (IsKeyword(name, "INFO")) return reply_with_view(&ClusterView::WriteInfo);
  ReplyError(fmt::format("ERR unknown command 'CLUSTER {}'", TruncateText(name)));
}

void RespConnection::RunCommandList(Arguments arguments) {
  const std::span<const Command> commands = GetCommands();
  if (arguments.size() == 1 && IsKeyword(arguments[0], "COUNT"))
    return Reply([&](RespWriter& writer) { writer.WriteInteger(std::ssize(commands)); });
  if (!arguments.empty() && !IsKeyword(arguments[0], "INFO"))
    return ReplyError(fmt::format("ERR unknown command 'COMMAND {}'", TruncateText(arguments[0])));
  std::vector<const Command*> listed;
  if (arguments.size() <= 1) {
    for (const Command& command : commands) listed.push_back(&command);
  } else {
    for (const std::string& name : arguments.subspan(1)) listed.push_back(FindCommand(name));
  }
  Reply([&](RespWriter& writer) {
    writer.BeginArray(listed.size());
    for (const Command* command : listed)
      command ? WriteCommandDescription(writer, command->name, command->role) : writer.WriteNil();
  });
}

// A backup answers lookups without this command.
void RespConnection::RunReadOnly(Arguments arguments) {
  RequireArgumentCount("READONLY", arguments, 0, 0);
  ReplyOk();
}

}  // namespace snapknn::server

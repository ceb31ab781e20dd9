// The KNN.* commands of a RespConnection.
#include <boost/json/serialize.hpp>

#include "protocol/write_request.h"
#include "server/json.h"
#include "server/resp_connection.h"

namespace snapknn::server {
namespace {

uint64_t ParseOnlyId(std::string_view command, Arguments arguments) {
  if (arguments.size() != 1)
    throw Error(ErrorCode::kInvalid, "{} takes one ID, not {}", command, arguments.size());
  return ParseNumber("the ID", arguments[0]);
}

void WriteRecord(RespWriter& writer, const google::protobuf::Message& record) { writer.WriteRecord(record); }

}  // namespace

template <typename Call, typename Write>
void RespConnection::RunExclusively(Call call, Write write) {
  StartInOrder(Kind::kExclusive, [this, call, write] {
    SpawnTask(front_end_.runtime, [self = GetSelf(), number = AddReply(), call, write]() -> Task<> {
      auto result = co_await CatchError(call(self->front_end_.service));
      self->CompleteReply(number, [&](RespWriter& writer) {
        result.IsOk() ? write(writer, result.GetValue()) : writer.WriteError(result.GetError());
      });
    });
  });
}

void RespConnection::RunGet(Arguments arguments) {
  LookupFormat format;
  const uint32_t k = front_end_.service.GetConfig().k;
  node::LookupRequest request = ParseLookup(arguments, k, format);
  request.receive_time = input_time_;
  const auto kind = static_cast<Kind>(request.mode);
  StartInOrder(kind, [this, k, format, request = std::move(request)] {
    const uint64_t number = AddReply(request.user_ids.size() * k * 16);
    replies_.back().format = format;
    replies_.back().receive_time = *request.receive_time;
    ++running_lookup_count_;
    front_end_.service.StartLookup(
        request, [this, number](Result<node::LookupReply> result) { CompleteLookup(number, result); });
  });
}

void RespConnection::CompleteLookup(uint64_t number, Result<node::LookupReply>& result) {
  --running_lookup_count_;
  if (IsClosed()) {
    if (running_lookup_count_ == 0) closed_self_.reset();
    return;
  }
  const PendingReply& reply = replies_[number - first_reply_number_];
  if (answered_lookups_.empty() || answered_lookups_.back().first != reply.receive_time)
    answered_lookups_.emplace_back(reply.receive_time, 0);
  ++answered_lookups_.back().second;
  CompleteReply(number, [&](RespWriter& writer) {
    result.IsOk() ? writer.WriteLookup(result.GetValue(), reply.format)
                  : writer.WriteError(result.GetError());
  });
}

void RespConnection::RunWrite(Arguments arguments) {
  StartInOrder(Kind::kWrite, [this, request = ParseWrite(arguments)]() mutable {
    const uint64_t number = AddReply(GetPayloadBytes(request));
    front_end_.service.StartWrite(std::move(request), [self = GetSelf(), number](Result<uint64_t> position) {
      self->CompleteReply(number, [&](RespWriter& writer) {
        position.IsOk() ? writer.WriteInteger(static_cast<int64_t>(position.GetValue()))
                        : writer.WriteError(position.GetError());
      });
    });
  });
}

void RespConnection::RunSnapshot(Arguments arguments) {
  RunExclusively([this, request = ParseSnapshot(arguments)](
                     node::Service& service) { return service.TakeSnapshot(request, closed_.get_token()); },
                 WriteRecord);
}

void RespConnection::RunRecord(Arguments arguments) {
  RunExclusively([this, request = ParseInfo(arguments)](
                     node::Service& service) { return service.GetRecord(request, closed_.get_token()); },
                 WriteRecord);
}

void RespConnection::RunExport(Arguments arguments) {
  RunExclusively(
      [request = ParseExport(arguments)](node::Service& service) { return service.ExportShard(request); },
      WriteRecord);
}

void RespConnection::RunStatus(Arguments) {
  RunExclusively([](node::Service& service) { return service.GetStatus(); },
                 [](RespWriter& writer, const pb::ClusterStatus& status) {
                   writer.WriteBulk(boost::json::serialize(ConvertToJson(status)));
                 });
}

void RespConnection::RunNodes(Arguments) {
  const pb::RoutingTable table = front_end_.service.GetRoutingTable();
  if (table.endpoints().empty())
    throw Error(ErrorCode::kTryAgain, "this node has not joined the cluster yet");
  Reply([&](RespWriter& writer) {
    writer.BeginArray(3);
    writer.WriteInteger(static_cast<int64_t>(table.epoch()));
    writer.BeginArray(table.endpoints_size());
    for (const std::string& endpoint : table.endpoints()) writer.WriteBulk(endpoint);
    writer.BeginArray(table.shards_size());
    for (const pb::RoutingTable::Shard& shard : table.shards()) {
      writer.BeginArray(shard.endpoint_indices_size());
      for (const uint32_t index : shard.endpoint_indices()) writer.WriteInteger(index);
    }
  });
}

void RespConnection::RunItem(Arguments arguments) {
  pb::InspectRequest request;
  request.set_item_id(ParseOnlyId("KNN.ITEM", arguments));
  RunExclusively([request](node::Service& service) { return service.InspectId(request); },
                 [](RespWriter& writer, const pb::InspectReply& reply) {
                   reply.is_present()
                       ? writer.WriteRecord(reply, {"vector", "shard", "expire_time_ms", "is_hot"})
                       : writer.WriteNil();
                 });
}

void RespConnection::RunUser(Arguments arguments) {
  pb::InspectRequest request;
  request.set_user_id(ParseOnlyId("KNN.USER", arguments));
  RunExclusively([request](node::Service& service) { return service.InspectId(request); },
                 [](RespWriter& writer, const pb::InspectReply& reply) {
                   reply.is_present()
                       ? writer.WriteRecord(reply, {"vector", "shard", "list_length", "ball_score"})
                       : writer.WriteNil();
                 });
}

void RespConnection::RunAdmin(Arguments arguments) {
  const auto run_action = [request = ParseAdmin(arguments)](node::Service& service) -> Task<bool> {
    co_await service.RunAdminAction(request);
    co_return true;
  };
  RunExclusively(run_action, [](RespWriter& writer, bool) { writer.WriteStatus("OK"); });
}

}  // namespace snapknn::server

#include "tools/benchmarking/lookup_worker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <cmath>
#include <deque>

#include "base/hash.h"
#include "base/scheduling.h"
#include "tools/benchmarking/zipf.h"
#include "tools/client/connection.h"

namespace snapknn::benchmarking {
namespace {

// Lookups that become due within one tick share their system calls. The wait counts in their latencies.
constexpr auto kMinTick = 100us;
constexpr auto kMaxTick = 5ms;
constexpr auto kConnectDelay = 100ms;  // Before the first lookup.
constexpr auto kReconnectDelay = 200ms;
constexpr auto kLookupSilenceTimeout = 2s;
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;

ShardMap CreateShardMap(const pb::RoutingTable& table) {
  return ShardMap(static_cast<ShardHash>(table.shard_hash()), table.shards_size());
}

}  // namespace

struct LookupWorker::Link {
  client::ClientConnection connection;
  Clock::time_point
      activity_time;  // Of the last reply, the failure, or the lookup that ended an idle period.
  std::string unsent_commands;
  std::deque<Lookup> unanswered;
  bool is_writable = false;
  bool has_failed = false;
};

LookupWorker::LookupWorker(client::ClientOptions connection, const LookupOptions& options,
                           pb::RoutingTable table, std::atomic<uint64_t>& newest_snapshot)
    : connection_(std::move(connection)),
      options_(options),
      newest_snapshot_(newest_snapshot),
      table_(std::move(table)),
      shard_map_(CreateShardMap(table_)),
      random_(options.seed) {
  StartTask(GenerateLookups());
  thread_ = std::jthread([this] {
    MarkLatencySensitiveThread();
    event_loop_.run();
  });
}

LookupWorker::~LookupWorker() { event_loop_.stop(); }

void LookupWorker::SetRoutingTable(pb::RoutingTable table) {
  boost::asio::post(event_loop_, [this, table = std::move(table)]() mutable {
    table_ = std::move(table);
    shard_map_ = CreateShardMap(table_);
  });
}

LatencyHistogram LookupWorker::TakeLatencies() {
  const std::lock_guard lock(mutex_);
  return std::exchange(latencies_, {});
}

void LookupWorker::FinishLookups() {
  boost::asio::post(event_loop_, [this] { is_finishing_ = true; });
  thread_.join();
  if (failure_) std::rethrow_exception(failure_);
}

void LookupWorker::StartTask(Task<> task) {
  boost::asio::co_spawn(event_loop_, std::move(task), [this](const std::exception_ptr& failure) {
    if (!failure) return;
    failure_ = failure;
    event_loop_.stop();
  });
}

Task<> LookupWorker::GenerateLookups() {
  for (const std::string& endpoint : table_.endpoints()) GetLink(endpoint, Clock::now());
  std::exponential_distribution gap_seconds(options_.rate);
  boost::asio::steady_timer timer(event_loop_);
  Clock::time_point due_time = Clock::now() + kConnectDelay;
  while (!is_finishing_ || outstanding_count_ > 0) {
    const Clock::time_point now = Clock::now();
    for (; !is_finishing_ && due_time <= now;
         due_time += Duration(std::llround(1e9 * gap_seconds(random_)))) {
      const Lookup lookup{DrawZipfUser(random_, options_.user_count, options_.zipf_exponent), due_time,
                          random_() >> 1};
      if (!IsOwnLookup(lookup)) continue;
      ++outstanding_count_;
      QueueLookup(lookup, now);
    }
    while (!retries_.empty() && retries_.begin()->first <= now) {
      QueueLookup(retries_.extract(retries_.begin()).mapped(), now);
    }
    FlushLinks(now);
    timer.expires_at(std::clamp(due_time, now + kMinTick, now + kMaxTick));
    co_await timer.async_wait(boost::asio::use_awaitable);
  }
  event_loop_.stop();
}

bool LookupWorker::IsOwnLookup(const Lookup& lookup) const {
  uint64_t key = lookup.copy_choice;
  // With few nodes, some workers would get no lookups.
  if (table_.shards_size() > 0 &&
      std::cmp_greater_equal(table_.endpoints_size(), 2 * options_.worker_count)) {
    const auto& owners = table_.shards(shard_map_.GetShard(lookup.user_id)).endpoint_indices();
    key = owners[static_cast<int>(key % owners.size())];
  } else {
    key = MixBits(key);
  }
  return key % options_.worker_count == options_.worker_index;
}

void LookupWorker::QueueLookup(Lookup lookup, Clock::time_point now) {
  Link* link = nullptr;
  if (table_.shards_size() > 0) {
    const auto& owners = table_.shards(shard_map_.GetShard(lookup.user_id)).endpoint_indices();
    for (int index = 0; index < owners.size() && link == nullptr; ++index) {
      link = GetLink(table_.endpoints(owners[(lookup.copy_choice + index) % owners.size()]), now);
    }
  }
  if (link == nullptr) return RetryLookup(lookup, now);

  const fmt::format_int user_id(lookup.user_id);
  const std::string_view user_text(user_id.data(), user_id.size());
  if (options_.with_scores) {
    client::AppendCommand(link->unsent_commands,
                          std::array<std::string_view, 4>{"KNN.GET", "WITHSCORES", "USERS", user_text});
  } else {
    client::AppendCommand(link->unsent_commands,
                          std::array<std::string_view, 3>{"KNN.GET", "USERS", user_text});
  }
  if (link->unanswered.empty()) link->activity_time = now;
  lookup.min_snapshot = newest_snapshot_;
  link->unanswered.push_back(lookup);
}

void LookupWorker::RetryLookup(Lookup lookup, Clock::time_point now) {
  const Duration age = now - lookup.due_time;
  if (age > connection_.retry_timeout) {
    throw Error(ErrorCode::kTryAgain, "the lookup of user {} got no answer within {} ms", lookup.user_id,
                connection_.retry_timeout.count());
  }
  ++lookup.copy_choice;
  retries_.emplace(now + std::clamp(age / 4, kMinRetryDelay, kMaxRetryDelay), lookup);
}

LookupWorker::Link* LookupWorker::GetLink(const std::string& endpoint, Clock::time_point now) {
  std::shared_ptr<Link>& link = links_[endpoint];
  if (!link || (link->has_failed && now > link->activity_time + kReconnectDelay)) {
    link.reset(new Link{client::ClientConnection(event_loop_.get_executor(), endpoint, connection_), now});
    StartTask(ReceiveReplies(link));
  }
  return link->has_failed ? nullptr : link.get();
}

void LookupWorker::FlushLinks(Clock::time_point now) {
  for (const auto& [endpoint, link] : links_) {
    if (link->unanswered.empty()) continue;
    if (now > link->activity_time + kLookupSilenceTimeout) {
      FailLink(*link, Error(ErrorCode::kUnreachable, "{} is silent", endpoint));
    } else if (link->is_writable && !link->unsent_commands.empty()) {
      link->is_writable = false;
      StartTask(SendCommands(link));
    }
  }
}

Task<> LookupWorker::SendCommands(std::shared_ptr<Link> link) {
  const std::string commands = std::exchange(link->unsent_commands, {});
  try {
    co_await link->connection.Send(commands);
    link->is_writable = true;
  } catch (const Error& error) {
    FailLink(*link, error);
  }
}

Task<> LookupWorker::ReceiveReplies(std::shared_ptr<Link> link) {
  try {
    co_await link->connection.Connect();
    link->is_writable = true;
    while (true) {
      std::optional<client::RespReply> reply = co_await link->connection.Receive();
      const Clock::time_point now = Clock::now();
      for (; reply; reply = link->connection.TakeBufferedReply()) HandleReply(*link, std::move(*reply), now);
    }
  } catch (const Error& error) {
    FailLink(*link, error);
  }
}

void LookupWorker::HandleReply(Link& link, client::RespReply reply, Clock::time_point now) {
  if (link.unanswered.empty()) throw Error(ErrorCode::kUnreachable, "unexpected reply: {}", reply.text);
  const Lookup lookup = link.unanswered.front();
  link.unanswered.pop_front();
  link.activity_time = now;
  if (reply.type == client::RespReply::Type::kError) {
    if (reply.text.starts_with("TRYAGAIN") || reply.text.starts_with("BUSY")) return RetryLookup(lookup, now);
    throw Error(ErrorCode::kInvalid, "the lookup of user {} failed: {}", lookup.user_id, reply.text);
  }
  const auto snapshot = static_cast<uint64_t>(reply.GetElements(2)[0].GetInteger());
  if (snapshot < lookup.min_snapshot) {
    throw Error(ErrorCode::kInvalid, "the lookup of user {} got snapshot {} after another had got {}",
                lookup.user_id, snapshot, lookup.min_snapshot);
  }
  client::RespReply& entry = reply.elements[1].GetElements(1)[0];
  if (entry.type == client::RespReply::Type::kNil) {
    throw Error(ErrorCode::kInvalid, "user {} is absent from snapshot {}", lookup.user_id, snapshot);
  }
  if (options_.with_scores && entry.GetElements(2)[1].text.size() != entry.elements[0].text.size())
    throw Error(ErrorCode::kInvalid, "the lookup of user {} did not get one score per ID", lookup.user_id);
  for (uint64_t newest = newest_snapshot_; newest < snapshot;)
    newest_snapshot_.compare_exchange_weak(newest, snapshot);
  --outstanding_count_;
  const std::lock_guard lock(mutex_);
  latencies_.AddLatency(now - lookup.due_time);
}

void LookupWorker::FailLink(Link& link, const Error& error) {
  if (error.GetCode() != ErrorCode::kUnreachable) throw Error(error);
  if (std::exchange(link.has_failed, true)) return;
  link.connection.Close();
  link.activity_time = Clock::now();
  for (const Lookup& lookup : std::exchange(link.unanswered, {})) RetryLookup(lookup, link.activity_time);
}

}  // namespace snapknn::benchmarking

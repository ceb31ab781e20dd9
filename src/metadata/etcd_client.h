// Calls to etcd's JSON gateway, with failover among the members.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/json/object.hpp>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/async.h"

namespace snapknn::metadata {

class CommitWitness;

// While etcd is stopped, its supervisor answers on the client port. A response that has this header, with a
// WitnessQuery in Base64, asks the node to post its WitnessReport to that path.
constexpr std::string_view kWitnessQueryHeader = "Snapknn-Witness-Query";
constexpr std::string_view kWitnessReportPath = "/witness-report";
// That response contains this text if the member has a corrupt replica.
constexpr std::string_view kCorruptReplicaNotice = "its replica is corrupt";
// Each response contains this text from the start of etcd until its replica is verified.
constexpr std::string_view kUnverifiedReplicaNotice = "the member's replica is not verified yet";
// A node that belongs to a cluster sends that cluster's decimal ID in this header.
constexpr std::string_view kClusterIdHeader = "Snapknn-Cluster-Id";

struct EtcdCallOptions {
  Duration timeout = 4s;
  // A request that is unanswered for this long is also sent to the next member. The first answer wins, so a
  // paused member costs this delay and a slow one is not abandoned.
  Duration hedge_delay = 400ms;
  // Each pass then asks all members at once, and hedge_delay applies only between passes.
  bool is_broadcast = false;
  // The pause after each pass over the members, if the last one refused the request.
  Duration retry_delay = 100ms;
  size_t max_attempt_count = SIZE_MAX;
  // The call succeeds once this many members have sent a valid response, and returns the last one.
  size_t min_response_count = 1;
  // If set, only responses with equal keys count together, and one without a key suffices alone.
  std::function<std::optional<std::string>(const boost::json::object&)> get_agreement_key;
  // A member without a leader then refuses the request at once instead of holding it.
  bool requires_leader = true;
  // If this throws Error for a response, the next member is asked.
  std::function<void(const boost::json::object&)> validate_response;
};

// Used on the thread of `executor` only. Calls may overlap.
class EtcdClient {
 public:
  // `endpoints` are HOST:PORT. `tls` is null for plain connections, and otherwise must outlive the executor.
  // `witness` may be null, and otherwise must outlive every call.
  EtcdClient(boost::asio::any_io_executor executor, const std::vector<std::string>& endpoints,
             boost::asio::ssl::context* tls, CommitWitness* witness = nullptr);

  // Posts `request` to `path`, such as "/v3/kv/txn", starting with the member that answered last. The request
  // may be executed several times. Throws Error(kInvalid) if etcd finds it malformed, else
  // Error(kUnreachable).
  Task<boost::json::object> CallMethod(std::string path, boost::json::object request,
                                       EtcdCallOptions options = {});

  // Makes the next call start with another member.
  void SkipPreferredMember();

 private:
  struct Members;
  struct Call;

  std::shared_ptr<Members> members_;  // Shared with the attempts, which may outlive their call.
};

// The gateway writes 64-bit integers as strings and bytes as Base64, and omits fields with default values.
uint64_t GetIntegerField(const boost::json::object& message, std::string_view name);
bool GetBooleanField(const boost::json::object& message, std::string_view name);
std::string_view GetStringField(const boost::json::object& message, std::string_view name);
std::string GetBytesField(const boost::json::object& message, std::string_view name);
const boost::json::object& GetMessageField(const boost::json::object& message, std::string_view name);
const boost::json::array& GetRepeatedField(const boost::json::object& message, std::string_view name);
std::string EncodeBytes(std::string_view bytes);

// Returns the revision of the member that sent `response`.
uint64_t GetRevision(const boost::json::object& response);

// Returns the first key after all keys that start with `prefix`, which ends in a slash.
std::string GetPrefixEnd(std::string prefix);

}  // namespace snapknn::metadata

// The cluster's consistent key-value store. Protocol code reaches etcd only through MetadataStore.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/async.h"
#include "metadata/commit_witness.h"

namespace snapknn::metadata {

struct KeyValue {
  std::string key;
  std::string value;
};

// Every write is conditional on one value, the head, and replaces it.
struct MetadataTransaction {
  static constexpr size_t kMaxOperationCount = 100;
  static constexpr size_t kMaxBytes = 1 << 20;

  std::string expected_head;  // Empty: no head exists yet.
  std::string new_head;
  std::vector<KeyValue> puts;  // Distinct keys, none inside a deleted range.
  std::vector<std::pair<std::string, std::string>> deleted_ranges;  // [first key, end key)
};

enum class MemberHealth : uint8_t {
  kLive,     // The member is a voter in a quorum, so it counts when another one is to be stopped.
  kJoining,  // It is still replacing its previous identity, or its replica is not verified yet.
  kStalled,  // Its etcd runs, but reaches no quorum.
  kDown,     // Its etcd does not answer.
  kCorrupt,  // Its replica has failed a verification, and it is waiting for a new one.
};

// Methods run on the event loop and may overlap. They throw Error(kUnreachable) within a few seconds if the
// store does not answer; a transaction may then still be applied, at any later time.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Returns a head that was current at some time, or an empty string. It may be stale.
  virtual Task<std::string> ReadHead() = 0;
  // Returns a head that was current during the call. It costs as much as a transaction.
  virtual Task<std::string> ReadCurrentHead() = 0;

  // Applies `transaction` atomically if the head equals its expected_head. Returns a receipt if the head is
  // new_head afterwards, also if an earlier attempt wrote it. The result is never stale.
  virtual Task<std::optional<CommitReceipt>> TryCommit(MetadataTransaction transaction) = 0;

  // Throws Error(kUnreachable) unless most members have `head` now. Each member evaluates a transaction
  // alone, so one that has missed a change of the head accepts a transaction that the others refuse.
  virtual Task<> ConfirmHead(std::string /*head*/) { co_return; }

  // Returns every key except the head, ascending, from one state that is at least as new as the result of
  // this client's last TryCommit.
  virtual Task<std::vector<KeyValue>> ReadAll() = 0;

  // Returns the addresses of the store's members. A store that is not replicated has none.
  virtual std::vector<std::string> ListMemberEndpoints() const { return {}; }
  // Asks the member with that index alone. It throws nothing, and returns within a few seconds.
  virtual Task<MemberHealth> ProbeMember(size_t) { co_return MemberHealth::kDown; }
  // Returns how many members ListMemberEndpoints should have at least, according to the last probe.
  virtual size_t GetMinMemberCount() const { return 0; }

  // Returns this process's witness. A store that is recovering queries it during the calls above.
  CommitWitness& GetWitness() { return witness_; }

 private:
  CommitWitness witness_;
};

}  // namespace snapknn::metadata

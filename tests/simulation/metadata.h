// The metadata cluster, and the MetadataStore of each process.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "simulation/scheduler.h"

namespace snapknn::simulation {

struct MetadataConditions {
  Duration max_latency = 3ms;
  double failure_probability = 0;  // That a request fails. It may be applied all the same, even much later.
  double stale_read_probability = 0;
  int outage_count = 0;              // While positive, every request fails.
  std::map<size_t, int> cut_counts;  // The same for the requests of one machine.
};

class SimulatedMetadataStore;

// Keeps every transaction. Version n is the state after the first n.
class MetadataServer {
 public:
  explicit MetadataServer(Scheduler& scheduler) : scheduler_(scheduler) {}

  MetadataConditions& GetConditions() { return conditions_; }
  size_t GetVersion() const { return transactions_.size(); }
  std::vector<metadata::KeyValue> GetEntries(size_t version) const;
  std::string GetNewestHead() const { return GetHead(GetVersion()); }
  // Stands for a commit by a coordinator of another release, or with other settings.
  void ReplaceHead(std::string head) { transactions_.push_back({GetNewestHead(), std::move(head)}); }
  // Erases the transactions after `version`, as etcd can when a member with an old disk votes.
  void RollBackTo(size_t version) {
    transactions_.resize(version);
    was_rolled_back_ = true;
  }
  bool WasRolledBack() const { return was_rolled_back_; }
  // `observer` gets each transaction once it is applied.
  void AddCommitObserver(std::function<void(const metadata::MetadataTransaction&)> observer) {
    commit_observers_.push_back(std::move(observer));
  }

 private:
  friend class SimulatedMetadataStore;

  std::string GetHead(size_t version) const {
    return version == 0 ? "" : transactions_[version - 1].new_head;
  }
  size_t DrawReadVersion(size_t min_version);
  // Returns a receipt if the head is the transaction's afterwards.
  std::optional<metadata::CommitReceipt> ApplyTransaction(const metadata::MetadataTransaction& transaction,
                                                          size_t machine);
  // Starts a generation as a majority of the members does. Their logs lack the last few transactions, which
  // are therefore lost unless the witnesses keep the members waiting for a complete log.
  void RecoverFromMajority();

  Scheduler& scheduler_;
  MetadataConditions conditions_;
  bool was_rolled_back_ = false;
  std::vector<metadata::MetadataTransaction> transactions_;
  std::vector<std::function<void(const metadata::MetadataTransaction&)>> commit_observers_;
  uint64_t term_ = 1;
  size_t term_start_version_ = 0;
  std::map<size_t, SimulatedMetadataStore*> stores_;  // Of the newest process of each machine.
};

class SimulatedMetadataStore : public metadata::MetadataStore {
 public:
  SimulatedMetadataStore(MetadataServer& server, size_t machine, Runtime& runtime);
  ~SimulatedMetadataStore() override;

  Task<std::string> ReadHead() override;
  Task<std::string> ReadCurrentHead() override;
  Task<std::optional<metadata::CommitReceipt>> TryCommit(metadata::MetadataTransaction transaction) override;
  Task<std::vector<metadata::KeyValue>> ReadAll() override;

 private:
  // Runs `operation` on the server and returns its result. If this throws, it may run all the same.
  template <typename T>
  Task<T> SendRequest(std::function<T()> operation);

  MetadataServer& server_;
  size_t machine_;
  Runtime& runtime_;
  size_t seen_version_ = 0;
};

}  // namespace snapknn::simulation

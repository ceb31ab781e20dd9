// The MetadataStore of a real cluster. docs/internals/formats.md describes the keys.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/ssl/context.hpp>
#include <chrono>
#include <string>
#include <vector>

#include "metadata/etcd_client.h"
#include "metadata/metadata_store.h"

namespace snapknn::metadata {

class EtcdStore : public MetadataStore {
 public:
  // `endpoints` are the HOST:PORT client addresses of the etcd members; connections open on first use. `tls`
  // is null for plain connections, and otherwise must outlive the executor. `key_prefix` is required for an
  // etcd that the operator runs, and must be empty for the members of `snapknn metadata`; ReadHead throws
  // Error(kInvalid) otherwise. The constructor throws it for a malformed argument.
  EtcdStore(const boost::asio::any_io_executor& executor, std::vector<std::string> endpoints,
            boost::asio::ssl::context* tls, std::string_view key_prefix = "");

  Task<std::string> ReadHead() override;
  Task<std::string> ReadCurrentHead() override;
  Task<std::optional<CommitReceipt>> TryCommit(MetadataTransaction transaction) override;
  Task<> ConfirmHead(std::string head) override;
  Task<std::vector<KeyValue>> ReadAll() override;
  std::vector<std::string> ListMemberEndpoints() const override { return endpoints_; }
  Task<MemberHealth> ProbeMember(size_t index) override;
  size_t GetMinMemberCount() const override { return has_key_prefix_ ? 0 : voter_count_; }

 private:
  boost::json::object CreateTransactionRequest(const MetadataTransaction& transaction) const;
  EtcdCallOptions AddValidation(EtcdCallOptions options);
  EtcdCallOptions GetQuorumOptions() const;
  void CheckOwner(uint64_t term, bool has_head) const;
  Task<bool> HasOutdatedHead(size_t index, EtcdCallOptions options);
  Task<boost::json::object> CallCluster(std::string path, boost::json::object request,
                                        EtcdCallOptions options);
  Task<> SelectFastestMember();

  const bool has_key_prefix_;
  const std::string head_key_;
  const std::string data_prefix_;
  const std::vector<std::string> endpoints_;
  EtcdClient client_;
  EtcdClient quorum_client_;                // Its calls leave the preferred member of client_ unchanged.
  std::vector<EtcdClient> member_clients_;  // Each calls one of endpoints_.
  std::vector<uint64_t> head_positions_;    // Of each member, at its last probe.
  size_t voter_count_ = 0;
  std::string last_committed_head_;
  uint64_t last_commit_revision_ = 0;
  uint64_t highest_term_ = 0;  // Of the responses to CallCluster.
  int slow_commit_count_ = 0;  // In a row, since the last SelectFastestMember.
  std::chrono::steady_clock::time_point next_selection_time_;
  bool is_last_read_unused_ = false;  // No key has been put since the last ReadAll.
};

}  // namespace snapknn::metadata

// The MetadataStore of a real cluster. docs/formats.md describes the keys.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/ssl/context.hpp>
#include <string>
#include <vector>

#include "metadata/etcd_client.h"
#include "metadata/metadata_store.h"

namespace snapknn::metadata {

class EtcdStore : public MetadataStore {
 public:
  // `endpoints` are the HOST:PORT client addresses of the etcd members; connections open on first use. `tls`
  // is null for plain connections, and otherwise must outlive the executor. Throws Error(kInvalid).
  EtcdStore(boost::asio::any_io_executor executor, std::vector<std::string> endpoints,
            boost::asio::ssl::context* tls);

  Task<std::string> ReadHead() override;
  Task<std::string> CompareAndSwap(MetadataTransaction transaction) override;
  Task<std::vector<KeyValue>> ReadAll() override;

 private:
  EtcdClient client_;
  uint64_t last_swap_revision_ = 0;
  bool is_last_read_unused_ = false;  // No key has been put since the last ReadAll.
};

}  // namespace snapknn::metadata

// The flags with which a node finds its metadata.
#pragma once

#include <memory>
#include <optional>

#include "metadata/etcd_store.h"

namespace CLI {
class App;
}

namespace snapknn::cli {

struct MetadataFlags {
  std::vector<std::string> endpoints;
  std::string key_prefix;
  std::string tls_directory;
};

void AddMetadataFlags(CLI::App& app, MetadataFlags& flags);

// An EtcdStore and the TLS context that it needs.
class MetadataConnection {
 public:
  // `peer_tls` may be null, and is used unless the flags name a TLS directory. Throws Error(kInvalid).
  MetadataConnection(const boost::asio::any_io_executor& executor, const MetadataFlags& flags,
                     boost::asio::ssl::context* peer_tls);

  metadata::MetadataStore& GetStore() { return store_; }

 private:
  std::optional<boost::asio::ssl::context> own_tls_;
  metadata::EtcdStore store_;
};

}  // namespace snapknn::cli

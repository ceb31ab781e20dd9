#include "cli/metadata_flags.h"

#include <CLI/CLI.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>

#include "net/address.h"
#include "net/resolver.h"
#include "net/tls.h"

namespace snapknn::cli {
namespace {

namespace ssl = boost::asio::ssl;

// The authority of an existing etcd also signs the certificates of its other clients, so its signature alone
// does not identify a member.
std::optional<ssl::context> CreateEtcdTlsContext(const MetadataFlags& flags) {
  if (flags.tls_directory.empty()) return std::nullopt;
  std::vector<ssl::host_name_verification> checks;
  checks.reserve(flags.endpoints.size());
  for (const std::string& endpoint : flags.endpoints) checks.emplace_back(net::ParseAddress(endpoint).host);
  ssl::context context = net::CreateMutualTlsContext(flags.tls_directory);
  context.set_verify_callback([checks](bool is_signed, ssl::verify_context& certificate) {
    return std::ranges::any_of(checks, [&](const auto& check) { return check(is_signed, certificate); });
  });
  return context;
}

}  // namespace

void AddMetadataFlags(CLI::App& app, MetadataFlags& flags) {
  app.add_option("--metadata", flags.endpoints,
                 "The metadata members' --listen addresses, separated by commas")
      ->type_name("HOST:PORT")
      ->delimiter(',')
      ->required();
  app.add_option("--metadata-prefix", flags.key_prefix,
                 "Use an existing etcd at --metadata, under a key prefix that no other cluster has")
      ->type_name("PREFIX");
  app.add_option("--metadata-tls-directory", flags.tls_directory,
                 "The authority and the client certificate for an existing etcd (default: --tls-directory)")
      ->type_name("DIR");
}

MetadataConnection::MetadataConnection(const boost::asio::any_io_executor& executor,
                                       const MetadataFlags& flags, ssl::context* peer_tls)
    : own_tls_(CreateEtcdTlsContext(flags)),
      store_(executor, flags.endpoints, own_tls_ ? &*own_tls_ : peer_tls, flags.key_prefix) {
  // A node may first call a member during a failover.
  for (const std::string& endpoint : flags.endpoints)
    net::Resolver::GetInstance(executor).PrefetchHost(net::ParseAddress(endpoint).host);
}

}  // namespace snapknn::cli

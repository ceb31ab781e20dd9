#include "tools/launcher/port_allocator.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <fstream>
#include <random>

#include "base/error.h"
#include "net/address.h"

namespace snapknn::launcher {
namespace {

// The read-only port of each of these is below kFirstPort, so it is never allocated. Most well-known services
// are below both.
constexpr uint16_t kFirstPort = 20'000;
constexpr uint16_t kLastPort = 29'999;
constexpr size_t kMinCandidateCount = 8'192;

std::vector<uint16_t> ListCandidatePorts() {
  uint32_t first_ephemeral = 32'768;
  uint32_t last_ephemeral = 60'999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  std::vector<uint16_t> ports;
  for (uint16_t port = kFirstPort; port <= kLastPort; ++port) ports.push_back(port);
  std::vector<uint16_t> safe_ports = ports;
  std::erase_if(safe_ports, [&](uint16_t port) { return port >= first_ephemeral && port <= last_ephemeral; });
  return safe_ports.size() >= kMinCandidateCount ? safe_ports : ports;
}

}  // namespace

std::vector<std::string> AllocateEndpoints(size_t count, const std::set<std::string>& reserved_endpoints) {
  // Ports belong to the machine, so the cursor ignores $TMPDIR. Without the file, the start is random.
  const std::string cursor_path = fmt::format("/tmp/snapknn-port-cursor-{}", getuid());
  const int descriptor = open(cursor_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600);
  const absl::Cleanup unlock = [descriptor] { close(descriptor); };
  flock(descriptor, LOCK_EX);
  uint64_t cursor = 0;
  if (pread(descriptor, &cursor, sizeof(cursor), 0) != sizeof(cursor)) cursor = std::random_device()();

  const std::vector<uint16_t> ports = ListCandidatePorts();
  const auto is_available = [&](const net::Address& address) {
    const std::string endpoint = net::FormatAddress(address);
    return !reserved_endpoints.contains(endpoint) && IsEndpointFree(endpoint);
  };
  std::vector<std::string> endpoints;
  for (size_t tried_count = 0; endpoints.size() < count; ++tried_count) {
    if (tried_count == ports.size()) {
      throw Error(ErrorCode::kBusy, "the cluster needs {} loopback ports, but only {} are free", count,
                  endpoints.size());
    }
    const net::Address address{"127.0.0.1", ports[cursor++ % ports.size()]};
    if (is_available(address) && is_available(net::GetReadOnlyAddress(address)))
      endpoints.push_back(net::FormatAddress(address));
  }
  std::ignore = pwrite(descriptor, &cursor, sizeof(cursor), 0);
  return endpoints;
}

bool IsEndpointFree(const std::string& endpoint) {
  using boost::asio::ip::tcp;
  const net::Address address = net::ParseAddress(endpoint);
  const tcp::endpoint local_endpoint(boost::asio::ip::make_address(address.host), address.port);
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, local_endpoint.protocol());
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  boost::system::error_code error;
  return !acceptor.bind(local_endpoint, error);
}

}  // namespace snapknn::launcher

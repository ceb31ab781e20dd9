#include "cli/node_command.h"

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/signal_set.hpp>

#include "base/byte_size.h"
#include "base/memory_pressure.h"
#include "base/posix_file_system.h"
#include "base/scheduling.h"
#include "base/system_limits.h"
#include "base/system_runtime.h"
#include "cli/config_flags.h"
#include "cli/metadata_flags.h"
#include "cli/server_flags.h"
#include "cli/step_trace_file.h"
#include "kernel/filter.h"
#include "net/tcp_transport.h"
#include "net/tls.h"
#include "node/lookup/list_reader.h"
#include "node/node.h"
#include "row_store/resource_monitor.h"
#include "rpc/method.h"
#include "server/http/http_server.h"
#include "server/resp/read_only_listener.h"
#include "server/resp/resp_connection.h"
#include "tools/client/switch_prober.h"
#include "tools/launcher/process.h"

namespace snapknn::cli {
namespace {

struct NodeFlags {
  std::string name;
  std::string data_directory;
  net::Address client_address{"127.0.0.1", 7001};
  net::Address http_address{"127.0.0.1", 8001};
  net::Address peer_address{"127.0.0.1", 9001};
  std::string advertise_host;
  MetadataFlags metadata;
  uint32_t thread_count = CountUsableCores();
  uint64_t memory_limit_bytes = GetUsableMemoryBytes();
  uint64_t disk_limit_bytes = UINT64_MAX;
  std::string failure_domain = boost::asio::ip::host_name();
  std::string tls_directory;
  std::string credentials_file;
  bool is_insecure = false;
  std::chrono::milliseconds stop_timeout = 5min;
  double refit_turnover = IndexTuning().max_turnover;
  std::string category_prefix;
  std::string step_trace_file;
  ClusterConfig config;
};

void CheckListeners(const NodeFlags& flags) {
  if (flags.is_insecure) return;
  const std::string missing_tls = flags.tls_directory.empty() ? "--tls-directory" : "";
  const std::string missing_flags =
      flags.credentials_file.empty()
          ? missing_tls + (missing_tls.empty() ? "" : " and ") + "--credentials-file"
          : missing_tls;
  net::RequireSecureListener("--listen", flags.client_address, missing_flags);
  net::RequireSecureListener("--http-listen", flags.http_address, missing_flags);
  net::RequireSecureListener("--peer-listen", flags.peer_address, missing_tls);
}

node::NodeOptions CreateNodeOptions(const NodeFlags& flags) {
  const auto advertise = [&](const net::Address& address) {
    if (!net::IsLoopbackHost(address.host) && !flags.advertise_host.empty())
      return net::FormatAddress({flags.advertise_host, address.port});
    return net::FormatAddress(
        {net::IsWildcardHost(address.host) ? boost::asio::ip::host_name() : address.host, address.port});
  };
  const std::string peer_address = advertise(flags.peer_address);
  Tuning tuning = CreateTuning(flags.memory_limit_bytes, flags.thread_count);
  tuning.index.max_turnover = flags.refit_turnover;
  tuning.index.category_prefix = flags.category_prefix;
  return {.name = flags.name.empty() ? peer_address : flags.name,
          .peer_address = peer_address,
          .endpoint = advertise(flags.client_address),
          .http_endpoint = advertise(flags.http_address),
          .failure_domain = flags.failure_domain,
          .config = flags.config,
          .tuning = tuning};
}

// Anyone who reaches the peer port can start a handshake, and each holds up to 64 KiB with TLS.
// Handshakes may take a quarter of the `reserved_descriptor_count` that clients cannot use.
size_t GetMaxPeerHandshakeCount(const NodeFlags& flags, size_t reserved_descriptor_count) {
  const size_t handshake_bytes = flags.tls_directory.empty() ? 4 << 10 : 64 << 10;
  return std::max<size_t>(
      std::min<size_t>(flags.memory_limit_bytes / 32 / handshake_bytes, reserved_descriptor_count / 4),
      net::kChannelCount * flags.config.node_count);
}

// Compute jobs may run for minutes, and everything that must survive is durable, so the process does not
// unwind.
[[noreturn]] void ExitProcess(int exit_code) {
  spdlog::default_logger()->flush();
  std::_Exit(exit_code);
}

// Peers abandon and replace the lookups that a node does not answer, so a paused node resumes with a backlog
// that their own limits do not bound.
net::ReplyLimits CreateReplyLimits(const NodeFlags& flags) {
  const auto estimate_reply_bytes = [](uint8_t method, std::string_view request) -> std::optional<uint64_t> {
    if (static_cast<rpc::Method>(method) != rpc::Method::kLookup) return std::nullopt;
    return node::EstimateListReplyBytes(request);
  };
  return {.estimate_reply_bytes = estimate_reply_bytes,
          .max_reply_bytes = flags.memory_limit_bytes / 32,
          .queue_timeout = flags.config.failure_timeout};
}

void RunNode(const NodeFlags& flags) {
  ValidateConfig(flags.config);
  CheckListeners(flags);
  spdlog::info("using the {} kernel, {} compute threads and at most {} of memory",
               kernel::GetDefaultFilterKernel().name, flags.thread_count,
               FormatByteSize(flags.memory_limit_bytes));
  std::signal(SIGPIPE, SIG_IGN);
  const size_t descriptor_limit = launcher::RaiseOpenFileLimit();
  const server::ConnectionLimits connection_limits =
      server::ComputeConnectionLimits(descriptor_limit, 2 * net::kChannelCount * flags.config.node_count);
  if (connection_limits.client_count < server::kMaxClientConnections) {
    spdlog::warn("the limit of {} open files (RLIMIT_NOFILE) allows only {} client connections",
                 descriptor_limit, connection_limits.client_count);
  }

  std::optional<net::TlsContext> peer_tls;
  std::optional<net::TlsContext> client_tls;
  if (!flags.tls_directory.empty()) {
    peer_tls = net::CreateMutualTlsContext(flags.tls_directory);
    client_tls = net::CreateServerTlsContext(flags.tls_directory);
  }
  server::Credentials credentials;
  if (!flags.credentials_file.empty())
    credentials = server::Credentials(net::ReadSecretFile(flags.credentials_file));

  boost::asio::io_context context(1);
  PosixFileSystem file_system(flags.data_directory, flags.disk_limit_bytes);
  row_store::RowCache row_cache(row_store::CreateScratchFile(flags.data_directory),
                                row_store::RowCache::kDefaultChunkBytes, &file_system.GetQuota());
  // The monitor rebalances the cache once per second.
  row_cache.SetErasurePeriod(std::clamp<Duration>(flags.config.erase_timeout / 4, 1s, 1h) / 1s);
  row_store::ResourceMonitor monitor(flags.memory_limit_bytes, flags.thread_count, row_cache,
                                     file_system.GetQuota());
  SystemRuntime runtime(context, flags.thread_count);
  runtime.SetMemoryLimit(flags.memory_limit_bytes, [&] { return monitor.GetRequiredBytes(); });
  SetProcessMemoryLimit(flags.memory_limit_bytes);
  net::TcpTransport transport(
      runtime, {.listen_address = flags.peer_address,
                .tls = peer_tls ? &*peer_tls : nullptr,
                .silence_timeout = std::max<std::chrono::milliseconds>(flags.config.failure_timeout, 3s),
                .max_handshake_count = GetMaxPeerHandshakeCount(
                    flags, descriptor_limit - connection_limits.GetDescriptorCount()),
                .reply_limits = CreateReplyLimits(flags)});
  MetadataConnection metadata(context.get_executor(), flags.metadata, peer_tls ? &*peer_tls : nullptr);
  const node::NodeOptions options = CreateNodeOptions(flags);
  std::unique_ptr<StepTraceFile> step_trace;
  if (!flags.step_trace_file.empty())
    step_trace =
        std::make_unique<StepTraceFile>(flags.step_trace_file, [&] { return transport.GetSentByteCount(); });
  client::SwitchProber switch_prober(runtime);
  const std::unique_ptr<node::Node> node =
      node::StartNode(options, {runtime, transport, file_system, metadata.GetStore(), &row_cache,
                                step_trace.get(), switch_prober.CreateProbe()});

  server::FrontEnd front_end{runtime,
                             *node,
                             std::move(credentials),
                             client_tls ? &*client_tls : nullptr,
                             options.tuning.client_buffer_bytes,
                             connection_limits};
  if (client_tls) front_end.certificate_expiry_times = net::ReadCertificateExpiryTimes(flags.tls_directory);
  const net::Listener resp_listener(context.get_executor(), flags.client_address, [&](net::TcpSocket socket) {
    server::RespConnection::AcceptClient(front_end, std::move(socket));
  });
  server::ReadOnlyListener read_only_listener(front_end, context.get_executor(), flags.client_address);

  const net::Listener http_listener(context.get_executor(), flags.http_address, [&](net::TcpSocket socket) {
    server::AcceptHttpClient(front_end, std::move(socket));
  });

  boost::asio::signal_set signals(context, SIGTERM, SIGINT);
  std::stop_source evacuation_stop;
  signals.async_wait([&](boost::system::error_code, int signal_number) {
    if (signal_number == SIGINT) evacuation_stop.request_stop();
    signals.async_wait([&](boost::system::error_code, int) { evacuation_stop.request_stop(); });
    SpawnTask(runtime, [&]() -> Task<> {
      spdlog::info("shutting down");
      co_await node->EvacuateNode(flags.stop_timeout, evacuation_stop.get_token());
      co_await node->StopGracefully();
      co_await SleepFor(runtime, 20ms);  // The last replies leave the process.
      ExitProcess(0);
    });
  });
  spdlog::info("listening on {}", net::FormatAddress(flags.client_address));
  MarkLatencySensitiveThread();
  try {
    context.run();
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
  }
  ExitProcess(1);
}

}  // namespace

void AddNodeCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand("node", "Run one engine node");
  const auto flags = std::make_shared<NodeFlags>();
  command->add_option("--name", flags->name, "Unique and stable (default: the advertised peer address)");
  command->add_option("--data-directory", flags->data_directory, "Created if it is missing")
      ->type_name("DIR")
      ->required();
  AddMetadataFlags(*command, flags->metadata);
  command->add_option("--nodes", flags->config.node_count, "The nodes that a new cluster waits for")
      ->required();
  AddAddressFlag(*command, "--listen", flags->client_address, "The listener for Redis clients");
  AddAddressFlag(*command, "--http-listen", flags->http_address, "The listener for HTTP");
  AddAddressFlag(*command, "--peer-listen", flags->peer_address, "The listener for the other nodes");
  command->add_option("--advertise-host", flags->advertise_host, "How others reach this machine")
      ->type_name("HOST");
  command
      ->add_option(
          "--threads", flags->thread_count,
          "Compute threads, at most one per 50MB of --memory-limit (default: one per core of the CPU quota)")
      ->check(CLI::Range(1, 4096));
  AddLimitFlags(*command, flags->memory_limit_bytes, flags->disk_limit_bytes);
  command->add_option("--failure-domain", flags->failure_domain,
                      "Copies go to distinct domains (default: the host name)");
  command->add_option("--tls-directory", flags->tls_directory, "Use TLS on every connection")
      ->type_name("DIR");
  command->add_option("--credentials-file", flags->credentials_file, "Require a password from clients")
      ->type_name("FILE");
  command->add_flag("--insecure", flags->is_insecure,
                    "Allow listeners beyond loopback without TLS and passwords");
  AddDurationFlag(*command, "--stop-timeout", flags->stop_timeout,
                  "Longest handover of the node's work after SIGTERM; 0: none");
  command->add_option("--category-prefix", flags->category_prefix,
                      "Give each frequent label with this prefix, such as lang:, its own indexes");
  // The trace shows where the time of the rounds goes (journal/design/time-breakdown.md). It is off by
  // default, because the file grows without a limit. Turn it on for a benchmark, or to find what delays the
  // snapshots.
  command->add_option("--step-trace", flags->step_trace_file, "Append the times of every step to this file")
      ->type_name("FILE");
  // Only benchmarks need this flag (docs/benchmarks.md), so the help omits it.
  command->add_option("--refit-turnover", flags->refit_turnover)->check(CLI::PositiveNumber)->group("");
  AddConfigFlags(*command, flags->config);
  AddModelFlag(*command, flags->config.model)->group("Cluster settings");
  AddSettingsSources(*command);
  command->callback([flags] {
    flags->thread_count = LimitThreadCount(flags->thread_count, flags->memory_limit_bytes);
    RunNode(*flags);
  });
}

}  // namespace snapknn::cli

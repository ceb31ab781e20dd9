#include "tools/client/connection.h"

#include <absl/strings/str_split.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/json/parse.hpp>

#include "net/address.h"
#include "net/socket.h"
#include "net/tls.h"
#include "protocol/cluster_config.h"

namespace snapknn::client {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr auto kAsTuple = asio::as_tuple(asio::use_awaitable);
constexpr std::chrono::seconds kKeepAliveTime{3};

}  // namespace

struct ClientConnection::Streams {
  tcp::socket socket;
  std::optional<asio::ssl::stream<tcp::socket&>> tls;
  bool is_closed = false;
  bool has_received = false;
};

ClientConnection::ClientConnection(const asio::any_io_executor& executor, std::string endpoint,
                                   ClientOptions options)
    : endpoint_(std::move(endpoint)),
      options_(std::move(options)),
      streams_(std::make_unique<Streams>(tcp::socket(executor))) {}

ClientConnection::~ClientConnection() = default;

Task<> ClientConnection::Connect() {
  co_await OpenSession();
  co_await CheckClusterId();
}

Task<> ClientConnection::OpenSession() {
  const auto [host, port] = net::ParseAddress(endpoint_);
  tcp::resolver resolver(streams_->socket.get_executor());
  boost::system::error_code error;
  const auto addresses = resolver.resolve(host, std::to_string(port), error);
  CheckResult(error);
  CheckResult(std::get<0>(co_await asio::async_connect(streams_->socket, addresses, kAsTuple)));
  streams_->socket.set_option(tcp::no_delay(true));
  // Closing discards unsent bytes, so an abandoned request does not arrive after a partition.
  streams_->socket.set_option(tcp::socket::linger(/*e=*/true, /*t=*/0));
  // These probes find a vanished machine before the request timeout.
  net::SetKeepAlive(streams_->socket, kKeepAliveTime);
  net::SetSilenceTimeout(streams_->socket, options_.silence_timeout);
  if (!options_.tls_ca_file.empty() || !options_.tls_authority.empty()) co_await StartTls(host);
  if (options_.password.empty()) co_return;

  const RespReply reply = co_await ExchangeCommand({"AUTH", options_.password});
  if (reply.text.starts_with("WRONGPASS")) {
    throw Error(ErrorCode::kInvalid, "endpoint {} refused the password: {}", endpoint_, reply.text);
  }
  reply.ThrowIfError();
}

Task<> ClientConnection::CheckClusterId() {
  if (!options_.checks_cluster_id) co_return;
  RespReply reply = co_await ExchangeCommand({"INFO"});
  reply.ThrowIfError();
  std::string cluster_id;
  std::string model;
  for (absl::string_view line : absl::StrSplit(reply.GetString(), "\r\n")) {
    if (absl::ConsumePrefix(&line, "cluster_id:")) cluster_id = std::string(line);
    if (absl::ConsumePrefix(&line, "model:")) model = std::string(line);
  }
  if (const auto error = FindModelError("--model", options_.model, model); error && !options_.model.empty())
    throw Error(*error);
  if (!cluster_id.empty()) co_return options_.identity->CheckClusterId(endpoint_, cluster_id);
  // The node has never joined. Its status comes from the coordinator, or is an error that names the cause.
  reply = co_await ExchangeCommand({"KNN.STATUS", "NOPROBE"});
  reply.ThrowIfError();
  const boost::json::value status = boost::json::parse(reply.GetString());
  options_.identity->CheckClusterId(endpoint_, std::string(status.at("cluster_id").as_string()));
}

Task<RespReply> ClientConnection::ExchangeCommand(std::vector<std::string_view> arguments) {
  std::string command;
  AppendCommand(command, arguments);
  co_await Send(command);
  co_return co_await Receive();
}

Task<> ClientConnection::StartTls(const std::string& host) {
  asio::ssl::context context = options_.tls_authority.empty()
                                   ? net::CreateClientTlsContext(options_.tls_ca_file)
                                   : net::CreateClientTlsContextFromPem(options_.tls_authority);
  SSL* const session = streams_->tls.emplace(streams_->socket, context).native_handle();
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) != 1) {
    SNAPKNN_CHECK(SSL_set1_host(session, host.c_str()) == 1);
    SSL_set_tlsext_host_name(session, host.c_str());
  }
  const auto [error] = co_await streams_->tls->async_handshake(asio::ssl::stream_base::client, kAsTuple);
  if (const int64_t result = SSL_get_verify_result(session); result != X509_V_OK) {
    throw Error(ErrorCode::kInvalid, "the certificate of endpoint {} is not trusted: {}", endpoint_,
                X509_verify_cert_error_string(result));
  }
  CheckResult(error);
}

Task<> ClientConnection::Send(std::string_view bytes) {
  const auto [error, byte_count] =
      streams_->tls ? co_await asio::async_write(*streams_->tls, asio::buffer(bytes), kAsTuple)
                    : co_await asio::async_write(streams_->socket, asio::buffer(bytes), kAsTuple);
  CheckResult(error);
}

Task<RespReply> ClientConnection::Receive() {
  while (true) {
    if (std::optional<RespReply> reply = parser_.TakeReply()) co_return std::move(*reply);
    const std::span<char> space = parser_.GetFreeSpace();
    const asio::mutable_buffer buffer(space.data(), space.size());
    const auto [error, byte_count] = streams_->tls
                                         ? co_await streams_->tls->async_read_some(buffer, kAsTuple)
                                         : co_await streams_->socket.async_read_some(buffer, kAsTuple);
    if (error && !streams_->is_closed && !streams_->tls && !streams_->has_received) {
      throw Error(ErrorCode::kUnreachable,
                  "{} closed the connection without a reply; a secured cluster needs --tls-ca-file",
                  endpoint_);
    }
    CheckResult(error);
    streams_->has_received = true;
    parser_.CommitBytes(byte_count);
  }
}

void ClientConnection::Close() {
  streams_->is_closed = true;
  boost::system::error_code ignored;
  std::ignore = streams_->socket.close(ignored);
}

void ClientConnection::CheckResult(const boost::system::error_code& error) const {
  if (streams_->is_closed) throw Error(ErrorCode::kUnreachable, "the connection to {} is closed", endpoint_);
  if (error)
    throw Error(ErrorCode::kUnreachable, "the connection to {} failed: {}", endpoint_, error.message());
}

}  // namespace snapknn::client

// Measures the CPU time of sending requests between two transports over loopback, both ends included.
#include <benchmark/benchmark.h>

#include "base/system_runtime.h"
#include "net/tcp_transport.h"

namespace snapknn::net {
namespace {

void SendRequests(benchmark::State& state) {
  boost::asio::io_context context(1);
  SystemRuntime runtime(context, 1);
  TcpTransport sender(runtime, {.listen_address = {"127.0.0.1", 0}});
  TcpTransport receiver(runtime, {.listen_address = {"127.0.0.1", 0}});
  receiver.SetHandler(
      [](uint8_t, const std::string&, const Callback<std::string>& reply) { reply(std::string()); });
  const Destination destination{FormatAddress({"127.0.0.1", receiver.GetPort()})};
  const SharedBytes request = ShareBytes(std::string(state.range(0), 'x'));
  for (auto _ : state) {
    bool is_answered = false;
    sender.StartCall(destination, Channel::kBulk, 0, request, [&](Result<std::string> reply) {
      SNAPKNN_CHECK(reply.IsOk());
      is_answered = true;
    });
    while (!is_answered) context.run_one();
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(SendRequests)->RangeMultiplier(16)->Range(4 << 10, 16 << 20);

}  // namespace
}  // namespace snapknn::net

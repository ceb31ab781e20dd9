#include "metadata/sync_durations.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "metadata/http_connection.h"

namespace snapknn::metadata {
namespace {

constexpr int kMaxPollCount = 8;

struct SyncTotals {
  double count = 0;
  double seconds = 0;
};

double ParseMetric(const std::string& metrics, const std::string& name) {
  for (absl::string_view line : absl::StrSplit(metrics, '\n')) {
    if (double value = 0; absl::ConsumePrefix(&line, name) && absl::SimpleAtod(line, &value)) return value;
  }
  throw Error(ErrorCode::kUnreachable, "the response lacks the metric {}", name);
}

Task<SyncTotals> FetchSyncTotals(HttpConnection& etcd, Duration timeout) {
  const HttpResponse response =
      co_await etcd.SendRequest({boost::beast::http::verb::get, "/metrics", 11}, timeout);
  co_return SyncTotals{.count = ParseMetric(response.body(), "etcd_disk_wal_fsync_duration_seconds_count"),
                       .seconds = ParseMetric(response.body(), "etcd_disk_wal_fsync_duration_seconds_sum")};
}

struct Measurement {
  std::optional<HttpConnection> etcd;
  std::optional<SyncTotals> initial_totals;
};

}  // namespace

Task<SyncDurations> MeasureSyncDurations(Runtime& runtime, EtcdClient& cluster,
                                         std::vector<std::string> endpoints, boost::asio::ssl::context* tls,
                                         Duration max_duration, EtcdCallOptions options) {
  std::vector<Measurement> measurements(endpoints.size());
  co_await RunConcurrently(runtime, endpoints.size(), [&](size_t index) -> Task<> {
    Measurement& measurement = measurements[index];
    measurement.etcd.emplace(runtime.GetExecutor(), net::ParseAddress(endpoints[index]), tls);
    Result<SyncTotals> totals = co_await CatchError(FetchSyncTotals(*measurement.etcd, options.timeout));
    if (totals.IsOk()) measurement.initial_totals = totals.GetValue();
  });

  // etcd lists the alarms through its log.
  const bool has_committed =
      (co_await CatchError(cluster.CallMethod("/v3/maintenance/alarm", {}, options))).IsOk();
  const Duration deadline = runtime.GetMonotonicTime() + max_duration;
  SyncDurations durations;
  co_await RunConcurrently(runtime, endpoints.size(), [&](size_t index) -> Task<> {
    Measurement& measurement = measurements[index];
    if (!measurement.initial_totals) co_return;
    while (true) {
      const bool is_last_poll = !has_committed || runtime.GetMonotonicTime() >= deadline;
      Result<SyncTotals> totals = co_await CatchError(FetchSyncTotals(*measurement.etcd, options.timeout));
      if (!totals.IsOk()) co_return;
      if (const double count = totals.GetValue().count - measurement.initial_totals->count; count > 0) {
        const double seconds = (totals.GetValue().seconds - measurement.initial_totals->seconds) / count;
        durations[endpoints[index]] = std::chrono::duration_cast<Duration>(seconds * 1s);
        co_return;
      }
      if (is_last_poll) break;
      co_await SleepFor(runtime, max_duration / kMaxPollCount);
    }
    if (has_committed) durations[endpoints[index]] = max_duration;
  });
  co_return durations;
}

}  // namespace snapknn::metadata

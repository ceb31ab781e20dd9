// What the benchmark observes of a snapshot, and the figures that it reports.
#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <span>
#include <string_view>

#include "protocol/api.pb.h"
#include "tools/benchmarking/latency_histogram.h"
#include "tools/benchmarking/snapshot_checker.h"
#include "tools/benchmarking/usage_meter.h"

namespace snapknn::benchmarking {

struct Measurement {
  std::string_view stage;
  pb::SnapshotRecord record;
  Usage usage;
  // The cluster's CPU time while the lists were sampled, if `usage` excludes it.
  double sampling_core_seconds = 0;
  // From the request, or from the scheduled cutoff, until the client saw the snapshot.
  double delay_seconds = 0;
  Clock::time_point publication_time;  // The client saw the snapshot at this time.
  uint64_t user_write_count = 0;
  uint64_t exclusion_count = 0;
  // The next three leave out a bulk write. They last from the sending of a write to its acknowledgment, from
  // the acknowledgment to the publication, and from the first attempt to the publication.
  LatencyHistogram write_latencies;
  LatencyHistogram visibility_latencies;
  LatencyHistogram end_to_end_latencies;
  LatencyHistogram lookup_latencies;
  std::optional<SampleStatistics> sample;
};

struct ReportOptions {
  uint64_t broadcast_bytes_per_item = 0;
  bool has_loopback_bytes = false;
  bool are_samples_verified = true;
  std::span<const Measurement>
      steady_measurements;  // If there are any, the CPU time is compared with theirs.
};

// Returns the figures of one or more snapshots by name. docs/benchmarks.md defines each.
boost::json::object SummarizeMeasurements(std::span<const Measurement> measurements,
                                          const ReportOptions& options);

// Returns only the figures of lookups. Their count is the total.
boost::json::object SummarizeLookups(const LatencyHistogram& latencies);

}  // namespace snapknn::benchmarking

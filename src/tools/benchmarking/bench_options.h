// The parameters of a benchmark. docs/benchmarks.md describes the method.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tools/workload/synthetic_source.h"

namespace snapknn::benchmarking {

struct BenchOptions {
  uint64_t seed = 1;
  workload::Distribution distribution = workload::Distribution::kOverlapping;
  std::filesystem::path users_file;  // Both or neither. They replace `distribution`.
  std::filesystem::path items_file;

  // The user and item counts are `scale` times the full size. So are the change rates, except in a slice.
  double scale = 0.001;
  bool is_slice = false;
  // Each of these overrides one field of WorkloadSize.
  std::optional<uint64_t> user_count, item_count, insert_count, expiry_count, user_update_count;
  std::optional<double> lookup_rate;

  std::vector<std::string> scenarios{"steady"};
  uint32_t snapshot_count = 10;  // Of a steady, sparse or sustained stage.
  uint32_t warmup_snapshot_count = 2;
  bool uses_expire_times = false;
  uint64_t viral_item_count = 50'000;
  double fan_share = 1.0 / 15;
  double sparse_share = 0.075;
  double edge_share = 0.001;
  double zipf_exponent = 1;

  uint32_t sample_size = 1000;  // 0 disables verification.
  uint32_t verify_period = 1;   // Of the steady snapshots, every verify_period-th and the last are verified.
  uint32_t thread_count = 8;    // For writing and for brute force.
  // Cross-checks network_bytes. Off, because the kernel also counts all other programs; turn it on in a
  // network namespace of its own (journal/measurements.md).
  bool counts_loopback = false;
};

struct WorkloadSize {
  uint64_t user_count = 0;
  uint64_t item_count = 0;
  // Per snapshot.
  uint64_t insert_count = 0;
  uint64_t expiry_count = 0;
  uint64_t user_update_count = 0;
  double lookup_rate = 0;  // Per second.
};

// Applies the scale and the overrides. The change rates are per `snapshot_interval`, or per 30 s if it is 0.
// Throws Error(kInvalid) for a value outside its limits.
WorkloadSize ComputeWorkloadSize(const BenchOptions& options, std::chrono::milliseconds snapshot_interval);

}  // namespace snapknn::benchmarking

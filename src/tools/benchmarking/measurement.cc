#include "tools/benchmarking/measurement.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>

namespace snapknn::benchmarking {
namespace {

using Record = pb::SnapshotRecord;
using Quantiles = std::initializer_list<std::pair<std::string_view, double>>;

double GetCoreSeconds(const Measurement& entry) { return entry.usage.core_seconds; }

class Summary {
 public:
  explicit Summary(std::span<const Measurement> measurements) : measurements_(measurements) {}

  void AddCpuFigures() {
    const auto get_busiest = [](const Measurement& entry) { return entry.usage.busiest_node_core_seconds; };
    figures["snapshot_count"] = measurements_.size();
    figures["core_seconds"] = ComputeMean(GetCoreSeconds);
    figures["core_seconds_max"] = ComputeMax(GetCoreSeconds);
    figures["sampling_core_seconds"] = ComputeMean(&Measurement::sampling_core_seconds);
    figures["busiest_node_core_seconds"] = ComputeMean(get_busiest);
    AddRatio("cpu_skew", ComputeMean(get_busiest),
             ComputeMean([](const Measurement& entry) { return entry.usage.mean_node_core_seconds; }));
    figures["resident_bytes"] =
        ComputeMax([](const Measurement& entry) { return entry.usage.resident_bytes; });
    if (const Usage& usage = measurements_.back().usage; usage.peak_resident_bytes > 0) {
      figures["peak_resident_bytes"] = usage.peak_resident_bytes;
      figures["peak_node_resident_bytes"] = usage.peak_node_resident_bytes;
    }
  }

  void AddComparison(const Summary& steady) {
    const double core_seconds = ComputeMean(GetCoreSeconds);
    const double steady_core_seconds = steady.ComputeMean(GetCoreSeconds);
    AddRatio("core_seconds_over_steady", core_seconds, steady_core_seconds);
    const double exclusion_count = ComputeMean(&Measurement::exclusion_count);
    const double added_bytes = static_cast<double>(measurements_.back().usage.resident_bytes) -
                               static_cast<double>(steady.measurements_.back().usage.resident_bytes);
    AddRatio("core_microseconds_per_exclusion", 1e6 * (core_seconds - steady_core_seconds), exclusion_count);
    AddRatio("memory_per_exclusion", added_bytes,
             exclusion_count * static_cast<double>(measurements_.size()));
    AddRatio("refills_per_exclusion", ComputeRecordMean(&Record::refill_count), exclusion_count);
  }

  void AddNetworkFigures(const ReportOptions& options) {
    const double insert_count = ComputeRecordMean(&Record::inserted_item_count);
    figures["network_bytes"] = ComputeRecordMean(&Record::network_bytes);
    if (options.has_loopback_bytes) {
      figures["loopback_bytes"] =
          ComputeMean([](const Measurement& entry) { return entry.usage.loopback_bytes; });
    }
    figures["broadcast_bytes"] = insert_count * static_cast<double>(options.broadcast_bytes_per_item);
    AddRatio("item_fan_out", ComputeRecordMean(&Record::item_delivery_count), insert_count);
    AddRatio("search_fan_out", ComputeRecordMean(&Record::search_delivery_count),
             ComputeRecordMean(&Record::search_count));
    AddRatio("ball_copies_per_user", ComputeRecordMean(&Record::ball_copy_count),
             ComputeRecordMean(&Record::user_count));
  }

  void AddPlacementFigures() {
    uint64_t moved_bytes = 0;
    for (const Measurement& entry : measurements_) moved_bytes += entry.usage.moved_bytes;
    figures["moved_bytes"] = moved_bytes;
    figures["live_node_count"] = measurements_.back().usage.live_node_count;
    figures["disk_skew"] = measurements_.back().usage.disk_skew;
  }

  void AddWorkFigures() {
    for (const char* name : {"region_count", "inserted_item_count", "removed_item_count", "hot_item_count",
                             "shortened_list_count", "search_count", "refill_count", "repair_count",
                             "scanned_pair_count", "round_count"}) {
      const auto* const field = Record::GetDescriptor()->FindFieldByName(name);
      figures[name] = ComputeMean([field](const Measurement& entry) {
        return Record::GetReflection()->GetUInt64(entry.record, field);
      });
    }
    AddRatio("searched_user_share", ComputeRecordMean(&Record::search_count),
             ComputeRecordMean(&Record::user_count));
    figures["exclusion_count"] = ComputeMean(&Measurement::exclusion_count);
    AddRatio("user_writes_per_second", ComputeMean(&Measurement::user_write_count),
             ComputeMean([](const Measurement& entry) { return entry.usage.seconds; }));
  }

  void AddLatencyFigures() {
    std::vector<uint64_t> lags;
    for (const Measurement& entry : measurements_) lags.push_back(entry.record.lag_ms());
    std::ranges::sort(lags);
    for (const auto& [name, quantile] :
         Quantiles{{"lag_p50_ms", 0.5}, {"lag_p99_ms", 0.99}, {"lag_max_ms", 1}}) {
      figures[name] = lags[static_cast<size_t>(std::ceil(quantile * static_cast<double>(lags.size()))) - 1];
    }
    figures["delay_max_ms"] = 1000 * ComputeMax(&Measurement::delay_seconds);
    AddQuantiles(&Measurement::write_latencies, {{"write_p50_ms", 0.5}, {"write_p99_ms", 0.99}});
    AddQuantiles(&Measurement::visibility_latencies,
                 {{"visibility_p50_ms", 0.5}, {"visibility_p99_ms", 0.99}});
    AddQuantiles(&Measurement::end_to_end_latencies, {{"end_to_end_p50_ms", 0.5}, {"end_to_end_max_ms", 1}});
    AddLookupFigures();
  }

  void AddLookupFigures() {
    AddQuantiles(
        &Measurement::lookup_latencies,
        {{"lookup_p50_ms", 0.5}, {"lookup_p99_ms", 0.99}, {"lookup_p999_ms", 0.999}, {"lookup_max_ms", 1}});
    figures["lookup_count"] =
        ComputeMean([](const Measurement& entry) { return entry.lookup_latencies.GetCount(); });
  }

  void AddSampleFigures(const std::string& prefix) {
    std::vector<SampleStatistics> samples;
    for (const Measurement& entry : measurements_) {
      if (entry.sample) samples.push_back(*entry.sample);
    }
    figures[prefix + "_snapshot_count"] = samples.size();
    const auto add_mean = [&](std::string_view name, auto field) {
      double sum = 0;
      for (const SampleStatistics& sample : samples) sum += static_cast<double>(sample.*field);
      AddRatio(name, sum, static_cast<double>(samples.size()));
    };
    add_mean(prefix + "_user_count", &SampleStatistics::user_count);
    add_mean(prefix + "_changed_user_count", &SampleStatistics::changed_user_count);
    add_mean("changed_user_share", &SampleStatistics::changed_user_share);
    add_mean("lost_neighbor_user_share", &SampleStatistics::lost_neighbor_user_share);
    add_mean("viral_user_share", &SampleStatistics::viral_user_share);
    add_mean("mean_last_score", &SampleStatistics::mean_last_score);
  }

  void AddPhaseFigures() {
    std::map<std::string, double> sums;
    for (const Measurement& entry : measurements_) {
      for (const auto& [phase, seconds] : entry.usage.phase_seconds) sums[phase] += seconds;
    }
    for (const auto& [phase, seconds] : sums) {
      if (seconds > 0)
        AddRatio("phase_" + phase + "_ms", 1000 * seconds, static_cast<double>(measurements_.size()));
    }
  }

  boost::json::object figures;

 private:
  using Getter = std::function<double(const Measurement&)>;

  double ComputeMean(const Getter& get_value) const {
    double sum = 0;
    for (const Measurement& entry : measurements_) sum += get_value(entry);
    return sum / static_cast<double>(measurements_.size());
  }

  double ComputeMax(const Getter& get_value) const {
    return get_value(*std::ranges::max_element(measurements_, {}, get_value));
  }

  double ComputeRecordMean(uint64_t (Record::*get_field)() const) const {
    return ComputeMean([get_field](const Measurement& entry) { return (entry.record.*get_field)(); });
  }

  void AddRatio(std::string_view name, double numerator, double denominator) {
    if (denominator > 0) figures[name] = numerator / denominator;
  }

  void AddQuantiles(LatencyHistogram Measurement::* field, Quantiles quantiles) {
    LatencyHistogram histogram;
    for (const Measurement& entry : measurements_) histogram.AddHistogram(entry.*field);
    if (histogram.GetCount() == 0) return;
    for (const auto& [name, quantile] : quantiles) figures[name] = histogram.ComputeQuantileMs(quantile);
  }

  std::span<const Measurement> measurements_;
};

}  // namespace

boost::json::object SummarizeMeasurements(std::span<const Measurement> measurements,
                                          const ReportOptions& options) {
  Summary summary(measurements);
  summary.AddCpuFigures();
  if (!options.steady_measurements.empty()) summary.AddComparison(Summary(options.steady_measurements));
  summary.AddNetworkFigures(options);
  summary.AddPlacementFigures();
  summary.AddLatencyFigures();
  summary.AddWorkFigures();
  summary.AddSampleFigures(options.are_samples_verified ? "verified" : "recorded");
  summary.AddPhaseFigures();
  return std::move(summary.figures);
}

boost::json::object SummarizeLookups(const LatencyHistogram& latencies) {
  const Measurement measurement{.lookup_latencies = latencies};
  Summary summary({&measurement, 1});
  summary.AddLookupFigures();
  return std::move(summary.figures);
}

}  // namespace snapknn::benchmarking

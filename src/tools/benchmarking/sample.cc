#include "tools/benchmarking/sample.h"

#include <algorithm>
#include <boost/icl/interval_map.hpp>
#include <boost/json.hpp>
#include <deque>
#include <numeric>
#include <set>

#include "base/bytes.h"
#include "base/error.h"
#include "tools/formats/mapped_file.h"
#include "tools/formats/output_file.h"
#include "tools/verify/list_sample.h"

namespace snapknn::benchmarking {
namespace {

namespace json = boost::json;

constexpr int64_t kFormatVersion = 2;
constexpr uint64_t kItemsPerTask = 8192;

template <typename T>
T ReadField(const json::value& object, std::string_view name) {
  return json::value_to<T>(object.at(name));
}

// Scores are stored as their bits, because they are compared exactly.
json::object EncodeUser(const SampledUser& entry) {
  return {{"id", entry.user.user_id},
          {"version", uint32_t{entry.user.version.number}},
          {"kind", static_cast<int>(entry.user.version.kind)},
          {"excluded_item_ids", json::value_from(entry.excluded_item_ids)},
          {"item_ids", json::value_from(entry.list.item_ids)},
          {"score_bits", json::value_from(CopyArray<uint64_t>(ViewBytes(entry.list.scores)))}};
}

SampledUser DecodeUser(const json::value& entry) {
  using Ids = std::vector<uint64_t>;
  const UserVersion version{ReadField<uint32_t>(entry, "version"),
                            static_cast<UserKind>(ReadField<uint8_t>(entry, "kind"))};
  return {
      {ReadField<uint64_t>(entry, "id"), version},
      ReadField<Ids>(entry, "excluded_item_ids"),
      {ReadField<Ids>(entry, "item_ids"), CopyArray<double>(ViewBytes(ReadField<Ids>(entry, "score_bits")))}};
}

json::object EncodeDataset(const DatasetSettings& settings) {
  return {{"seed", settings.seed},
          {"workload", workload::GetDistributionName(settings.distribution)},
          {"users_file", settings.users_file.string()},
          {"items_file", settings.items_file.string()},
          {"dimension", settings.dimension},
          {"window_item_count", settings.window_item_count},
          {"first_drifting_row", settings.first_drifting_row},
          {"first_one_hot_row", settings.first_one_hot_row},
          {"filters", GetFilterWorkloadName(settings.filters)}};
}

DatasetSettings DecodeDataset(const json::value& settings) {
  return {.seed = ReadField<uint64_t>(settings, "seed"),
          .distribution = workload::ParseDistribution(ReadField<std::string>(settings, "workload")),
          .users_file = ReadField<std::string>(settings, "users_file"),
          .items_file = ReadField<std::string>(settings, "items_file"),
          .dimension = ReadField<uint32_t>(settings, "dimension"),
          .window_item_count = ReadField<uint64_t>(settings, "window_item_count"),
          .first_drifting_row = ReadField<uint64_t>(settings, "first_drifting_row"),
          .first_one_hot_row = ReadField<uint64_t>(settings, "first_one_hot_row"),
          .filters = ParseFilterWorkload(ReadField<std::string>(settings, "filters"))};
}

verify::ListSample ReadSampledLists(const Sample& sample, const Dataset& dataset) {
  verify::ListSample lists{.snapshot = sample.snapshot};
  std::vector<UserUpdate> users;
  for (const SampledUser& entry : sample.users) {
    users.push_back(entry.user);
    lists.excluded_item_ids.push_back(entry.excluded_item_ids);
    lists.user_ids.push_back(entry.user.user_id);
    lists.lists.push_back(entry.list);
  }
  lists.user_vectors = dataset.ReadUsers(users);
  lists.filters = dataset.GetLabelSource().CreateFilters(lists.user_ids);
  return lists;
}

// All of `samples` have the same data set and metric.
void VerifyInOnePass(std::span<const Sample> samples, ParallelRunner& runner) {
  using Instances = std::set<verify::BruteForce*>;
  using Interval = boost::icl::interval<uint64_t>;
  const Dataset dataset(samples.front().dataset);
  std::vector<verify::ListSample> actual;
  std::deque<verify::BruteForce> expected;
  boost::icl::interval_map<uint64_t, Instances> instances_by_item;
  for (const Sample& sample : samples) {
    const verify::ListSample& lists = actual.emplace_back(ReadSampledLists(sample, dataset));
    expected.emplace_back(Space{dataset.GetDimension(), sample.metric}, sample.k, lists.user_vectors,
                          lists.excluded_item_ids, lists.filters);
    for (const auto& [first_id, end_id] : sample.item_ranges)
      instances_by_item.add({Interval::right_open(first_id, end_id), Instances{&expected.back()}});
  }

  std::vector<std::pair<IdRange, const Instances*>> tasks;
  for (const auto& [interval, instances] : instances_by_item) {
    for (uint64_t id = interval.lower(); id < interval.upper(); id += kItemsPerTask)
      tasks.emplace_back(IdRange(id, std::min(id + kItemsPerTask, interval.upper())), &instances);
  }
  runner.RunTasks(tasks.size(), [&](size_t task) {
    const auto& [range, instances] = tasks[task];
    std::vector<uint64_t> item_ids(range.second - range.first);
    std::iota(item_ids.begin(), item_ids.end(), range.first);
    verify::BruteForce::AddItemsToAll(std::vector(instances->begin(), instances->end()), item_ids,
                                      dataset.ReadItems(item_ids),
                                      dataset.GetLabelSource().CreateLabels(item_ids).GetColumn());
  });
  for (size_t index = 0; index < samples.size(); ++index)
    verify::CompareLists(actual[index], expected[index]);
}

}  // namespace

void VerifySamples(std::span<const Sample> samples, ParallelRunner& runner) {
  while (!samples.empty()) {
    const auto end = std::ranges::find_if(samples, [&](const Sample& sample) {
      return sample.dataset != samples.front().dataset || sample.metric != samples.front().metric;
    });
    VerifyInOnePass({samples.begin(), end}, runner);
    samples = {end, samples.end()};
  }
}

void WriteSampleFile(const Sample& sample, const std::filesystem::path& path) {
  json::array users;
  for (const SampledUser& entry : sample.users) users.push_back(EncodeUser(entry));
  const json::object contents{{"format_version", kFormatVersion},
                              {"snapshot", sample.snapshot},
                              {"metric", GetMetricName(sample.metric)},
                              {"k", sample.k},
                              {"dataset", EncodeDataset(sample.dataset)},
                              {"item_ranges", json::value_from(sample.item_ranges)},
                              {"users", std::move(users)}};
  formats::OutputFile file(path, formats::OutputFile::Mode::kCreatePrivate);
  file.AppendBytes(json::serialize(contents));
  file.Commit();
}

Sample ReadSampleFile(const std::filesystem::path& path) {
  const formats::MappedFile file(path);
  try {
    const json::value contents = json::parse(file.GetBytes());
    if (const auto version = ReadField<int64_t>(contents, "format_version"); version != kFormatVersion)
      throw Error(ErrorCode::kInvalid, "format_version is {}, but must be {}", version, kFormatVersion);
    Sample sample{.snapshot = ReadField<uint64_t>(contents, "snapshot"),
                  .metric = ParseMetric(ReadField<std::string>(contents, "metric")),
                  .k = ReadField<uint32_t>(contents, "k"),
                  .dataset = DecodeDataset(contents.at("dataset")),
                  .item_ranges = ReadField<std::vector<IdRange>>(contents, "item_ranges")};
    for (const json::value& entry : contents.at("users").as_array())
      sample.users.push_back(DecodeUser(entry));
    return sample;
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalid, "{} is not a file of --record-samples: {}", path.string(), error.what());
  }
}

}  // namespace snapknn::benchmarking

// Compares the samples of this build with those of the releases in wire_format.txt, whose lines are
// "CLUSTER_VERSION NAME = VALUE". With SNAPKNN_PIN_SAMPLES set, the first test appends the new samples.
#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>
#include <regex>

#include "compatibility/wire_samples.h"
#include "protocol/release.h"

namespace snapknn::compatibility::wire_format_test {
namespace {

constexpr const char* kPinnedPath = SNAPKNN_SOURCE_DIRECTORY "/../tests/compatibility/wire_format.txt";

struct PinnedSample {
  uint32_t version;
  std::string value;
};

std::map<std::string, PinnedSample> ReadPinnedSamples() {
  const std::regex pattern(R"((\d+) (.+) = (.+))");
  std::map<std::string, PinnedSample> samples;
  std::ifstream file(kPinnedPath);
  std::smatch match;
  for (std::string line; std::getline(file, line);) {
    EXPECT_TRUE(std::regex_match(line, match, pattern)) << line;
    samples[match.str(2)] = {static_cast<uint32_t>(std::stoul(match.str(1))), match.str(3)};
  }
  return samples;
}

// Returns the methods, batch kinds, steps and clauses that the oldest version of `release` lacks, and that
// have no gate of their version.
std::vector<std::string> ListUngatedSamples(const std::map<std::string, PinnedSample>& samples,
                                            const Release& release) {
  std::map<std::string, uint32_t> gates;
  for (const auto& [method, version] : release.method_versions)
    gates["method " + std::to_string(method)] = version;
  for (const auto& [kind, version] : release.batch_kind_versions)
    gates["batch kind " + std::to_string(kind)] = version;
  for (const auto& [name, version] : release.field_versions) gates["field " + name] = version;
  const std::regex pattern(R"(method .*|batch kind .*|field snapknn\.pb\.(WriteRequest|AdminRequest)\..*)");
  std::vector<std::string> names;
  for (const auto& [name, sample] : samples) {
    const bool needs_gate = std::regex_match(name, pattern) || sample.value.ends_with(" in step");
    if (needs_gate && sample.version > release.cluster_versions.min && gates[name] != sample.version)
      names.push_back(name);
  }
  return names;
}

TEST(WireFormatTest, EverySampleIsPinned) {
  const auto pinned_samples = ReadPinnedSamples();
  const bool appends = std::getenv("SNAPKNN_PIN_SAMPLES") != nullptr;  // NOLINT(concurrency-mt-unsafe)
  for (const auto& [name, value] : CreateWireSamples()) {
    if (pinned_samples.contains(name)) continue;
    if (appends) {
      std::ofstream(kPinnedPath, std::ios::app)
          << GetCurrentRelease().cluster_versions.max << ' ' << name << " = " << value << '\n';
    } else {
      ADD_FAILURE()
          << name
          << " is new. If it follows docs/internals/compatibility.md, rerun with SNAPKNN_PIN_SAMPLES=1";
    }
  }
}

TEST(WireFormatTest, NoPinnedSampleHasChanged) {
  auto samples = CreateWireSamples();
  const auto pinned_samples = ReadPinnedSamples();
  ASSERT_FALSE(pinned_samples.empty());
  for (const auto& [name, pinned] : pinned_samples) EXPECT_EQ(samples[name], pinned.value) << name;
}

TEST(WireFormatTest, WhatThePreviousReleaseLacksHasAGate) {
  EXPECT_THAT(ListUngatedSamples(ReadPinnedSamples(), GetCurrentRelease()), testing::IsEmpty());

  const std::map<std::string, PinnedSample> samples{
      {"batch kind 40", {8}},
      {"field snapknn.pb.NodeStatus.new", {8}},
      {"field snapknn.pb.StepRequest.new", {8, "30 Empty in step"}},
      {"field snapknn.pb.WriteRequest.new", {8}},
      {"method 1", {7}},
      {"method 90", {8}},
      {"method 91", {8}}};
  EXPECT_THAT(ListUngatedSamples(samples, {.cluster_versions = {7, 8}, .method_versions = {{91, 8}}}),
              testing::ElementsAre("batch kind 40", "field snapknn.pb.StepRequest.new",
                                   "field snapknn.pb.WriteRequest.new", "method 90"));
}

}  // namespace
}  // namespace snapknn::compatibility::wire_format_test

#include "compatibility/wire_samples.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <filesystem>
#include <fstream>
#include <regex>

#include "engine/rows/exchange.h"
#include "engine/rows/partition_page.h"
#include "engine/shard/neighbor_list.h"
#include "engine/shard/user_edit.h"
#include "index/row_checksum.h"
#include "index/tag.h"
#include "net/frame.h"
#include "node/lookup/list_reader.h"
#include "partition/region_map.h"
#include "protocol/labels.h"
#include "protocol/write_request.h"
#include "segments/inventory.h"
#include "segments/segment_assembler.h"

namespace snapknn::compatibility {
namespace {

using Samples = std::map<std::string, std::string>;
using google::protobuf::Descriptor;
using google::protobuf::EnumDescriptor;

const std::filesystem::path kSourceDirectory = SNAPKNN_SOURCE_DIRECTORY;

template <typename T>
std::string FormatBytes(const T& value) {
  if constexpr (std::is_convertible_v<T, std::string_view>) {
    return absl::BytesToHexString(std::string(value));
  } else {
    return FormatBytes(ViewBytes(std::span(&value, 1)));
  }
}

// C++ cannot list the values of an enum, so this function reads them from `header`.
void AddEnumValues(Samples& samples, const std::string& prefix, const std::string& header) {
  const std::regex pattern(R"(^  (k\w+) = (\d+),.*)");
  std::ifstream file(kSourceDirectory / header);
  std::smatch match;
  for (std::string line; std::getline(file, line);) {
    if (std::regex_match(line, match, pattern)) samples[prefix + match.str(2)] = match.str(1);
  }
}

void AddEnum(Samples& samples, const EnumDescriptor& type) {
  for (int index = 0; index < type.value_count(); ++index)
    samples["enum value " + type.value(index)->full_name()] = std::to_string(type.value(index)->number());
}

// The names count too, because JSON carries them.
void AddMessage(Samples& samples, const Descriptor& type) {
  for (int index = 0; index < type.field_count(); ++index) {
    const auto& field = *type.field(index);
    samples["field " + field.full_name()] =
        fmt::format("{} {}{}{}", field.number(), field.is_repeated() ? "repeated " : "",
                    field.message_type() != nullptr ? field.message_type()->name() : field.type_name(),
                    field.containing_oneof() != nullptr ? " in " + field.containing_oneof()->name() : "");
  }
  for (int index = 0; index < type.nested_type_count(); ++index)
    AddMessage(samples, *type.nested_type(index));
  for (int index = 0; index < type.enum_type_count(); ++index) AddEnum(samples, *type.enum_type(index));
}

void AddSchemas(Samples& samples) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(kSourceDirectory)) {
    if (entry.path().extension() != ".proto") continue;
    const std::string name = entry.path().lexically_relative(kSourceDirectory);
    const auto* file = google::protobuf::DescriptorPool::generated_pool()->FindFileByName(name);
    if (file == nullptr) throw Error(ErrorCode::kInvalid, "{} is not linked into this test", name);
    for (int index = 0; index < file->message_type_count(); ++index)
      AddMessage(samples, *file->message_type(index));
    for (int index = 0; index < file->enum_type_count(); ++index) AddEnum(samples, *file->enum_type(index));
  }
}

// Every third node of a cluster with several regions is down.
pb::Placement CreatePlacement(uint32_t node_count, uint32_t shard_count) {
  constexpr uint32_t kRegionCount = 5;
  pb::Placement placement;
  placement.set_epoch(0x0102030405060708);
  placement.mutable_schema()->set_shard_count(shard_count);
  for (uint32_t region = 0; region < std::min(kRegionCount, node_count); ++region)
    placement.mutable_plan()->add_groups();
  for (rpc::NodeId node = 0; node < node_count; ++node) {
    const bool is_live = node < kRegionCount || node % 3 != 0;
    placement.add_members()->set_incarnation(is_live ? 1 : 0);
    if (is_live)
      placement.mutable_plan()->mutable_groups(static_cast<int>(node % kRegionCount))->add_nodes(node);
  }
  for (pb::Plan::Group& group : *placement.mutable_plan()->mutable_groups()) {
    const uint32_t weight = group.nodes_size();
    group.set_weight(weight);
    for (uint32_t rank = 0; rank < weight; ++rank) group.add_shard_counts((shard_count + rank) / weight);
  }
  return placement;
}

// The sample is a whole message with one row. Its attribute's fields have distinct values in their order.
template <typename Type>
void AddBatchRows(Samples& samples, std::span<const typename Type::Attribute> attributes = {}) {
  const rpc::Topology topology(CreatePlacement(1, 1));
  engine::Outbox outbox(topology, 0, false);
  const std::array<uint64_t, 1> ids{0x11};
  const std::array vector{1.0F};
  outbox.SendRows<Type>({ids, vector, attributes}, 0,
                        {.plan = 0x21, .region = 0x22, .shard = 0x23, .limit = 0x24});
  samples[fmt::format("batch kind {}", Type::kKind)] =
      FormatBytes(*outbox.TakeLocalMessages().at(0).buffer.ReadBytes());
}

template <typename... Types>
void AddBatches(Samples& samples, const auto& attribute) {
  (AddBatchRows<Types>(samples, std::span(&attribute, 1)), ...);
}

void AddBatchKinds(Samples& samples) {
  using namespace engine;  // NOLINT(google-build-using-namespace)
  AddBatches<ItemInserts>(samples, ItemInsert{.position = 1, .expire_time_ms = 2});
  AddBatches<ItemUpdates, ItemExpiries, UserWrites, UserDeletions, ItemRelabels, FilterWrites>(samples,
                                                                                               Position{1});
  AddBatches<Exclusions>(samples, Exclusion{.position = 1, .pair_index = 2, .item_id = 3});
  AddBatches<ScoreRequests, QueryExclusions>(samples, uint64_t{1});
  AddBatches<Queries, QueryStarts, Hits, HitLimits, Balls>(samples, Neighbor{.distance = 1, .item_id = 2});
  AddBatches<StandbyBalls>(samples, Neighbor{.distance = 1, .item_id = 2});
  AddBatches<OwnerDigests>(samples, RowDigest{.row_count = 1, .checksum = 2});
  AddBatches<UserDelta, ItemDelta, StoredUserDelta>(samples, 'a');
  AddBatches<ResidentItems, ResidentHotItems, StandbyItems>(samples, index::ItemVersion::kPublished);
  AddBatches<RescoreRequests>(samples, OldEntry{.user_id = 1, .distance = 2});
  AddBatches<DistanceChanges>(samples, 1.0);
  AddBatchRows<NewItems>(samples);
  AddBatchRows<NewHotItems>(samples);
  AddBatchRows<HotItemsToMatch>(samples);
  AddBatchRows<RemovedItems>(samples);
  AddBatchRows<RemovedBalls>(samples);
  for (size_t kind = 0; kind < kBatchKindCount; ++kind) {
    if (!samples.contains(fmt::format("batch kind {}", kind)))
      throw Error(ErrorCode::kInvalid, "AddBatchKinds lacks a sample of batch kind {}", kind);
  }

  const std::array<rpc::NodeId, 3> destinations{1, 2, 3};
  std::string bytes;
  RawBatch{.destinations = destinations}.AppendTo(bytes);
  RawBatch{.is_broadcast = true}.AppendTo(bytes);
  samples["bytes of batches for a relay"] = FormatBytes(bytes);
  samples["bytes of Message::kRelayedKind"] = FormatBytes(Message::kRelayedKind);
  samples["bytes of the markers"] = FormatBytes(std::array{kUnbounded, index::kBurstMarker, kResetMarker});
  using enum index::ItemVersion;
  samples["bytes of ItemVersion"] =
      FormatBytes(std::array{kStaged, kUnpublished, kPublished, kRemovedButPublished});
}

void AddTags(Samples& samples) {
  const std::string labels = EncodeLabels({"b", "a"});
  const std::string filter = EncodeFilter({{"c"}, {"b", "a"}}, {"d"});
  samples["bytes of labels"] = FormatBytes(labels);
  samples["bytes of a filter"] = FormatBytes(filter);
  const std::array tags{index::Tag(labels), index::Tag(), index::Tag(filter), index::Tag(labels)};
  samples["function TagView::GetChecksum"] = std::to_string(tags[2].GetChecksum());
  const std::array<uint64_t, 4> ids{1, 2, 3, 4};
  std::string bytes;
  engine::RawBatch{.columns = {ViewBytes(ids)}}.AttachTags(
      tags, [&](const engine::RawBatch& batch) { batch.AppendTo(bytes); });
  samples["bytes of a batch with tags"] = FormatBytes(bytes);
}

void AddUserEdits(Samples& samples) {
  const std::array bounds{Neighbor{3, 1}, Neighbor{4, 2}};
  const std::array vector{1.0F};
  const std::array<uint16_t, 5> indices{0, 2, 3, 4, 6};
  const std::array entries{Neighbor{-1, 9}, Neighbor{1, 8}, Neighbor{1.25, 7}, Neighbor{1.5, 6},
                           Neighbor{2, 5}};
  std::string bytes;
  engine::UserEdit{.user_id = 1,
                   .bounds = ViewBytes(bounds),
                   .vector = ViewBytes(vector),
                   .removed_indices = ViewBytes(indices),
                   .added_entries = ViewBytes(entries),
                   .filter = "\1a"}
      .AppendTo(bytes);
  engine::UserEdit{.user_id = 2, .state = engine::UserState::kPending}.AppendTo(bytes);
  engine::UserEdit{.user_id = 3, .state = engine::UserState::kAbsent}.AppendTo(bytes);
  samples["bytes of user edits"] = FormatBytes(bytes);
  engine::UserDeltaWriter writer;
  for (const uint64_t user_id : {1, 2}) {
    writer.AddEdit({.user_id = user_id,
                    .added_entries = ViewBytes(entries),
                    .hot_bound = ViewBytes(std::span(bounds).first(1)),
                    .added_indices = ViewBytes(indices)});
  }
  samples["bytes of packed user edits"] = FormatBytes(writer.TakeDelta());
}

void AddLayouts(Samples& samples) {
  const net::Frame hello =
      net::CreateHello(net::Channel::kBulk, {.cluster_id = 1, .name = "a", .incarnation = 2});
  samples["bytes of a hello"] = FormatBytes(hello.header) + FormatBytes(hello.payload);
  {
    using enum net::FrameType;
    samples["bytes of FrameType"] = FormatBytes(std::array{kHello, kRequest, kReply, kError});
    using enum net::Channel;
    samples["bytes of Channel"] = FormatBytes(std::array{kControl, kBulk, kLookup, kBackground, kHeartbeat});
    using enum node::ListOutcome;
    samples["bytes of ListOutcome"] = FormatBytes(std::array{kAbsent, kPresent, kGone, kUnavailable});
    using enum Metric;
    samples["bytes of Metric"] = FormatBytes(std::array{kL2, kInnerProduct, kCosine});
  }
  samples["bytes of a ListQuery"] = FormatBytes(
      node::ListQuery{.user_id = 1, .round_number = 2, .round_epoch = 3, .count = 4, .with_scores = true});
  std::string reply;
  node::AppendListReply(reply, node::ListOutcome::kPresent, "12345678", "abcdefgh");
  samples["bytes of a list"] = FormatBytes(reply);
  const std::array sections{segments::Section{3, "ab"}, segments::Section{4, "c"}};
  samples["bytes of a segment"] = FormatBytes(segments::EncodeSegment({1, 2}, sections));
  samples["bytes of a PartHeader"] =
      FormatBytes(segments::PartHeader{.transfer_id = 1, .segment_id = {2, 3}, .file_bytes = 4, .offset = 5});
  const std::array<segments::SegmentId, 2> ids{{{1, 2}, {3, 4}}};
  const pb::InventoryRequest inventory_request = segments::CreateInventoryRequest(ids);
  samples["bytes of an inventory"] = FormatBytes(
      inventory_request.SerializeAsString() +
      segments::CreateInventory(inventory_request, std::span(ids).first(1), std::span(ids).last(1))
          .SerializeAsString());
}

void AddTokenRecords(Samples& samples) {
  pb::WriteRequest request;
  request.set_token("token");
  const Descriptor& type = *pb::WriteRequest::descriptor();
  for (int index = 0; index < type.field_count(); ++index) {
    const auto& field = *type.field(index);
    if (field.type() != google::protobuf::FieldDescriptor::TYPE_BYTES || field.is_repeated()) continue;
    pb::WriteRequest variant = request;
    pb::WriteRequest::GetReflection()->SetString(&variant, &field, "12345678");
    samples["bytes of the token record with " + field.name()] = FormatBytes(CreateTokenRecord(variant, 1));
  }
  request.mutable_source()->set_name("source");
  request.mutable_source()->set_next_offset(2);
  samples["bytes of the token record with source"] = FormatBytes(CreateTokenRecord(request, 1));
}

uint64_t HashValues(const std::vector<uint32_t>& values) {
  return XXH3_64bits(values.data(), values.size() * sizeof(uint32_t));
}

void AddTopologyFunctions(Samples& samples) {
  for (const auto& [node_count, shard_count] : {std::pair(8U, 96U), std::pair(200U, 4096U)}) {
    const rpc::Topology topology(CreatePlacement(node_count, shard_count));
    std::vector<uint32_t> owners;
    for (int region = 0; region < topology.GetPlacement().plan().groups_size(); ++region) {
      for (uint32_t shard = 0; shard < shard_count; ++shard)
        owners.push_back(topology.GetOwner(region, shard));
      owners.push_back(topology.GetEffectiveGroupSize(0, region));
    }
    std::vector<uint32_t> relays;
    for (const rpc::NodeId node : topology.GetLiveNodes())
      relays.insert(relays.end(), {topology.GetRelayGroup(node), topology.GetRankInRelayGroup(node),
                                   topology.GetRelay(topology.GetRelayGroup(node), node)});
    samples[fmt::format("function GetOwner on {} nodes", node_count)] = std::to_string(HashValues(owners));
    samples[fmt::format("function GetRelay on {} nodes", node_count)] = std::to_string(HashValues(relays));
  }
}

// The points of a grid, of which many are equally far from two centroids.
void AddRegionFunctions(Samples& samples) {
  const Space space{.dimension = 2};
  const partition::RegionMap map(
      partition::CellSet({.space = space, .origin = {0, 0}}, {0, 0, 4, 0, 0, 4, 4, 4}),
      std::array{1U, 2U, 1U});
  std::vector<float> points;
  for (int index = 0; index < 25; ++index) {
    const int row = index / 5;
    points.insert(points.end(), {static_cast<float>(index % 5), static_cast<float>(row)});
  }
  ParallelRunner runner;
  samples["bytes of a region map"] = FormatBytes(map.Serialize());
  samples["function LocateItems"] = fmt::format("{}", fmt::join(map.LocateItems(points, runner), ""));
}

void AddFunctions(Samples& samples) {
  samples["function MixBits"] = fmt::format("{} {}", MixBits(1), MixBits(UINT64_MAX));
  samples["function GetShardIndex"] =
      fmt::format("{} {}", GetHashBucket(1, 96), GetHashBucket(UINT64_MAX, 4096));
  samples["function ShardMap with crc16"] =
      fmt::format("{} {}", ShardMap(ShardHash::kCrc16, 96).GetShard(1),
                  ShardMap(ShardHash::kCrc16, 4000).GetShard(UINT64_MAX));
  const std::array vector{1.0F, -2.0F};
  const index::RowChecksum checksum = index::ComputeVectorChecksum(std::as_bytes(std::span(vector)));
  engine::RowDigest digest;
  digest.AddItem(1, static_cast<index::ViewSet>(index::ItemVersion::kPublished), checksum);
  digest.AddBall(2, checksum ^ index::ComputeBoundChecksum({-0.0, 3}));
  samples["function RowDigest"] = fmt::format("{} {}", digest.row_count, digest.checksum);
  for (const engine::ListPolicy policy : {engine::ListPolicy{1, 17}, engine::ListPolicy{50, 82}}) {
    samples[fmt::format("function ListPolicy with k {}", policy.k)] =
        fmt::format("{} {}", policy.GetMaxLength(), policy.GetMaxHotLength());
  }
}

}  // namespace

Samples CreateWireSamples() {
  Samples samples;
  AddEnumValues(samples, "method ", "rpc/method.h");
  AddEnumValues(samples, "enum value ErrorCode ", "base/error.h");
  AddSchemas(samples);
  AddBatchKinds(samples);
  AddTags(samples);
  AddUserEdits(samples);
  AddLayouts(samples);
  AddTokenRecords(samples);
  AddTopologyFunctions(samples);
  AddRegionFunctions(samples);
  AddFunctions(samples);
  return samples;
}

}  // namespace snapknn::compatibility

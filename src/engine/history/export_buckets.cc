#include "engine/history/export_buckets.h"

#include <absl/container/flat_hash_set.h>

#include "base/hash.h"
#include "protocol/label_column.h"
#include "protocol/records.h"

namespace snapknn::engine {
namespace {

// The shard depends on the high bits of the hash, so the low bits are independent of it.
uint32_t HashExportedId(uint64_t id) { return static_cast<uint32_t>(MixBits(id)); }

// An insertion is followed by its vector and its labels.
struct [[gnu::packed]] ItemEdit {
  enum class Kind : uint8_t { kInsertion, kRemoval, kWindowStart };

  Kind kind;
  uint64_t id = 0;
  int64_t expire_time_ms = 0;
  uint16_t label_bytes = 0;
};

std::string_view ViewEdit(const ItemEdit& edit) { return ViewBytes(std::span(&edit, 1)); }

}  // namespace

ExportBuckets::ExportBuckets(row_store::RowCache& cache, const ClusterConfig& config,
                             pb::ExportRequest request, size_t total_bytes, size_t page_bytes,
                             size_t heap_bytes)
    : cache_(cache), config_(config), request_(std::move(request)), page_bytes_(page_bytes) {
  // Each part has about 1 kB of metadata that cannot be spilled, so the parts must not be small.
  constexpr size_t kMinPartBytes = 8 << 10;
  constexpr size_t kStreamCount = 3;
  constexpr size_t kAllowedBucketCount = 16;
  const size_t max_bucket_count = std::max(kAllowedBucketCount, heap_bytes / (kStreamCount * kMinPartBytes));
  buckets_.resize(std::min(std::bit_ceil(total_bytes / page_bytes + 1), std::bit_floor(max_bucket_count)));
  hash_shift_ = 32 - std::countr_zero(buckets_.size());
  part_bytes_ =
      std::min(row_store::RowCache::kDefaultChunkBytes, heap_bytes / (kStreamCount * buckets_.size()));
}

void ExportBuckets::ClosePart(Stream& stream) {
  if (!stream.open_part.empty()) stream.parts.emplace_back(cache_, stream.open_part, has_lost_rows_.get());
  stream.open_part.clear();
}

void ExportBuckets::AppendEdit(Bucket& bucket, Stream Bucket::* stream,
                               std::initializer_list<std::string_view> pieces) {
  CountIterationAndYield();
  size_t edit_bytes = 0;
  for (const std::string_view piece : pieces) edit_bytes += piece.size();
  bucket.byte_count += edit_bytes;
  std::string& part = (bucket.*stream).open_part;
  if (part.size() + edit_bytes > part_bytes_) ClosePart(bucket.*stream);
  if (part.empty()) part.reserve(part_bytes_);
  for (const std::string_view piece : pieces) part += piece;
}

void ExportBuckets::AddUserEdits(std::string_view section) {
  std::string encoded_edit;
  for (UserDeltaReader reader(section, config_.space.dimension); reader.HasEdit();) {
    std::pmr::monotonic_buffer_resource arena;
    UserEdit edit = reader.ReadEdit(arena);
    if (!request_.with_lists()) {
      if (edit.state != UserState::kAbsent && edit.vector.empty()) continue;
      // Without its list, a present user stays pending.
      edit = {.user_id = edit.user_id,
              .state = std::min(edit.state, UserState::kPending),
              .vector = edit.vector,
              .filter = edit.filter};
    }
    encoded_edit.clear();
    edit.AppendTo(encoded_edit);
    AppendEdit(buckets_[GetBucketIndex(HashExportedId(edit.user_id))], &Bucket::users, {encoded_edit});
  }
}

void ExportBuckets::AddItemEdits(const pb::PrimaryDelta& delta) {
  using enum ItemEdit::Kind;
  for (const uint64_t id : CopyArray<uint64_t>(delta.removed_ids()))
    AppendEdit(buckets_[GetBucketIndex(HashExportedId(id))], &Bucket::items, {ViewEdit({kRemoval, id})});
  const size_t vector_bytes = config_.space.dimension * sizeof(float);
  for (size_t row = 0; row < delta.flags().size(); ++row) {
    const std::string_view labels = LabelColumn{delta.label_ends(), delta.labels()}.GetRow(row);
    const ItemEdit edit{kInsertion, LoadValue<uint64_t>(delta.ids(), row),
                        LoadValue<int64_t>(delta.expire_times(), row), static_cast<uint16_t>(labels.size())};
    Bucket& bucket = buckets_[GetBucketIndex(HashExportedId(edit.id))];
    bucket.has_unstarted_window |= edit.expire_time_ms == kWindowNotStarted;
    AppendEdit(
        bucket, &Bucket::items,
        {ViewEdit(edit), std::string_view(delta.vectors()).substr(row * vector_bytes, vector_bytes), labels});
  }
  if (!delta.has_window_end_ms()) return;
  for (Bucket& bucket : buckets_) {
    if (std::exchange(bucket.has_unstarted_window, false))
      AppendEdit(bucket, &Bucket::items, {ViewEdit({kWindowStart, 0, delta.window_end_ms()})});
  }
}

void ExportBuckets::AddDelta(const LoadedDelta& delta) {
  if (request_.with_users() || request_.with_lists()) AddUserEdits(delta.user_section);
  const auto primary_delta = ParseMessage<pb::PrimaryDelta>(delta.primary_section);
  if (request_.with_items()) AddItemEdits(primary_delta);
  if (!request_.with_users()) return;
  for (const pb::ExclusionEdit& edit : primary_delta.exclusion_edits()) {
    AppendEdit(
        buckets_[GetBucketIndex(HashExportedId(edit.user_id()))], &Bucket::exclusions,
        {ExclusionShard::EncodeEdit(edit.user_id(), edit.clears(), CopyArray<uint64_t>(edit.item_ids()))});
  }
}

void ExportBuckets::Finish() {
  for (Bucket& bucket : buckets_) {
    for (Stream* stream : {&bucket.users, &bucket.exclusions, &bucket.items}) {
      ClosePart(*stream);
      stream->open_part.shrink_to_fit();
    }
  }
}

void ExportBuckets::AppendUsers(std::span<const Bucket> buckets, uint32_t cursor,
                                pb::ExportReply& reply) const {
  row_store::RowCache page_cache;
  UserShard users(page_cache, config_.space.dimension, config_.k, 0);
  ExclusionShard exclusions(page_cache, config_.exclusion_limit);
  for (uint64_t round = 0; const Bucket& bucket : buckets) {
    for (const Buffer& part : bucket.users.parts) {
      users.BeginRound(round + 1, round);
      users.ApplyDelta(*part.ReadBytes());
      users.ReclaimVersions(++round);
    }
    for (const Buffer& part : bucket.exclusions.parts)
      exclusions.ApplyDelta(ParseMessage<pb::PrimaryDelta>(*part.ReadBytes()));
  }

  std::vector<Slot> slots = request_.with_lists() ? users.FindReadySlots() : users.FindPendingSlots(SIZE_MAX);
  std::erase_if(slots, [&](Slot slot) { return HashExportedId(users.GetUsers()[slot].id) < cursor; });
  if (request_.with_users()) reply.mutable_user_vectors()->append(ViewBytes(users.ReadVectors(slots)));
  for (const Slot slot : slots) {
    const uint64_t id = users.GetUsers()[slot].id;
    AppendValue(*reply.mutable_user_ids(), id);
    if (request_.with_users()) AppendUserFilter(reply, users.GetFilter(slot).GetBytes());
    for (const uint64_t item_id : exclusions.ReadIds(exclusions.GetVersion(id))) {
      AppendValue(*reply.mutable_excluded_user_ids(), id);
      AppendValue(*reply.mutable_excluded_item_ids(), item_id);
    }
    if (!request_.with_lists()) continue;
    const PinnedList list = users.ReadList(slot);
    const auto length = std::min<uint32_t>(config_.k, list.GetSize());
    AppendValue(*reply.mutable_list_lengths(), length);
    reply.mutable_neighbor_ids()->append(ViewBytes(list.GetIds().first(length)));
    for (const double distance : list.GetDistances().first(length))
      AppendValue(*reply.mutable_neighbor_scores(), ConvertDistanceToScore(config_.space.metric, distance));
  }
}

// The edits are visited newest first, so an ID's first edit decides, and the window start that was visited
// last is the first one after it.
void ExportBuckets::AppendItems(const Bucket& bucket, uint32_t cursor, pb::ExportReply& reply) const {
  const size_t vector_bytes = config_.space.dimension * sizeof(float);
  absl::flat_hash_set<uint64_t> decided_ids(std::min(bucket.byte_count, page_bytes_) /
                                            GetStoredItemBytes(config_.space.dimension));
  int64_t window_end_ms = kWindowNotStarted;
  std::vector<std::string_view> edits;
  for (auto part = bucket.items.parts.rbegin(); part != bucket.items.parts.rend(); ++part) {
    const SharedBytes bytes = part->ReadBytes();
    for (std::string_view remainder = *bytes; !remainder.empty();) {
      const auto edit = LoadValue<ItemEdit>(remainder);
      edits.push_back(remainder);
      remainder.remove_prefix(
          sizeof(ItemEdit) + (edit.kind == ItemEdit::Kind::kInsertion ? vector_bytes + edit.label_bytes : 0));
    }
    for (; !edits.empty(); edits.pop_back()) {
      CountIterationAndYield();
      const auto edit = LoadValue<ItemEdit>(edits.back());
      const uint64_t id = edit.id;
      const int64_t expire_time_ms = edit.expire_time_ms;
      if (edit.kind == ItemEdit::Kind::kWindowStart) {
        window_end_ms = expire_time_ms;
      } else if (decided_ids.insert(id).second && edit.kind == ItemEdit::Kind::kInsertion &&
                 HashExportedId(id) >= cursor) {
        AppendValue(*reply.mutable_item_ids(), id);
        AppendValue(*reply.mutable_expire_times(),
                    expire_time_ms == kWindowNotStarted ? window_end_ms : expire_time_ms);
        reply.mutable_item_vectors()->append(edits.back().substr(sizeof(ItemEdit), vector_bytes));
        AppendItemLabels(reply, edits.back().substr(sizeof(ItemEdit) + vector_bytes, edit.label_bytes));
      }
    }
  }
}

void ExportBuckets::AppendPage(uint32_t cursor, pb::ExportReply& reply) const {
  const size_t first = GetBucketIndex(cursor);
  size_t end = first + 1;
  size_t byte_count = buckets_[first].byte_count;
  while (end < buckets_.size() && byte_count + buckets_[end].byte_count <= page_bytes_)
    byte_count += buckets_[end++].byte_count;
  const std::span buckets = std::span(buckets_).subspan(first, end - first);
  AppendUsers(buckets, cursor, reply);
  if (request_.with_items() && reply.item_vectors().empty())
    reply.mutable_item_vectors()->reserve(byte_count);
  for (const Bucket& bucket : buckets) AppendItems(bucket, cursor, reply);
  reply.set_next_cursor(end == buckets_.size() ? 0 : end << hash_shift_);
}

}  // namespace snapknn::engine

// The kinds of rows that nodes send each other. Each kind is a type of its own, so a receiver cannot read
// rows with the attribute of another kind.
#pragma once

#include "engine/rows/row_digest.h"
#include "index/versioned_item_index.h"

namespace snapknn::engine {

// Names the counter of the snapshot record that includes each delivered row.
enum class DeliveryCounter : uint8_t { kNone, kItems, kSearches };

// `kind` identifies the type in the peer protocol.
template <uint8_t kind, typename AttributeType, DeliveryCounter counter = DeliveryCounter::kNone>
struct BatchType {
  static constexpr uint8_t kKind = kind;
  static constexpr DeliveryCounter kCounter = counter;
  using Attribute = AttributeType;
};

struct NoAttribute;

struct Position {
  uint64_t position;
};
struct ItemInsert {
  uint64_t position;
  int64_t expire_time_ms;
};
struct Exclusion {
  uint64_t position;
  uint64_t pair_index;  // This index orders the pairs of one request.
  uint64_t item_id;
};

// The scatter step sends the operations of the log to the primaries of their IDs.
using ItemInserts = BatchType<0, ItemInsert, DeliveryCounter::kItems>;
using ItemUpdates = BatchType<1, Position, DeliveryCounter::kItems>;
using ItemExpiries = BatchType<2, Position>;
using UserWrites = BatchType<3, Position>;
using UserDeletions = BatchType<4, Position>;
using Exclusions = BatchType<5, Exclusion>;

// A user's primary asks an item's primary for the score of an item that the user no longer excludes. A row
// has the item's ID, the user's vector, the user's ID and the user's filter.
using ScoreRequests = BatchType<6, uint64_t>;

// The route step sends a round's net changes. Hot items go to all nodes, which store them, and to their
// region's group, which matches them.
using NewItems = BatchType<7, NoAttribute, DeliveryCounter::kItems>;
using NewHotItems = BatchType<8, NoAttribute, DeliveryCounter::kItems>;
using HotItemsToMatch = BatchType<9, NoAttribute, DeliveryCounter::kItems>;
using RemovedItems = BatchType<10, NoAttribute>;

// A query has a user's ID, vector and bound. A row of QueryExclusions has that ID and one excluded item ID.
using Queries = BatchType<11, Neighbor, DeliveryCounter::kSearches>;
using QueryExclusions = BatchType<12, uint64_t>;
// The query with this ID extends a list, so it asks only for the items beyond this key.
using QueryStarts = BatchType<24, Neighbor>;

// Group members send these rows to the primaries of the users. A limit says that the member has omitted the
// user's hits beyond that key. A hit may be index::kBurstMarker.
using Hits = BatchType<13, Neighbor>;
using HitLimits = BatchType<14, Neighbor>;

using Balls = BatchType<15, Neighbor>;
using RemovedBalls = BatchType<16, NoAttribute>;

// A delta for a shard's backup is one row. Its ID orders the deltas of the round.
using UserDelta = BatchType<17, char>;

// These items are in a page of partitions, or a round adds them to a partition that is moving to the
// receiver.
using ResidentItems = BatchType<18, index::ItemVersion>;
using ResidentHotItems = BatchType<19, index::ItemVersion>;

// A user's primary asks how much a new vector changes the distances to some items of the old list
// (bound_seeds.h). A request has the item's ID and the new vector, and a reply has the user's ID.
struct OldEntry {
  uint64_t user_id;
  double distance;
};
using RescoreRequests = BatchType<20, OldEntry>;
using DistanceChanges = BatchType<21, double>;

// The scatter step also sends these operations, whose tags are the new labels and filters.
using ItemRelabels = BatchType<22, Position, DeliveryCounter::kItems>;
using FilterWrites = BatchType<23, Position>;

// A shard's backup also gets the deltas of its items and exclusions, in the form of UserDelta.
using ItemDelta = BatchType<25, char>;
// A standby owner gets the rows that an incoming owner would get.
using StandbyItems = BatchType<26, index::ItemVersion, DeliveryCounter::kItems>;
using StandbyBalls = BatchType<27, Neighbor>;
// An owner sends it the digests of its partitions of one region. The ID of a row is the shard.
using OwnerDigests = BatchType<28, RowDigest>;

// In place of UserDelta, a backup may get the location of the deltas (steps/stored_deltas.h). The row has the
// size of the shard's user section as a uint64, and a pb::SegmentLocation.
using StoredUserDelta = BatchType<29, char>;

constexpr size_t kBatchKindCount = 30;

// The volume of these kinds follows a round's hits, which its input does not bound, or all nodes may send
// them to the same few. Their messages are therefore spillable, and their receivers read them in pages. One
// node may also scatter the users of a whole round, of which each receiver gets only its share.
constexpr uint64_t kSpillableKinds =
    1 << Hits::kKind | 1 << HitLimits::kKind | 1 << Balls::kKind | 1 << UserDelta::kKind |
    1 << Queries::kKind | 1 << QueryExclusions::kKind | 1 << ScoreRequests::kKind |
    1 << RescoreRequests::kKind | 1 << UserWrites::kKind | 1 << FilterWrites::kKind | 1 << ItemDelta::kKind |
    1 << StandbyItems::kKind | 1 << StandbyBalls::kKind;

}  // namespace snapknn::engine

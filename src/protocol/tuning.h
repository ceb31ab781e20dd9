// Internal thresholds. No value affects a result; the simulation lowers them to reach rare paths.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/index_tuning.h"

namespace snapknn {

// The smallest values of --memory-limit and --disk-limit.
constexpr uint64_t kMinMemoryLimitBytes = 100'000'000;
constexpr uint64_t kMinDiskLimitBytes = 10'000'000;

struct Tuning {
  // Above this many live nodes, the steps of a round exchange data through relays.
  uint32_t max_direct_node_count = 64;
  // The log bytes that one round consumes, and the unprocessed bytes at which writes get BUSY.
  // CreateTuning raises both for a node of many threads.
  uint64_t round_bytes_per_node = 32 << 20;
  uint64_t backlog_bytes_per_node = 128 << 20;
  // The writes of a round send at most this many bytes to any one node, however skewed they are
  // (engine/rows/row_loads.h). CreateTuning sets it to a fixed share of the memory limit.
  uint64_t max_round_load_bytes = 128 << 20;
  // The automatic hot item limit admits at most this many bytes of codes. CreateTuning sets it too.
  uint64_t max_hot_index_bytes = 512 << 20;
  // A round that adds over half as many items as exist searches every user again, if its hits and item
  // copies would exceed this.
  double min_recompute_hit_count = 1e7;
  // The users that one node searches in one round. CreateTuning raises it for a node of many threads.
  uint32_t searches_per_round = 16'384;
  uint64_t query_sender_count = 40;  // A node has memory for the queries of this many nodes' full rounds.
  // A round is sized to use this fraction of the busiest region's quota, so that a node rarely defers users.
  double planned_quota_fraction = 0.75;
  // A changed user's search gets a seed (engine/steps/bound_seeds.h) if searches scan at least this many
  // pairs. Smaller searches save less than the seed costs.
  uint64_t min_seeded_pair_count = 1'000'000;
  // The bytes of partitions that a node reads, sends or receives in one page, which takes about 0.2 s.
  // CreateTuning raises it for a node of many threads.
  uint64_t partition_page_bytes = 8 << 20;
  // The same while no snapshot can be published anyway. Each page waits for the slowest node, so few are
  // faster.
  uint64_t bulk_page_bytes = 64 << 20;
  // A page has at least this many runs of rows (engine/rows/partition_page.h), so that their sizes average
  // out.
  double min_page_run_count = 256;
  // A shard's changes in one round, and its checkpoints, are split into deltas of about this size, and small
  // deltas are packed into segments of about this size.
  uint64_t delta_bytes = 32 << 20;
  // Caps on the budgets of engine::ListPolicy, which otherwise follow the free disk space. 0 means no cap.
  uint32_t max_entry_budget = 0;
  uint32_t max_delta_quota_bytes = 0;
  // The bytes that the loads of shards buffer on one node. CreateTuning derives it from the memory limit.
  uint64_t load_buffer_bytes = 512 << 20;
  // The heap holds this many bytes of a round's hits, deltas and new balls. The others go to the row cache.
  // CreateTuning sets it to a fixed share of the memory limit.
  uint64_t round_buffer_bytes = 128 << 20;
  // The item count, and the count of searched users, below which growth does not cause a replan.
  uint64_t min_replan_count = 1024;
  // The bytes of the planner's sample. The coordinator holds about 2.5 times as many while it plans.
  uint64_t max_sample_bytes = 128 << 20;
  // The coordinator's memory for the records of KNN.CHANGES. Snapshots are delayed so that the records fit.
  uint64_t change_record_memory_bytes = 400'000'000;
  // A small shard gets a checkpoint at least once in this many rounds. A large one may wait longer.
  uint32_t max_checkpoint_age = 1024;
  // The oldest deltas are packed into delta runs once the rounds have written about this many segments.
  uint64_t max_unpacked_segment_count = 1 << 16;
  // An item is a candidate for the hot set if it is inside this many times more balls than an average item.
  double hot_item_factor = 16;
  // The period of GC generations, and of each node's inventory comparison.
  std::chrono::milliseconds collection_interval{60'000};
  // How long a node may be down before its segments are copied, and before a replan leaves it out.
  std::chrono::milliseconds repair_delay{30'000};
  // Segments avoid, or move off, a disk only if it holds this much more than its share.
  uint64_t min_disk_excess_bytes = 2 << 20;
  uint64_t scrub_bytes_per_second = 8 << 20;
  // The number of request tokens that move from the metadata into one segment.
  uint64_t token_run_size = 1 << 18;
  // The coordinator's memory for request tokens. The default suffices for 100,000 writes per second.
  uint64_t token_memory_bytes = 400'000'000;
  // Tokens are kept this long while they have room. TCP gives a silent peer up after about 16 minutes, and a
  // stock client then resends its write. The last minute is a margin for clock rates.
  std::chrono::milliseconds max_token_retention{61 * 60'000};
  // The unprocessed requests at which writes get BUSY. The coordinator holds their tokens and SOURCE names.
  uint64_t backlog_request_count = 1 << 20;
  // The dependent hash operations of a node's speed test, which take about 20 ms.
  uint32_t speed_test_hash_count = 6'000'000;
  // The threads that each run them. CreateTuning sets it to the compute threads that can run at once.
  uint32_t speed_test_thread_count = 1;
  // The bytes of requests and replies that a node buffers for all of its clients.
  uint64_t client_buffer_bytes = 1 << 30;
  // The lists of one lookup call, or the exclusions of one search, have this size divided by the node count.
  // So this bounds what all nodes together make one node hold at once.
  uint64_t peer_read_bytes = 2 << 20;
  // A search may use this much on any node count, so the default limit of exclusions needs only one pass.
  uint64_t min_search_call_bytes = 32 << 10;
  // The largest reply to a KNN.EXPORT without a cursor.
  uint64_t max_export_reply_bytes = UINT64_MAX;
  // An index image is written or merged only if that saves the indexing of this many rows, about 0.1 s.
  uint64_t min_image_row_count = 32'768;
  // The unit in which the base of an image is written, verified and loaded.
  uint64_t image_section_bytes = 1 << 20;
  // While the rounds change rows at a rate that would replace all of them within this time, a node writes no
  // image of its own partitions, and merges its standby images more rarely.
  std::chrono::milliseconds min_image_lifetime{3'600'000};
  IndexTuning index;
};

// Returns the thresholds of a node with `thread_count` compute threads, whose buffers must fit into
// `memory_limit_bytes`.
Tuning CreateTuning(uint64_t memory_limit_bytes, size_t thread_count);
// Lowers the thresholds that size what other nodes receive, so that they suit a node of `memory_limit_bytes`.
// A limit of 0 changes nothing.
Tuning LimitTuningForPeer(Tuning tuning, uint64_t memory_limit_bytes);

}  // namespace snapknn

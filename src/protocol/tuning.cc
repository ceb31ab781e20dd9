#include "protocol/tuning.h"

#include <algorithm>

#include "base/system_limits.h"

namespace snapknn {

Tuning CreateTuning(uint64_t memory_limit_bytes, size_t thread_count) {
  // The default values suit a node with at least this much memory.
  constexpr double kFullScaleBytes = 4e9;
  const double scale = std::min(1.0, memory_limit_bytes / kFullScaleBytes);
  Tuning tuning;
  // A round has one delta segment per four threads, which it stores concurrently
  // (journal/design/item-load.md).
  const double round_scale =
      std::min(std::max(1.0, thread_count / 4.0), memory_limit_bytes / kFullScaleBytes);
  tuning.round_bytes_per_node *= round_scale;
  tuning.backlog_bytes_per_node *= round_scale;
  // Two full batches of queries per thread keep the threads busy (journal/design/initial-join.md).
  tuning.searches_per_round *=
      std::min(std::max(1.0, thread_count / 2.0), memory_limit_bytes / kFullScaleBytes);
  // A node holds up to three pages: the one that it sends, the one that arrives and the one that it installs.
  tuning.partition_page_bytes = std::min(tuning.partition_page_bytes * thread_count, memory_limit_bytes / 64);
  tuning.bulk_page_bytes = std::min(tuning.bulk_page_bytes * thread_count, memory_limit_bytes / 64);
  tuning.delta_bytes *= scale;
  tuning.token_run_size *= scale;
  tuning.token_memory_bytes *= scale;
  tuning.backlog_request_count *= scale;
  tuning.load_buffer_bytes = memory_limit_bytes / 10;
  tuning.round_buffer_bytes = memory_limit_bytes / 32;
  tuning.max_round_load_bytes = memory_limit_bytes / 32;
  tuning.index.max_buffer_bytes = memory_limit_bytes / 32;
  tuning.image_section_bytes = std::min(tuning.image_section_bytes, memory_limit_bytes / 1024);
  tuning.max_hot_index_bytes = memory_limit_bytes / 8;
  // The coordinator needs about 500 bytes per segment, so these take at most an eighth of its memory.
  tuning.max_unpacked_segment_count = std::min(tuning.max_unpacked_segment_count, memory_limit_bytes / 4000);
  tuning.client_buffer_bytes = std::min(tuning.client_buffer_bytes, memory_limit_bytes / 16);
  tuning.max_sample_bytes = memory_limit_bytes / 20;
  tuning.change_record_memory_bytes = memory_limit_bytes / 10;
  tuning.max_export_reply_bytes = memory_limit_bytes / 16;
  tuning.speed_test_thread_count = std::min<size_t>(thread_count, CountUsableCores());
  return tuning;
}

Tuning LimitTuningForPeer(Tuning tuning, uint64_t memory_limit_bytes) {
  if (memory_limit_bytes == 0) return tuning;
  const Tuning peer = CreateTuning(memory_limit_bytes, LimitThreadCount(UINT32_MAX, memory_limit_bytes));
  for (const auto threshold : {&Tuning::round_bytes_per_node, &Tuning::backlog_bytes_per_node,
                               &Tuning::max_round_load_bytes, &Tuning::max_hot_index_bytes,
                               &Tuning::partition_page_bytes, &Tuning::bulk_page_bytes, &Tuning::delta_bytes})
    tuning.*threshold = std::min(tuning.*threshold, peer.*threshold);
  tuning.searches_per_round = std::min(tuning.searches_per_round, peer.searches_per_round);
  return tuning;
}

}  // namespace snapknn

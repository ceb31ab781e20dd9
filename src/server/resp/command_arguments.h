// Turns the arguments of the KNN.* commands into requests. Every function throws Error(kInvalid).
#pragma once

#include <span>

#include "server/decimal_text.h"
#include "server/resp/resp_writer.h"

namespace snapknn::server {

// The arguments after the command's name. The parsers may move from them.
using Arguments = std::span<std::string>;

// Compares ignoring case. `keyword` is in upper case.
bool IsKeyword(std::string_view argument, std::string_view keyword);

struct ChangesArguments {
  uint64_t snapshot = 0;
  uint32_t shard = 0;
  bool is_text = false;
};

// A KNN.EXPORT command reads a shard, reads the offsets, or only renews or releases a lease.
struct ExportArguments {
  pb::PinRequest pin;
  std::optional<pb::ExportRequest> shard_request;
  bool is_for_offsets = false;
};

pb::WriteRequest ParseWrite(Arguments arguments);
node::LookupRequest ParseLookup(Arguments arguments, uint32_t k, LookupFormat& format);
node::SearchRequest ParseSearch(Arguments arguments, LookupFormat& format);
ChangesArguments ParseChanges(Arguments arguments);
pb::SnapshotRequest ParseSnapshot(Arguments arguments);
pb::RecordRequest ParseInfo(Arguments arguments);
pb::HistoryRequest ParseHistory(Arguments arguments);
ExportArguments ParseExport(Arguments arguments);
pb::AdminRequest ParseLoad(Arguments arguments);
pb::AdminRequest ParseAdmin(Arguments arguments);

constexpr uint64_t kDefaultTimeoutMs = 60'000;
constexpr uint64_t kMaxReplyInteger = (uint64_t{1} << 53) - 1;

}  // namespace snapknn::server

// Writes the JSON replies that hold many IDs. A JSON tree of them would cost more than the rest of the
// request.
#pragma once

#include "node/service.h"

namespace snapknn::server {

// Returns an upper bound on the text of `count` IDs or scores.
constexpr size_t EstimateJsonBytes(size_t count) { return 25 * count; }

// Returns the text of up to `list_count` lists from `first_index`. Consecutive ranges form the whole reply.
std::string FormatJsonLookup(const node::LookupRequest& request, const node::LookupReply& reply,
                             size_t first_index = 0, size_t list_count = kMaxLookupUsers);
std::string FormatJsonSearch(const node::LookupReply& reply, bool with_scores);
std::string FormatJsonChanges(uint64_t snapshot, std::string_view user_ids);

}  // namespace snapknn::server

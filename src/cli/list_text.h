// Formats lists for the lookup and search commands.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "tools/client/client.h"

namespace snapknn::cli {

struct ListStyle {
  bool is_json = false;  // IDs are then strings, because JSON parsers round integers above 2^53.
  bool has_signed_ids = false;
};

// Returns the text in consecutive pieces, which are formatted in parallel.
std::vector<std::string> FormatLookup(std::span<const uint64_t> user_ids, const client::NeighborLists& result,
                                      ListStyle style);
std::string FormatSearch(const client::SearchResult& result, ListStyle style);

}  // namespace snapknn::cli

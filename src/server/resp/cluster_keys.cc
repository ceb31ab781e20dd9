#include "server/resp/cluster_keys.h"

#include <charconv>

namespace snapknn::server {
namespace {

struct KeyOptions {
  bool operator==(const KeyOptions&) const = default;

  uint32_t count = 0;
  std::optional<uint64_t> min_snapshot;
  bool with_scores = false;
};

[[noreturn]] void RejectKey(std::string_view key) {
  throw Error(ErrorCode::kInvalid,
              "the key is '{}', but must be a decimal user ID below 2^64 without leading zeros, or {{id}} "
              "followed by any of :count=m, :min=n and :scores, each at most once",
              TruncateText(key));
}

// A leading zero would change the slot that a client computes.
uint64_t ParseKeyId(std::string_view key, std::string_view digits) {
  uint64_t id = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), id);
  if (error != std::errc() || end != digits.end() || (digits.size() > 1 && digits[0] == '0')) RejectKey(key);
  return id;
}

KeyOptions ParseKeyOptions(std::string_view key, std::string_view text, uint32_t k) {
  KeyOptions options;
  while (!text.empty()) {
    const std::string_view option = text.substr(0, text.find(':', 1));
    text.remove_prefix(option.size());
    const std::string_view name = option.substr(0, option.find('=') + 1);
    const std::string_view value = option.substr(name.size());
    if (IsKeyword(name, ":COUNT=") && options.count == 0) {
      options.count = ParseNumber("count", value, 1, k);
    } else if (IsKeyword(name, ":MIN=") && !options.min_snapshot) {
      options.min_snapshot = ParseNumber("min", value);
    } else if (!IsKeyword(option, ":SCORES") || std::exchange(options.with_scores, true)) {
      RejectKey(key);
    }
  }
  if (options.count == 0) options.count = k;
  return options;
}

std::pair<uint64_t, KeyOptions> ParseKey(std::string_view key, uint32_t k) {
  if (!key.starts_with('{')) return {ParseKeyId(key, key), {.count = k}};
  const size_t tag_end = key.find('}');
  if (tag_end == std::string_view::npos) RejectKey(key);
  return {ParseKeyId(key, key.substr(1, tag_end - 1)), ParseKeyOptions(key, key.substr(tag_end + 1), k)};
}

}  // namespace

node::LookupRequest ParseLookupKeys(Arguments keys, uint32_t k) {
  if (keys.size() > kMaxLookupUsers)
    throw Error(ErrorCode::kInvalid, "MGET has {} keys, but the limit is {}", keys.size(), kMaxLookupUsers);
  const auto [first_id, options] = ParseKey(keys[0], k);
  node::LookupRequest request{.count = options.count, .with_scores = options.with_scores};
  if (options.min_snapshot) {
    request.mode = node::LookupRequest::Mode::kMinSnapshot;
    request.snapshot = *options.min_snapshot;
  }
  request.user_ids.reserve(keys.size());
  request.user_ids.push_back(first_id);
  for (const std::string& key : keys.subspan(1)) {
    const auto [user_id, key_options] = ParseKey(key, k);
    if (key_options != options) {
      throw Error(ErrorCode::kInvalid, "the keys '{}' and '{}' of MGET must have equal options",
                  TruncateText(keys[0]), TruncateText(key));
    }
    request.user_ids.push_back(user_id);
  }
  return request;
}

}  // namespace snapknn::server

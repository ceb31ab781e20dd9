#include "server/http/json_replies.h"

#include <fmt/compile.h>

#include <boost/json/serialize.hpp>
#include <span>

#include "base/bytes.h"

namespace snapknn::server {
namespace {

using namespace std::string_view_literals;

// IDs are strings, since JavaScript rounds numbers above 2^53.
void AppendIds(fmt::memory_buffer& text, std::string_view ids) {
  text.push_back('[');
  for (size_t index = 0; index < ids.size() / sizeof(uint64_t); ++index) {
    if (index > 0) text.push_back(',');
    fmt::format_to(fmt::appender(text), FMT_COMPILE(R"("{}")"), LoadValue<uint64_t>(ids, index));
  }
  text.push_back(']');
}

void AppendList(fmt::memory_buffer& text, std::optional<uint64_t> user_id, const node::LookupEntry& entry,
                bool with_scores) {
  if (!entry.is_present) return text.append("null"sv);
  text.push_back('{');
  if (user_id) fmt::format_to(fmt::appender(text), FMT_COMPILE(R"("user":"{}",)"), *user_id);
  text.append(R"("items":)"sv);
  AppendIds(text, entry.ids);
  if (with_scores) {
    const std::vector<double> scores = CopyArray<double>(entry.scores);
    text.append(R"(,"scores":)" + boost::json::serialize(boost::json::array(scores.begin(), scores.end())));
  }
  text.push_back('}');
}

void OpenReply(fmt::memory_buffer& text, const node::LookupReply& reply) {
  fmt::format_to(fmt::appender(text), FMT_COMPILE(R"({{"snapshot":{},"cutoff_time_ms":{},)"), reply.snapshot,
                 reply.cutoff_time_ms);
}

}  // namespace

std::string FormatJsonLookup(const node::LookupRequest& request, const node::LookupReply& reply,
                             size_t first_index, size_t list_count) {
  const size_t end_index = std::min(first_index + list_count, reply.entries.size());
  fmt::memory_buffer text;
  if (first_index == 0) {
    OpenReply(text, reply);
    text.append(R"("lists":[)"sv);
  }
  // Each list passes through `text`, so that the whole reply is allocated once and never copied.
  size_t value_count = 4;
  for (const node::LookupEntry& entry : std::span(reply.entries).first(end_index).subspan(first_index))
    value_count += 3 + (entry.ids.size() + entry.scores.size()) / sizeof(uint64_t);
  std::string body;
  body.reserve(EstimateJsonBytes(value_count));
  for (size_t index = first_index; index < end_index; ++index) {
    if (index > 0) text.push_back(',');
    AppendList(text, request.user_ids[index], reply.entries[index], request.with_scores);
    body.append(text.data(), text.size());
    text.clear();
  }
  if (end_index == reply.entries.size()) body += "]}";
  return body;
}

std::string FormatJsonSearch(const node::LookupReply& reply, bool with_scores) {
  fmt::memory_buffer text;
  OpenReply(text, reply);
  text.append(R"("list":)"sv);
  AppendList(text, std::nullopt, reply.entries[0], with_scores);
  text.push_back('}');
  return fmt::to_string(text);
}

std::string FormatJsonChanges(uint64_t snapshot, std::string_view user_ids) {
  fmt::memory_buffer text;
  fmt::format_to(fmt::appender(text), R"({{"snapshot":{},"users":)", snapshot);
  AppendIds(text, user_ids);
  text.push_back('}');
  return fmt::to_string(text);
}

}  // namespace snapknn::server

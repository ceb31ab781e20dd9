#include "cli/feed_commands.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>

#include "base/bytes.h"
#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/list_text.h"
#include "protocol/label_json.h"
#include "tools/client/client.h"
#include "tools/formats/field_text.h"

namespace snapknn::cli {
namespace {

// IDs stay text until all flags are parsed, because --signed-ids may follow them.
struct Flags {
  uint64_t ParseId(const std::string& text) const { return formats::ParseId(text, style.has_signed_ids); }

  std::vector<uint64_t> ParseIds(const std::vector<std::string>& texts) const {
    std::vector<uint64_t> ids;
    for (const std::string& text : texts) ids.push_back(ParseId(text));
    return ids;
  }

  client::ClientOptions connection;
  ListStyle style;
  std::vector<std::string> user_ids;
  std::vector<std::string> excluded_item_ids;
  std::optional<std::string> user_id;
  std::optional<std::string> item_id;
  std::optional<std::string> vector;
  std::vector<std::string> after;
  std::optional<uint64_t> snapshot;
  uint32_t count = 0;
  std::string source_name;
  std::string labels;
  std::string filter = "{}";
};

void PrintText(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) return;
  throw std::system_error(errno, std::system_category(), "cannot write to standard output");
}

// CLI11 would round the score twice, through long double.
double ParseScore(const std::string& text) {
  char* end = nullptr;
  const double score = std::strtod(text.c_str(), &end);
  if (!text.empty() && *end == '\0') return score;
  throw Error(ErrorCode::kInvalid, "the score of --after is {}, but must be a number",
              formats::QuoteText(text));
}

void RunLookup(client::Client& client, const Flags& flags) {
  const std::vector<uint64_t> user_ids = flags.ParseIds(flags.user_ids);
  const client::NeighborLists result = client.GetLists(user_ids, flags.snapshot, flags.count);
  std::ranges::for_each(FormatLookup(user_ids, result, flags.style), PrintText);
}

void RunSearch(client::Client& client, const Flags& flags) {
  client::SearchQuery query{.count = flags.count,
                            .excluded_item_ids = flags.ParseIds(flags.excluded_item_ids)};
  query.filter = ParseLabelJson(LabelKind::kFilter, flags.filter);
  if (flags.vector) formats::ParseVector(*flags.vector, query.vector);
  if (flags.user_id) query.user_id = flags.ParseId(*flags.user_id);
  if (flags.item_id) query.item_id = flags.ParseId(*flags.item_id);
  if (!flags.after.empty()) query.after = {ParseScore(flags.after[0]), flags.ParseId(flags.after[1])};
  PrintText(FormatSearch(client.SearchItems(query), flags.style));
}

void RunChanges(client::Client& client, const Flags& flags) {
  const pb::ClusterStatus cluster = client.GetStatus();
  const uint64_t snapshot = flags.snapshot.value_or(cluster.snapshot().snapshot());
  if (snapshot > cluster.snapshot().snapshot()) {
    throw Error(ErrorCode::kInvalid, "--snapshot {} is not published; the newest snapshot is {}", snapshot,
                cluster.snapshot().snapshot());
  }
  fmt::print(stderr, "snapshot {}\n", snapshot);
  for (uint32_t shard = 0; shard < cluster.shard_count(); ++shard) {
    std::string text;
    for (const uint64_t user_id : client.GetChangedUsers(snapshot, shard)) {
      text.append(formats::FormatId(user_id, flags.style.has_signed_ids).c_str()).push_back('\n');
    }
    PrintText(text);
  }
}

void RunExclude(client::Client& client, const Flags& flags) {
  const std::vector<uint64_t> item_ids = flags.ParseIds(flags.excluded_item_ids);
  pb::WriteRequest request;
  request.set_excluded_user_ids(
      std::string(ViewBytes(std::vector(item_ids.size(), flags.ParseId(*flags.user_id)))));
  request.set_excluded_item_ids(std::string(ViewBytes(item_ids)));
  fmt::print("position {}\n", client.SendWrite(request));
}

void RunRelabel(client::Client& client, const Flags& flags) {
  pb::WriteRequest request;
  AddRelabelRow(request, flags.ParseId(*flags.item_id), ParseLabelJson(LabelKind::kLabels, flags.labels));
  fmt::print("position {}\n", client.SendWrite(request));
}

void RunSetFilter(client::Client& client, const Flags& flags) {
  pb::WriteRequest request;
  AddFilterRow(request, flags.ParseId(*flags.user_id), ParseLabelJson(LabelKind::kFilter, flags.filter));
  fmt::print("position {}\n", client.SendWrite(request));
}

void RunOffset(client::Client& client, const Flags& flags) {
  fmt::print("{}\n", client.GetOffset(flags.source_name));
}

}  // namespace

void AddFeedCommands(CLI::App& app) {
  std::shared_ptr<Flags> flags;
  const auto add_list_flags = [&flags](CLI::App& command, uint32_t max_count) {
    command.add_option("--count", flags->count, "Items per list (default: k)")
        ->check(CLI::Range(1U, max_count));
    command.add_flag("--json", flags->style.is_json, "Print JSON, with IDs as strings");
    AddSignedIdsFlag(command, flags->style.has_signed_ids);
  };

  CLI::App* command =
      AddClientCommand(app, "lookup", "Print users' lists from one snapshot", flags, RunLookup);
  command->add_option("USER_ID", flags->user_ids, "Decimal user IDs")->required();
  command->add_option("--snapshot", flags->snapshot, "The snapshot to read (default: the newest)");
  add_list_flags(*command, 256);

  command = AddClientCommand(app, "search", "Print the best items for a vector, a user or an item", flags,
                             RunSearch);
  CLI::App* const subject = command->add_option_group("Query")->require_option(1);
  subject->add_option("--vector", flags->vector, "Comma-separated numbers")->type_name("VALUES");
  subject->add_option("--user", flags->user_id, "Use this user's vector, filter and exclusions")
      ->type_name("ID");
  subject->add_option("--item", flags->item_id, "Use this item's vector, and leave the item out")
      ->type_name("ID");
  command->add_option("--exclude", flags->excluded_item_ids, "Leave these items out")
      ->type_name("ID")
      ->delimiter(',');
  command->add_option("--filter", flags->filter, "Print only the items that pass this filter")
      ->type_name("JSON");
  command->add_option("--after", flags->after, "The last entry of the previous page")
      ->option_text("SCORE ID")
      ->expected(2);
  add_list_flags(*command, 1000);

  command = AddClientCommand(app, "changes", "Print the users whose lists changed in one snapshot", flags,
                             RunChanges);
  command->add_option("--snapshot", flags->snapshot, "The snapshot (default: the newest)");
  AddSignedIdsFlag(*command, flags->style.has_signed_ids);

  command = AddClientCommand(app, "exclude", "Keep items out of a user's list", flags, RunExclude);
  command->add_option("USER_ID", flags->user_id, "Decimal user ID")->required();
  command->add_option("ITEM_ID", flags->excluded_item_ids, "Decimal item IDs")->required();
  AddSignedIdsFlag(*command, flags->style.has_signed_ids);

  command = AddClientCommand(app, "relabel", "Replace the labels of a live item", flags, RunRelabel);
  command->add_option("ITEM_ID", flags->item_id, "Decimal item ID")->required();
  command->add_option("LABELS", flags->labels, R"(JSON such as ["lang:de", "creator:7"])")->required();
  AddSignedIdsFlag(*command, flags->style.has_signed_ids);

  command = AddClientCommand(app, "set-filter", "Replace the filter of a user", flags, RunSetFilter);
  command->add_option("USER_ID", flags->user_id, "Decimal user ID")->required();
  command
      ->add_option("FILTER", flags->filter, R"(JSON such as {"any_of": [["lang:de"]]}; {} passes every item)")
      ->required();
  AddSignedIdsFlag(*command, flags->style.has_signed_ids);

  command = AddClientCommand(app, "offset", "Print the stored offset of a source", flags, RunOffset);
  command->add_option("SOURCE", flags->source_name, "The name that the writes use")->required();
}

}  // namespace snapknn::cli

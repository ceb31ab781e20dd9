#include "cli/transfer_commands.h"

#include <functional>
#include <map>
#include <memory>

#include "cli/config_flags.h"
#include "cli/connection_flags.h"
#include "protocol/cluster_config.h"
#include "tools/backup/export.h"
#include "tools/backup/reader_switch.h"
#include "tools/backup/restore.h"
#include "tools/import/import.h"
#include "tools/join/file_join.h"

namespace snapknn::cli {
namespace {

void AddConnectionCountFlag(CLI::App& command, size_t& connection_count) {
  command.add_option("--connections", connection_count, "Concurrent requests, spread over the endpoints")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
}

void AddSendFlags(CLI::App& command, transfer::SendOptions& options) {
  AddConnectionFlags(command, options.client);
  AddConnectionCountFlag(command, options.connection_count);
  command.add_option("--batch-size", options.batch_bytes, "Approximate bytes per request")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->check(CLI::Range(1, 16 << 20).description("up to 16MiB"))
      ->type_name("SIZE")
      ->default_str("4MiB");
  command
      .add_option("--progress-file", options.progress_file,
                  "Record progress here, so that the same command resumes after an interruption")
      ->type_name("FILE");
  command.add_flag("--resend-unacknowledged", options.may_resend,
                   "Resume even if requests without an acknowledgment may be applied twice");
}

void AddQuotingFlag(CLI::App& command, formats::TableOptions& options) {
  using enum formats::CsvQuoting;
  static const std::map<std::string, formats::CsvQuoting> kQuotings = {
      {"rfc4180", kRfc4180}, {"backslash", kBackslash}, {"none", kNone}};
  command
      .add_option_function<std::string>(
          "--quoting", [&options](const std::string& name) { options.quoting = kQuotings.at(name); },
          "How CSV files escape quotes (default: rfc4180, but ambiguous rows are refused)")
      ->check(CLI::IsMember(kQuotings))
      ->group("Tables");
}

void AddLabelFlags(CLI::App& command, transfer::ImportInput& input) {
  const auto add_flags = [&](const char* rows_flag, transfer::InputFiles& files, const char* file_flag,
                             const char* column_flag, std::string_view values) {
    CLI::Option* const file =
        command
            .add_option(file_flag, files.labels,
                        fmt::format("One file per array of {}, with {} as one line of JSON per row",
                                    rows_flag, values))
            ->type_name("PATH")
            ->needs(rows_flag);
    command
        .add_option(column_flag, files.label_column, fmt::format("The column of {} (default: none)", values))
        ->type_name("NAME")
        ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; })
        ->group("Tables")
        ->needs(rows_flag)
        ->excludes(file);
  };
  add_flags("--items", input.items, "--item-labels", "--labels-column", "the items' labels");
  add_flags("--users", input.users, "--user-filters", "--filter-column", "the users' filters");
}

// Returns a function that completes `input` after the command line is parsed.
std::function<void()> AddInputFlags(CLI::App& command, transfer::ImportInput& input) {
  const auto add_files = [&](const char* flag, std::vector<std::filesystem::path>& paths,
                             const char* description) {
    return command.add_option(flag, paths, description)->type_name("PATH");
  };
  CLI::Option* const users =
      add_files("--users", input.users.vectors, "Files of users, or directories of them");
  add_files("--user-ids", input.users.ids, "One .npy file per --users file (default: row indices)")
      ->needs(users);
  CLI::Option* const items =
      add_files("--items", input.items.vectors, "Files of items, or directories of them");
  add_files("--item-ids", input.items.ids, "One .npy file per --items file (default: row indices)")
      ->needs(items);
  add_files("--expire-times", input.items.expire_times,
            "One .npy file per --items file: Unix milliseconds (-1: never) or datetime64")
      ->needs(items);
  const auto add_column = [&](const char* flag, auto& name, const char* description) {
    return command.add_option(flag, name, description)->type_name("NAME")->group("Tables");
  };
  CLI::Option* const id_column =
      add_column("--id-column", input.table.id_column, "The column of IDs")->capture_default_str();
  CLI::Option* const vector_column =
      add_column("--vector-column", input.table.vector_column, "The column of vectors")
          ->capture_default_str();
  // CLI11 would read an empty name, which selects an unnamed index, as nullopt.
  const auto add_id_column = [&](const char* flag, transfer::InputFiles& files, const char* description) {
    return command
        .add_option_function<std::string>(
            flag, [&files](const std::string& name) { files.id_column = name; }, description)
        ->type_name("NAME")
        ->group("Tables");
  };
  add_id_column("--user-id-column", input.users, "Replaces --id-column for --users")->needs(users);
  add_id_column("--item-id-column", input.items, "Replaces --id-column for --items")->needs(items);
  add_column("--user-vector-column", input.users.vector_column, "Replaces --vector-column for --users")
      ->needs(users);
  add_column("--item-vector-column", input.items.vector_column, "Replaces --vector-column for --items")
      ->needs(items);
  CLI::Option* const expire_column =
      add_column("--expire-column", input.table.expire_column, "The column of the items' expire times")
          ->capture_default_str();
  add_column("--ignore-column", input.ignored_columns,
             "Do not read this column, even if it is named like expire times");
  add_column("--user-ignore-column", input.users.ignored_columns, "Like --ignore-column, only for --users")
      ->needs(users);
  add_column("--item-ignore-column", input.items.ignored_columns, "Like --ignore-column, only for --items")
      ->needs(items);
  command
      .add_flag("!--no-header", input.table.has_header,
                "CSV files have no header, and the column flags take positions (default: ID 1, vector 2)")
      ->group("Tables");
  AddLabelFlags(command, input);
  AddQuotingFlag(command, input.table);
  AddSignedIdsFlag(command, input.table.has_signed_ids);
  command.add_flag("--last-file-wins", input.may_files_conflict,
                   "If files have different rows for one ID, accept that of the last file");
  return [=, &input] {
    input.requires_expire_column = expire_column->count() > 0;
    input.table.may_infer_ids = id_column->count() == 0;
    if (input.table.has_header) return;
    if (!*id_column) input.table.id_column = "1";
    if (!*vector_column) input.table.vector_column = "2";
  };
}

void AddCacheSizeFlag(CLI::App& command, size_t& cache_bytes) {
  command
      .add_option("--cache-size", cache_bytes, "Memory for checked table rows; the others are parsed twice")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->type_name("SIZE")
      ->default_str(fmt::format("{}MiB", cache_bytes >> 20));
}

void AddOutputDirectoryFlag(CLI::App& command, std::filesystem::path& directory) {
  command.add_option("--directory", directory, "Output directory; missing or empty")
      ->type_name("DIR")
      ->required();
}

void AddListFormatFlag(CLI::App& command, transfer::ListFormat& format) {
  const auto set_format = [&format](const std::string& name) {
    format = name == "parquet" ? transfer::ListFormat::kParquet : transfer::ListFormat::kNpy;
  };
  command.add_option_function<std::string>("--format", set_format, "The format of the lists")
      ->check(CLI::IsMember({"npy", "parquet"}))
      ->default_str("npy");
}

void AddImportCommand(CLI::App& app) {
  const auto options = std::make_shared<transfer::ImportOptions>();
  CLI::App& command = *app.add_subcommand(
      "import", "Load users and items from Parquet, CSV, JSON, .npy, .fvecs or .fbin files");
  const auto complete_input = AddInputFlags(command, options->input);
  command.add_flag("--replace", options->may_replace_rows,
                   "Let row indices overwrite the IDs of a cluster that already has such rows");
  AddCacheSizeFlag(command, options->cache_bytes);
  command.add_flag("--wait", options->wait, "Return once a snapshot shows every row");
  command.add_flag("--dry-run", options->is_dry_run, "Check every row and send nothing");
  AddSendFlags(command, options->send);
  command.callback([=, &command] {
    if (command.count("--users") + command.count("--items") == 0)
      throw CLI::RequiredError("--users or --items");
    complete_input();
    transfer::RunImport(*options);
  });
}

void AddJoinCommand(CLI::App& app) {
  const auto options = std::make_shared<transfer::FileJoinOptions>();
  CLI::App& command =
      *app.add_subcommand("join", "Compute the exact lists from files once, without a cluster");
  const auto complete_input = AddInputFlags(command, options->input);
  for (const char* flag : {"--users", "--items"}) command.get_option(flag)->required();
  AddOutputDirectoryFlag(command, options->directory);
  command.add_option("--k", options->k, "Items per user's list")
      ->check(CLI::Range(1U, kMaxK))
      ->capture_default_str();
  AddParsedFlag(command, "--metric", options->metric, ParseMetric, "l2, inner_product or cosine")
      ->default_str(std::string(GetMetricName(options->metric)));
  AddListFormatFlag(command, options->list_format);
  command
      .add_option("--threads", options->thread_count,
                  "Compute threads (default: one per core of the CPU quota)")
      ->check(CLI::Range(1, 4096));
  AddCacheSizeFlag(command, options->cache_bytes);
  command.callback([=] {
    complete_input();
    transfer::RunFileJoin(*options);
  });
}

CLI::App& AddExportFlags(CLI::App& command, const std::shared_ptr<transfer::ExportOptions>& options) {
  AddOutputDirectoryFlag(command, options->directory);
  command.add_option("--snapshot", options->snapshot,
                     "One of the two newest snapshots (default: the newest)");
  AddConnectionFlags(command, options->client);
  AddConnectionCountFlag(command, options->connection_count);
  return *command.callback([options] { transfer::RunExport(*options); });
}

void AddExportCommand(CLI::App& app) {
  const auto options = std::make_shared<transfer::ExportOptions>();
  CLI::App& command = AddExportFlags(
      *app.add_subcommand("export", "Write the lists of one snapshot as .npy or Parquet files"), options);
  AddListFormatFlag(command, options->list_format);
  command.add_flag("--vectors", options->with_vectors, "Also write the files of a backup");
  AddSignedIdsFlag(command, options->has_signed_ids);
}

void AddBackupCommand(CLI::App& app) {
  AddExportFlags(*app.add_subcommand("backup", "Write a snapshot with every acknowledged write, for restore"),
                 std::make_shared<transfer::ExportOptions>(
                     transfer::ExportOptions{.covers_acknowledged_writes = true,
                                             .list_format = transfer::ListFormat::kNone,
                                             .with_vectors = true}));
}

void AddRestoreCommand(CLI::App& app) {
  const auto options = std::make_shared<transfer::RestoreOptions>();
  CLI::App& command = *app.add_subcommand(
      "restore", "Load a backup into an empty cluster, with its own vectors or those of --users and --items");
  command.add_option("--directory", options->directory, "The backup")->type_name("DIR")->required();
  command.add_flag("--dry-run", options->import.is_dry_run,
                   "Check the backup and the cluster, and send nothing");
  command.add_flag("--allow-other-settings", options->allow_other_settings,
                   "Accept a cluster with another k, metric, window or exclusion limit than the backup's");
  const auto complete_input = AddInputFlags(command, options->import.input);
  for (const char* flag : {"--expire-times", "--expire-column", "--item-labels", "--labels-column",
                           "--user-filters", "--filter-column"})
    command.get_option(flag)->group("")->check(
        [](const std::string&) { return "restore takes these values from the backup"; });
  command.add_flag("--drop-missing", options->drops_missing_rows,
                   "Leave out the backup's users and items that have no new vector");
  command.add_flag("--row-indices-as-ids", options->uses_row_indices,
                   "Accept an array without IDs: row i is the vector of ID i");
  for (const std::string kind : {"user", "item"})
    command.get_option("--" + kind + "-ids")->description("One .npy file per --" + kind + "s file");
  AddCacheSizeFlag(command, options->import.cache_bytes);
  AddSendFlags(command, options->import.send);
  command.callback([=] {
    complete_input();
    transfer::RunRestore(*options);
  });
}

void AddSwitchCommand(CLI::App& app) {
  struct Flags {
    transfer::SwitchOptions options;
    std::string target_password;
  };
  const auto flags = std::make_shared<Flags>();
  transfer::SwitchOptions& options = flags->options;
  CLI::App& command =
      *app.add_subcommand("switch", "Move the readers to another cluster, once that has caught up");
  AddDurationFlag(command, "--timeout", options.timeout, "How long to wait for the target to catch up");
  command.add_flag("--ignore-offsets", options.ignores_offsets,
                   "Do not compare SOURCE offsets, because every write goes to both clusters");
  command.add_flag("--unsourced-writes-copied", options.accepts_unsourced_writes,
                   "State that the target has, and keeps getting, the source's writes without SOURCE");
  AddEndpointFlag(command, "--from", options.source.endpoints,
                  "The source: its nodes, separated by commas, or the directory of a local cluster");
  AddEndpointFlag(command, "--to", options.target.endpoints, "The target, likewise");
  options.source.request_timeout = std::chrono::seconds(5);  // The readers may be waiting.
  AddSessionFlags(command, options.source);
  AddPasswordFileFlag(command, "--to-password-file", flags->target_password,
                      "The target's password, if it differs");
  command.callback([flags, &options] {
    client::ClientOptions target = options.source;
    target.endpoints = options.target.endpoints;
    target.identity = options.target.identity;
    if (!flags->target_password.empty()) target.password = flags->target_password;
    options.target = std::move(target);
    transfer::RunSwitch(options);
  });
}

}  // namespace

void AddTransferCommands(CLI::App& app) {
  AddImportCommand(app);
  AddExportCommand(app);
  AddJoinCommand(app);
  AddBackupCommand(app);
  AddRestoreCommand(app);
  AddSwitchCommand(app);
}

}  // namespace snapknn::cli

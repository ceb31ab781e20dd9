#include "cli/transfer_commands.h"

#include <memory>

#include "cli/connection_flags.h"
#include "tools/transfer/export.h"
#include "tools/transfer/import.h"
#include "tools/transfer/restore.h"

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
}

void AddImportCommand(CLI::App& app) {
  const auto options = std::make_shared<transfer::ImportOptions>();
  CLI::App& command =
      *app.add_subcommand("import", "Load users and items from .npy, .fvecs, .fbin or .jsonl files");
  const auto add_files = [&](const char* flag, std::vector<std::filesystem::path>& paths,
                             const char* description) {
    return command.add_option(flag, paths, description)->type_name("FILE");
  };
  transfer::ImportInput& input = options->input;
  CLI::Option* const users = add_files("--users", input.users.vectors, "User vectors");
  add_files("--user-ids", input.users.ids, "One .npy file per --users file (default: row indices)")
      ->needs(users);
  CLI::Option* const items = add_files("--items", input.items.vectors, "Item vectors");
  add_files("--item-ids", input.items.ids, "One .npy file per --items file (default: row indices)")
      ->needs(items);
  add_files("--expire-times", input.items.expire_times,
            "One .npy file per --items file: Unix milliseconds (-1: never) or datetime64")
      ->needs(items);
  command.add_flag("--wait", options->wait, "Return once a snapshot shows every row");
  command.add_flag("--dry-run", options->is_dry_run, "Check every row and send nothing");
  AddSendFlags(command, options->send);
  command.callback([=] {
    if (!*users && !*items) throw CLI::RequiredError("--users or --items");
    transfer::RunImport(*options);
  });
}

CLI::App& AddExportFlags(CLI::App& command, const std::shared_ptr<transfer::ExportOptions>& options) {
  command.add_option("--directory", options->directory, "Output directory; missing or empty")
      ->type_name("DIR")
      ->required();
  command.add_option("--snapshot", options->snapshot,
                     "One of the two newest snapshots (default: the newest)");
  AddConnectionFlags(command, options->client);
  AddConnectionCountFlag(command, options->connection_count);
  return *command.callback([options] { transfer::RunExport(*options); });
}

void AddExportCommand(CLI::App& app) {
  const auto options = std::make_shared<transfer::ExportOptions>();
  AddExportFlags(*app.add_subcommand("export", "Write the lists of one snapshot as .npy files"), options)
      .add_flag("--vectors", options->with_vectors, "Also write the users' and items' vectors");
}

void AddBackupCommand(CLI::App& app) {
  AddExportFlags(*app.add_subcommand("backup", "Write the users and items of one snapshot, for restore"),
                 std::make_shared<transfer::ExportOptions>(
                     transfer::ExportOptions{.with_lists = false, .with_vectors = true}));
}

void AddRestoreCommand(CLI::App& app) {
  const auto options = std::make_shared<transfer::RestoreOptions>();
  CLI::App& command = *app.add_subcommand("restore", "Load a backup into an empty cluster");
  command.add_option("--directory", options->directory, "The backup")->type_name("DIR")->required();
  command.add_flag("--dry-run", options->is_dry_run, "Check the backup and the cluster, and send nothing");
  command.add_flag("--allow-other-settings", options->allow_other_settings,
                   "Accept a cluster with another k, metric or window than the backup's");
  AddSendFlags(command, options->send);
  command.callback([options] { transfer::RunRestore(*options); });
}

}  // namespace

void AddTransferCommands(CLI::App& app) {
  AddImportCommand(app);
  AddExportCommand(app);
  AddBackupCommand(app);
  AddRestoreCommand(app);
}

}  // namespace snapknn::cli

#include "tools/backup/feed_state.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/thread_pool.h"
#include "tools/formats/output_file.h"
#include "tools/import/job_streams.h"
#include "tools/import/progress_bar.h"

namespace snapknn::transfer {
namespace {

// A request stores only one offset, so many must share each sync of the log.
constexpr size_t kOffsetConnectionCount = 64;
constexpr size_t kPairBytes = 2 * sizeof(uint64_t);

// An export may have been written with --signed-ids.
std::vector<uint64_t> ReadIds(const formats::ArrayFile& file, uint64_t first_row, uint64_t row_count) {
  return file.ReadIds(first_row, row_count, /*has_signed_ids=*/true);
}

void SendOffset(client::Client& client, const std::string& name, uint64_t offset) {
  pb::WriteRequest request;
  request.mutable_source()->set_name(name);
  request.mutable_source()->set_next_offset(offset);
  try {
    client.SendWrite(request);
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kConflict || client.GetOffset(name) != offset) throw;
  }
}

}  // namespace

void WriteOffsetsFile(const std::filesystem::path& path, const client::SourceOffsets& offsets) {
  std::string text;
  for (const auto& [name, offset] : offsets) text += fmt::format("{} {}\n", offset, absl::CEscape(name));
  formats::OutputFile file(path, formats::OutputFile::Mode::kCreatePrivate);
  file.AppendBytes(text);
  file.Commit();
}

client::SourceOffsets ReadOffsetsFile(const std::filesystem::path& path) {
  const std::string text(formats::MappedFile(path).GetBytes());
  client::SourceOffsets offsets;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 1));
    std::string name;
    if (!absl::CUnescape(fields.second, &name) || !absl::SimpleAtoi(fields.first, &offsets[name])) {
      throw Error(ErrorCode::kInvalid, "{}: a line is not \"OFFSET NAME\"", path.string());
    }
  }
  return offsets;
}

std::vector<PlannedBatch> PlanExclusions(const formats::ArrayFile& user_ids,
                                         const formats::ArrayFile& item_ids, size_t batch_bytes) {
  const uint64_t pair_count = user_ids.GetRowCount();
  const uint64_t batch_pair_count = batch_bytes / kPairBytes + 1;
  std::vector<PlannedBatch> batches;
  for (uint64_t end = 0; end < pair_count;) {
    const uint64_t begin = std::exchange(end, std::min(end + batch_pair_count, pair_count));
    // Batches take effect in any order, so all pairs of a user must be in one batch.
    while (end < pair_count && ReadIds(user_ids, end, 1) == ReadIds(user_ids, end - 1, 1)) ++end;
    uint64_t key = MixBits(begin);
    for (const formats::ArrayFile* file : {&user_ids, &item_ids}) {
      const std::vector<uint64_t> ids = ReadIds(*file, begin, end - begin);
      key = XXH3_64bits_withSeed(ids.data(), ViewBytes(ids).size(), key);
    }
    batches.push_back({.content_hash = key,
                       .is_superseded = std::vector<bool>(end - begin),
                       .row_count = end - begin,
                       .key = key});
  }
  return batches;
}

void SendExclusions(const formats::ArrayFile& user_ids, const formats::ArrayFile& item_ids,
                    std::span<const PlannedBatch> batches, const SendOptions& options,
                    ImportProgress& progress) {
  std::vector<client::Client> clients = client::CreateClients(options.client, options.connection_count);
  ProgressBar progress_bar("Excluding", user_ids.GetRowCount());
  uint64_t end = 0;
  const JobStream stream = [&]() -> Job {
    if (batches.empty()) return {};
    const PlannedBatch* const batch = std::exchange(batches, batches.subspan(1)).data();
    const uint64_t count = batch->row_count;
    return [&, batch, count, begin = std::exchange(end, end + count)](size_t worker_index) {
      for (RowRange range = progress.GetPendingRange(*batch); range.begin < count; range.begin = range.end) {
        if (range.end == range.begin)
          range.end = std::min(count, range.begin + kMaxRequestRowBytes / kPairBytes);
        const auto read_blob = [&](const formats::ArrayFile& file) {
          return std::string(ViewBytes(ReadIds(file, begin + range.begin, range.end - range.begin)));
        };
        pb::WriteRequest request;
        request.set_excluded_user_ids(read_blob(user_ids));
        request.set_excluded_item_ids(read_blob(item_ids));
        SendRecordedRequest(clients[worker_index], options.client, progress, *batch, range, request);
      }
      progress_bar.AddProgress(count);
    };
  };
  ThreadPool pool(clients.size());
  RunJobStreams({stream}, pool);
}

void SendOffsets(const client::SourceOffsets& offsets, const SendOptions& options) {
  if (offsets.empty()) return;
  std::vector<client::Client> clients =
      client::CreateClients(options.client, std::min(offsets.size(), kOffsetConnectionCount));
  auto next_entry = offsets.begin();
  const JobStream stream = [&]() -> Job {
    if (next_entry == offsets.end()) return {};
    return [&, entry = next_entry++](size_t worker_index) {
      SendOffset(clients[worker_index], entry->first, entry->second);
    };
  };
  ThreadPool pool(clients.size());
  RunJobStreams({stream}, pool);
}

}  // namespace snapknn::transfer

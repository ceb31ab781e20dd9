#include "tools/import/manifest.h"

#include <sys/mman.h>
#include <xxhash.h>

#include <boost/json.hpp>

#include "base/error.h"
#include "protocol/time_limits.h"
#include "tools/formats/mapped_file.h"
#include "tools/formats/output_file.h"

namespace snapknn::transfer {
namespace {

namespace json = boost::json;

constexpr const char* kManifestFile = "manifest.json";

template <typename ManifestType>
void VisitFields(ManifestType& manifest, auto visit) {
  visit("dimension", manifest.dimension);
  visit("k", manifest.k);
  visit("metric", manifest.metric);
  visit("window_ms", manifest.window_ms);
  if (manifest.format_version > 1) visit("exclusion_limit", manifest.exclusion_limit);
  if (manifest.format_version >= kModelManifestVersion) visit("model", manifest.model);
  visit("snapshot", manifest.snapshot);
  visit("cutoff_position", manifest.cutoff_position);
  visit("cutoff_time_ms", manifest.cutoff_time_ms);
  if (manifest.format_version > 2) visit("time_source", manifest.time_source);
  visit("user_count", manifest.user_count);
  visit("item_count", manifest.item_count);
  visit("export_time_ms", manifest.export_time_ms);
  visit("last_snapshot", manifest.last_snapshot);
  visit("last_position", manifest.last_position);
  visit("file_checksums", manifest.file_checksums);
}

std::string FormatChecksum(XXH128_hash_t hash) {
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::string ComputeChecksum(std::string_view bytes) {
  return FormatChecksum(XXH3_128bits(bytes.data(), bytes.size()));
}

// Includes the checksum of the other fields.
json::object ConvertToJson(const Manifest& manifest) {
  json::object object = {{"format_version", manifest.format_version}};
  VisitFields(manifest, [&](const char* name, const auto& value) { object[name] = json::value_from(value); });
  object["checksum"] = ComputeChecksum(json::serialize(object));
  return object;
}

Manifest ParseManifest(std::string_view text) {
  const json::value document = json::parse(text);
  Manifest manifest{.format_version = json::value_to<int>(document.at("format_version"))};
  if (manifest.format_version < 1 || manifest.format_version > kModelManifestVersion) {
    throw Error(ErrorCode::kInvalid, "format_version is {}, but this program reads versions 1 to {}",
                manifest.format_version, kModelManifestVersion);
  }
  VisitFields(manifest,
              [&]<typename T>(const char* name, T& value) { value = json::value_to<T>(document.at(name)); });
  if (document.at("checksum") != ConvertToJson(manifest).at("checksum")) {
    throw Error(ErrorCode::kInvalid, "the fields do not match the checksum");
  }
  // Snapshot 0 has no cutoff, and only a replay can have a later one before kMinUnixTimeMs.
  if (manifest.format_version < 3 && manifest.snapshot > 0)
    manifest.time_source = manifest.cutoff_time_ms < kMinUnixTimeMs ? kReplayTime : kUnknownTime;
  return manifest;
}

}  // namespace

std::string ComputeFileChecksum(const std::filesystem::path& path) {
  // The pages that were read leave the resident set, since a file may be larger than the memory.
  constexpr size_t kBlockBytes = 4 << 20;
  const formats::MappedFile file(path);
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  XXH3_128bits_reset(state.get());
  for (size_t offset = 0; offset < file.GetBytes().size(); offset += kBlockBytes) {
    const std::string_view block = file.GetBytes().substr(offset, kBlockBytes);
    XXH3_128bits_update(state.get(), block.data(), block.size());
    madvise(const_cast<char*>(block.data()), block.size(), MADV_DONTNEED);
  }
  return FormatChecksum(XXH3_128bits_digest(state.get()));
}

void WriteManifest(const std::filesystem::path& directory, const Manifest& manifest) {
  formats::OutputFile file(directory / kManifestFile, formats::OutputFile::Mode::kCreatePrivate);
  file.AppendBytes(json::serialize(ConvertToJson(manifest)) + '\n');
  file.Commit();
}

Manifest ReadManifest(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kManifestFile;
  if (!exists(path)) {
    throw Error(ErrorCode::kInvalid, "{} is not a complete backup: it has no {}", directory.string(),
                kManifestFile);
  }
  const formats::MappedFile file(path);
  try {
    return ParseManifest(file.GetBytes());
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalid, "{}: invalid manifest: {}", path.string(), error.what());
  }
}

}  // namespace snapknn::transfer

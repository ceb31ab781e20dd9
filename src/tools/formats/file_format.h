// Identifies the format of an input file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace snapknn::formats {

enum class FileFormat : uint8_t { kArray, kJsonLines, kParquet, kCsv };
enum class Compression : uint8_t { kNone, kGzip, kZstd, kBzip2, kXz };

// Returns the compression whose magic number `contents` starts with.
Compression DetectCompression(std::string_view contents);

// A magic number selects the format. For a format without one, the extension does, apart from that of a
// compression. Throws Error(kInvalid) for any other file, naming its format if it is a known one.
FileFormat DetectFormat(const std::filesystem::path& path);

bool HasCompressionExtension(const std::filesystem::path& path);

}  // namespace snapknn::formats

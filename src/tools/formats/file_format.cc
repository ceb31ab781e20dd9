#include "tools/formats/file_format.h"

#include <array>
#include <map>
#include <set>
#include <string>

#include "base/error.h"
#include "tools/formats/field_text.h"
#include "tools/formats/line_reader.h"
#include "tools/formats/mapped_file.h"

namespace snapknn::formats {
namespace {

// A format that is recognized only to name it in an error. An empty field matches no file.
struct UnsupportedFormat {
  std::string_view magic_number;
  std::string_view extension;
  std::string_view description;
};

constexpr UnsupportedFormat kUnsupportedFormats[] = {
    {"\xff\xfe", "", "UTF-16 text"},
    {"\xfe\xff", "", "UTF-16 text"},
    {"", ".npz", "a NumPy archive (.npz)"},
    {"", ".pt", "a PyTorch file"},
    {"", ".pth", "a PyTorch file"},
    {"", ".xlsx", "an Excel workbook"},
    {"", ".safetensors", "a safetensors file"},
    {"", ".tfrecord", "a TFRecord file"},
    {"PK\3\4", ".zip", "a zip archive"},
    {"", ".tar", "a tar archive"},
    {"\x89HDF", ".h5", "an HDF5 file"},
    {"ARROW1", ".arrow", "an Arrow IPC (Feather) file"},
    {"Obj\1", ".avro", "an Avro file"},
    {"", ".orc", "an ORC file"},
    {"", ".pkl", "a Python pickle"},
    {"", ".pickle", "a Python pickle"},
    {"SQLite format", "", "an SQLite database"},
    {"PGCOPY\n", "", "PostgreSQL's binary COPY format"},
    {"\x04\x22\x4d\x18", ".lz4", "text with LZ4 compression"},
    {"", ".snappy", "text with Snappy compression"},
    {"", ".deflate", "text with Hadoop's deflate compression"}};

}  // namespace

Compression DetectCompression(std::string_view contents) {
  if (contents.starts_with("\x1f\x8b")) return Compression::kGzip;
  // pzstd starts its output with a skippable frame.
  if (contents.starts_with("\x28\xb5\x2f\xfd") || contents.starts_with("\x50\x2a\x4d\x18"))
    return Compression::kZstd;
  if (contents.starts_with("BZh")) return Compression::kBzip2;
  if (contents.starts_with("\xfd\x37zXZ")) return Compression::kXz;
  return Compression::kNone;
}

bool HasCompressionExtension(const std::filesystem::path& path) {
  static const std::set<std::string> kExtensions = {".gz", ".gzip", ".zst", ".zstd", ".bz2", ".xz"};
  return kExtensions.contains(GetExtension(path));
}

FileFormat DetectFormat(const std::filesystem::path& path) {
  using enum FileFormat;
  static const std::map<std::string, FileFormat> kTextFormats = {
      {".jsonl", kJsonLines}, {".ndjson", kJsonLines}, {".json", kJsonLines}, {".csv", kCsv}, {".tsv", kCsv}};

  const MappedFile file(path);
  const std::string_view contents = file.GetBytes();
  std::string extension = GetExtension(path);
  if (extension == ".fvecs" || extension == ".fbin" || contents.starts_with("\x93NUMPY")) return kArray;
  if (contents.starts_with("PAR1")) return kParquet;

  const bool is_compressed = HasCompressionExtension(path);
  if (is_compressed) extension = GetExtension(path.stem());
  const auto make_error = [&](std::string_view description) {
    return Error(ErrorCode::kInvalid,
                 "{}: cannot read {}; convert it to Parquet, .npy, .fvecs, .fbin, or UTF-8 text named *.csv "
                 "or *.jsonl",
                 path.string(), description);
  };
  for (const UnsupportedFormat& format : kUnsupportedFormats) {
    if ((!format.magic_number.empty() && contents.starts_with(format.magic_number)) ||
        (!format.extension.empty() && extension == format.extension)) {
      throw make_error(format.description);
    }
  }
  if (const auto entry = kTextFormats.find(extension); entry != kTextFormats.end()) return entry->second;
  // Hadoop names its part files part-00000 or part-00000.gz.
  if (extension.empty() && (is_compressed || DetectCompression(contents) != Compression::kNone)) {
    const LineBlock start = LineReader(path).ReadBytes(4096);
    if (start.text.find('\0') != std::string_view::npos)
      throw make_error("a compressed file that is not UTF-8 text");
    const size_t index = start.text.find_first_not_of(fmt::format(" \t\r\n{}", kByteOrderMark));
    return index == std::string_view::npos || start.text[index] == '{' || start.text[index] == '['
               ? kJsonLines
               : kCsv;
  }
  if (const Compression compression = DetectCompression(contents);
      !is_compressed && compression != Compression::kNone) {
    constexpr auto kNames = std::to_array<std::string_view>({"", "gzip", "zstd", "bzip2", "xz"});
    throw Error(ErrorCode::kInvalid,
                "{}: the file is compressed with {}; decompress it, or name it *.csv or *.jsonl if it holds "
                "such text",
                path.string(), kNames[static_cast<size_t>(compression)]);
  }
  // The readers of these two formats describe a damaged file.
  if (!is_compressed && extension == ".npy") return kArray;
  if (!is_compressed && extension == ".parquet") return kParquet;
  if (contents.starts_with('{') || (extension.empty() && contents.empty())) return kJsonLines;
  throw make_error(extension.empty()
                       ? "a file of unknown format without an extension"
                       : fmt::format("a {}{} file", is_compressed ? "compressed " : "", extension));
}

}  // namespace snapknn::formats

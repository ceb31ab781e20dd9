#include "tools/formats/line_reader.h"

#include <zstd.h>

#include <algorithm>
#include <boost/iostreams/concepts.hpp>
#include <boost/iostreams/device/array.hpp>
#include <boost/iostreams/filter/bzip2.hpp>
#include <boost/iostreams/filter/gzip.hpp>
#include <boost/iostreams/filter/lzma.hpp>
#include <boost/iostreams/filtering_stream.hpp>
#include <utility>

#include "base/error.h"
#include "tools/formats/file_format.h"

namespace snapknn::formats {
namespace {

namespace iostreams = boost::iostreams;

constexpr std::streamsize kBufferBytes = 256 << 10;

[[noreturn]] void ThrowDamaged(const MappedFile& file) {
  throw Error(ErrorCode::kInvalid, "{}: the compressed data is damaged or truncated; copy the file again",
              file.GetPath().string());
}

// Boost's zstd filter refuses the windows of `zstd --long`, and ends without an error within a frame.
class ZstdSource : public iostreams::source {
 public:
  explicit ZstdSource(std::string_view frames) : input_{frames.data(), frames.size(), 0} {
    ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax,
                           ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }

  // NOLINTNEXTLINE(readability-identifier-naming,readability-non-const-parameter): Boost defines it.
  std::streamsize read(char* data, std::streamsize size) {
    ZSTD_outBuffer output{data, static_cast<size_t>(size), 0};
    while (output.pos == 0) {
      const bool has_input = input_.pos < input_.size;
      if (!has_input && is_frame_complete_) return -1;
      const size_t result = ZSTD_decompressStream(context_.get(), &output, &input_);
      is_frame_complete_ = result == 0;
      if (ZSTD_isError(result) != 0 || (!has_input && output.pos == 0 && !is_frame_complete_))
        throw std::ios::failure("invalid zstd frame");
    }
    return static_cast<std::streamsize>(output.pos);
  }

 private:
  std::shared_ptr<ZSTD_DCtx> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  ZSTD_inBuffer input_;
  bool is_frame_complete_ = false;
};

std::unique_ptr<std::istream> CreateDecompressor(const MappedFile& file) {
  auto stream = std::make_unique<iostreams::filtering_istream>();
  switch (DetectCompression(file.GetBytes())) {
    case Compression::kNone:
      return nullptr;
    case Compression::kGzip:
      stream->push(iostreams::gzip_decompressor(iostreams::gzip::default_window_bits, kBufferBytes),
                   kBufferBytes);
      break;
    case Compression::kZstd:
      stream->push(ZstdSource(file.GetBytes()), kBufferBytes);
      break;
    case Compression::kBzip2:
      stream->push(iostreams::bzip2_decompressor(), kBufferBytes);
      break;
    case Compression::kXz:
      stream->push(iostreams::lzma_decompressor(), kBufferBytes);
      break;
  }
  if (!stream->is_complete())
    stream->push(iostreams::array_source(file.GetBytes().data(), file.GetBytes().size()));
  stream->exceptions(std::ios::badbit);
  return stream;
}

}  // namespace

uint64_t LineBlock::ComputeLineNumber(const char* line_start) const {
  // Lines are long, so searching for each newline is many times faster than std::count.
  const std::string_view lines(origin, line_start);
  uint64_t line_number = origin_line_number;
  for (size_t index = lines.find('\n'); index != std::string_view::npos; index = lines.find('\n', index + 1))
    ++line_number;
  return line_number;
}

bool TextBuffer::AppendBlock(const LineBlock& block) {
  if (block.text.empty()) return false;
  if (text.empty()) {
    *this = {block.owner, block.text};
  } else {
    const auto joined_text = std::make_shared<std::string>(text);
    *this = {joined_text, joined_text->append(block.text)};
  }
  return true;
}

LineReader::LineReader(const std::filesystem::path& path)
    : file_(std::make_shared<MappedFile>(path)),
      unread_text_(file_->GetBytes()),
      decompressor_(CreateDecompressor(*file_)) {}

LineBlock LineReader::ReadBlock(size_t min_size) {
  LineBlock block = decompressor_
                        ? DecompressBlock(min_size, /*ends_with_line=*/true)
                        : ReadBytes(std::min(unread_text_.find('\n', min_size), unread_text_.size()) + 1);
  // With or without a byte order mark, the first ASCII character of UTF-16 text has a zero byte.
  if (std::exchange(is_first_block_, false) && block.text.substr(0, 4).find('\0') != std::string_view::npos) {
    throw Error(ErrorCode::kInvalid,
                "{}: cannot read UTF-16 text, or other data that starts with zero bytes; save it as UTF-8",
                file_->GetPath().string());
  }
  return block;
}

LineBlock LineReader::ReadBytes(size_t size) {
  if (decompressor_) return DecompressBlock(size, /*ends_with_line=*/false);
  const std::string_view text = unread_text_.substr(0, size);
  unread_text_.remove_prefix(text.size());
  return {.owner = file_, .text = text, .origin = file_->GetBytes().data()};
}

LineBlock LineReader::DecompressBlock(size_t min_size, bool ends_with_line) {
  const auto text = std::make_shared<std::string>();
  text->reserve(min_size + kBufferBytes);
  try {
    // The text grows in steps, so that a small file does not pay for clearing a whole block.
    while (text->size() < min_size && decompressor_->good()) {
      const size_t old_size = text->size();
      text->resize(std::min<size_t>(old_size + kBufferBytes, min_size));
      text->resize(old_size + decompressor_->read(text->data() + old_size, text->size() - old_size).gcount());
    }
    for (char character = 0; ends_with_line && character != '\n' && decompressor_->get(character);) {
      text->push_back(character);
      if (text->size() > min_size + kMaxLineBytes) {
        throw Error(ErrorCode::kInvalid, "{}: a line is longer than {} MiB; each row must be on its own line",
                    file_->GetPath().string(), kMaxLineBytes >> 20);
      }
    }
  } catch (const std::ios::failure&) {
    ThrowDamaged(*file_);
  }
  LineBlock block{
      .owner = text, .text = *text, .origin = text->data(), .origin_line_number = next_line_number_};
  next_line_number_ = block.ComputeLineNumber(block.text.end());
  return block;
}

}  // namespace snapknn::formats

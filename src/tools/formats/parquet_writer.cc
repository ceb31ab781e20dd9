#include "tools/formats/parquet_writer.h"

#include "base/bytes.h"

namespace snapknn::formats {
namespace {

constexpr std::string_view kWriterScript =
#include "write_parquet.py.inc"
    ;

}  // namespace

ParquetWriter::ParquetWriter(const std::filesystem::path& path, const std::vector<std::string>& columns)
    : file_(path, OutputFile::Mode::kCreatePrivate),
      process_("writing the Parquet file " + path.string(), kWriterScript, columns, file_.GetDescriptor()) {}

void ParquetWriter::AppendRowGroup(uint64_t row_count, std::initializer_list<std::string_view> columns) {
  if (row_count == 0) return;
  process_.WriteInput(ViewBytes(std::span(&row_count, 1)));
  for (const std::string_view values : columns) process_.WriteInput(values);
}

void ParquetWriter::Commit() {
  process_.CloseInput();
  process_.WaitForExit();
  file_.Commit();
}

}  // namespace snapknn::formats

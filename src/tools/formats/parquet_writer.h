// Writes a Parquet file of numeric columns with pyarrow, through write_parquet.py in a child process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "tools/formats/output_file.h"
#include "tools/formats/python_process.h"

namespace snapknn::formats {

// The file must not exist, and appears only on Commit, with mode 0600. The methods throw Error.
class ParquetWriter {
 public:
  // Each column is NAME:TYPE with an Arrow type, such as "score:float64".
  ParquetWriter(const std::filesystem::path& path, const std::vector<std::string>& columns);

  // `columns` has one packed array of `row_count` values per column.
  void AppendRowGroup(uint64_t row_count, std::initializer_list<std::string_view> columns);
  void Commit();

 private:
  OutputFile file_;
  PythonProcess process_;
};

}  // namespace snapknn::formats

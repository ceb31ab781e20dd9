#include "cli/bench_text.h"

#include <algorithm>
#include <boost/json/value.hpp>

#include "cli/text_table.h"

namespace snapknn::cli {
namespace {

namespace json = boost::json;

std::string FormatFigure(std::string_view name, const json::value& value) {
  if (value.is_string()) return value.get_string().c_str();
  if (value.is_bool()) return value.get_bool() ? "true" : "false";
  const auto number = value.to_number<double>();
  return name.ends_with("_bytes") ? FormatByteCount(number) : FormatNumber(number);
}

std::string FormatColumns(std::string_view title, const json::object& columns) {
  TableRows rows{{std::string(title)}};
  for (const auto& [column_name, figures] : columns) {
    rows.front().emplace_back(column_name);
    for (const auto& [name, value] : figures.as_object()) {
      const std::string label = "  " + std::string(name);
      auto row = std::ranges::find(rows, label, [](const auto& cells) { return cells.front(); });
      if (row == rows.end()) row = rows.insert(row, {label});
      row->resize(rows.front().size(), "-");
      row->back() = FormatFigure(name, value);
    }
  }
  return FormatTable(rows) + '\n';
}

std::string FormatSection(std::string_view title, const json::value& figures) {
  json::object columns;
  columns[""] = figures;
  return FormatColumns(title, columns);
}

}  // namespace

std::string FormatBenchReport(const json::object& report) {
  if (report.contains("lookups")) return FormatSection("lookups", report.at("lookups"));
  std::string text =
      FormatSection("settings", report.at("settings")) + FormatSection("load", report.at("load"));
  for (const json::value& scenario : report.at("scenarios").as_array()) {
    const std::string name = scenario.at("name").as_string().c_str();
    if (!scenario.at("setup").as_object().empty())
      text += FormatSection("setup of " + name, scenario.at("setup"));
    text += FormatColumns("scenario " + name, scenario.at("stages").as_object());
    if (scenario.at("movement").at("moved_bytes").to_number<uint64_t>() > 0)
      text += FormatSection("data moved in " + name, scenario.at("movement"));
  }
  return text;
}

std::string FormatEstimateReport(const json::object& report) {
  json::object slices;
  slices["baseline"] = report.at("baseline");
  for (const json::value& slice : report.at("measurements").as_array())
    slices[std::to_string(slices.size())] = slice;
  std::string text = FormatSection("settings", report.at("settings")) + FormatColumns("measured", slices);
  if (!report.at("validation").as_object().empty())
    text += FormatSection("largest slice, predicted from the others", report.at("validation"));
  return text + FormatColumns("extrapolated to the target", report.at("extrapolation").as_object());
}

}  // namespace snapknn::cli

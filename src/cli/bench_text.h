// The readable form of a benchmark report.
#pragma once

#include <boost/json/object.hpp>
#include <string>

namespace snapknn::cli {

// One table per scenario, with a row per figure and a column per stage.
std::string FormatBenchReport(const boost::json::object& report);

// The same for a report of `bench --estimate`.
std::string FormatEstimateReport(const boost::json::object& report);

}  // namespace snapknn::cli

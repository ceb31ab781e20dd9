// Judges by its name and its values whether a column holds expire times.
#pragma once

#include <absl/time/clock.h>

#include <cstdint>
#include <string_view>

namespace snapknn::transfer {

bool ResemblesExpireTime(std::string_view column);

// Every time or duration has a digit near its start, unlike a Boolean or any spelling of null.
bool HasDigit(std::string_view text);

// Recognizes ISO 8601 dates, and Unix seconds or milliseconds from the year 2001 to 2286.
bool ResemblesTimeValue(std::string_view text);

// Recognizes YYYYMMDDHHMMSS from the year 2000 to 2099, which as Unix milliseconds is after the year 2600.
bool IsCalendarNumber(int64_t number);

// Recognizes "Sun, 17 Mar 2030" and "Sun Mar 17", also in quotes.
bool StartsWithWeekdayDate(std::string_view text);

// Returns whether the name of `column` denotes a time, and `text` is one in any unit.
bool IsTimeByNameAndValue(std::string_view column, std::string_view text);

// Counts the values of one column that lie in the future, which no creation time does.
class FutureTimeCounter {
 public:
  explicit FutureTimeCounter(std::string_view column);

  // Counts `text` as `weight` values. sample_values.py relies on which values are counted alike.
  void AddValue(std::string_view text, uint64_t weight);
  void MergeFrom(const FutureTimeCounter& other);
  bool SuggestsExpireTimes() const;

 private:
  absl::Time now_ = absl::Now();
  // The column's name denotes a time, as `last_ts` does, a start, as `release` does, or an end.
  bool has_time_name_ = false;
  bool has_start_name_ = false;
  bool has_end_name_ = false;
  // The name has no other words than an end and a time, so `end_us` does not say what else it may measure.
  bool has_bare_end_name_ = false;
  // Only numbers in this range can be times in a unit that the name allows.
  double min_number_ = 0;
  double max_number_ = 1e13;
  uint64_t value_count_ = 0;  // It omits numbers up to 0, which stand for no time.
  uint64_t time_count_ = 0;
  uint64_t future_count_ = 0;
};

}  // namespace snapknn::transfer

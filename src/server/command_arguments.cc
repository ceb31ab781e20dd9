#include "server/command_arguments.h"

#include <algorithm>
#include <charconv>

namespace snapknn::server {
namespace {

// Walks over keywords and their values. A keyword may occur once.
class OptionReader {
 public:
  explicit OptionReader(Arguments arguments) : arguments_(arguments) {}

  bool HasMore() const { return !arguments_.empty(); }
  Arguments TakeRest() { return std::exchange(arguments_, {}); }

  // Consumes the next argument if it is `keyword`.
  bool Accept(std::string_view keyword) {
    if (!HasMore() || !IsKeyword(arguments_[0], keyword)) return false;
    const std::span seen(seen_.data(), seen_count_);
    if (std::ranges::find(seen, keyword) != seen.end())
      throw Error(ErrorCode::kInvalid, "{} is given twice", keyword);
    seen_.at(seen_count_++) = keyword_ = keyword;
    arguments_ = arguments_.subspan(1);
    return true;
  }

  std::string TakeValue() {
    if (!HasMore()) throw Error(ErrorCode::kInvalid, "{} lacks a value", keyword_);
    return std::move(std::exchange(arguments_, arguments_.subspan(1))[0]);
  }

  uint64_t TakeNumber(uint64_t minimum = 0, uint64_t maximum = UINT64_MAX) {
    return ParseNumber(keyword_, TakeValue(), minimum, maximum);
  }

  [[noreturn]] void RejectNext(std::string_view expected) const {
    throw Error(ErrorCode::kInvalid, "expected {}, but found '{}'", expected,
                HasMore() ? TruncateText(arguments_[0]) : "");
  }

 private:
  Arguments arguments_;
  std::string_view keyword_;
  std::array<std::string_view, 8> seen_;
  size_t seen_count_ = 0;
};

}  // namespace

bool IsKeyword(std::string_view argument, std::string_view keyword) {
  return std::ranges::equal(argument, keyword, {},
                            [](char byte) { return byte >= 'a' && byte <= 'z' ? byte - 32 : byte; });
}

std::string_view TruncateText(std::string_view text) {
  return text.substr(0, std::min<size_t>(text.find('\0'), 64));
}

uint64_t ParseNumber(std::string_view name, std::string_view text, uint64_t minimum, uint64_t maximum) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || value < minimum || value > maximum) {
    throw Error(ErrorCode::kInvalid, "{} is '{}', but must be a decimal integer from {} to {}", name,
                TruncateText(text), minimum, maximum);
  }
  return value;
}

pb::WriteRequest ParseWrite(Arguments arguments) {
  pb::WriteRequest request;
  bool has_items = false;
  for (OptionReader reader(arguments); reader.HasMore();) {
    if (reader.Accept("REQUEST")) {
      request.set_token(reader.TakeValue());
    } else if (reader.Accept("ITEMS")) {
      request.set_item_ids(reader.TakeValue());
      request.set_item_vectors(reader.TakeValue());
      has_items = true;
    } else if (reader.Accept("EXPIREAT")) {
      request.set_expire_times(reader.TakeValue());
    } else if (reader.Accept("EXPIRE")) {
      request.set_expired_item_ids(reader.TakeValue());
    } else if (reader.Accept("USERS")) {
      request.set_user_ids(reader.TakeValue());
      request.set_user_vectors(reader.TakeValue());
    } else if (reader.Accept("DELUSERS")) {
      request.set_deleted_user_ids(reader.TakeValue());
    } else {
      reader.RejectNext("REQUEST, ITEMS, EXPIREAT, EXPIRE, USERS or DELUSERS");
    }
  }
  if (request.has_expire_times() && !has_items) throw Error(ErrorCode::kInvalid, "EXPIREAT needs ITEMS");
  return request;
}

node::LookupRequest ParseLookup(Arguments arguments, uint32_t k, LookupFormat& format) {
  node::LookupRequest request;
  OptionReader reader(arguments);
  const auto set_mode = [&](node::LookupRequest::Mode mode) {
    if (std::exchange(request.mode, mode) != node::LookupRequest::Mode::kLatest) {
      throw Error(ErrorCode::kInvalid, "MINSNAPSHOT and SNAPSHOT exclude each other");
    }
    request.snapshot = reader.TakeNumber();
  };
  while (!reader.Accept("USERS")) {
    if (reader.Accept("MINSNAPSHOT")) {
      set_mode(node::LookupRequest::Mode::kMinSnapshot);
    } else if (reader.Accept("SNAPSHOT")) {
      set_mode(node::LookupRequest::Mode::kExactSnapshot);
    } else if (reader.Accept("COUNT")) {
      request.count = reader.TakeNumber(1, k);
    } else if (reader.Accept("WITHSCORES")) {
      request.with_scores = format.with_scores = true;
    } else if (reader.Accept("WITHCUTOFF")) {
      format.with_cutoff = true;
    } else if (reader.Accept("FORMAT")) {
      format.is_text = reader.Accept("TEXT");
      format.is_packed = !format.is_text && reader.Accept("PACKED");
      if (!format.is_text && !format.is_packed && !reader.Accept("BLOB")) {
        reader.RejectNext("BLOB, TEXT or PACKED after FORMAT");
      }
    } else {
      reader.RejectNext("MINSNAPSHOT, SNAPSHOT, COUNT, WITHSCORES, WITHCUTOFF, FORMAT or USERS");
    }
  }
  if (!reader.HasMore()) throw Error(ErrorCode::kInvalid, "USERS needs at least one ID");
  for (const std::string& id : reader.TakeRest()) request.user_ids.push_back(ParseNumber("a USERS ID", id));
  return request;
}

pb::SnapshotRequest ParseSnapshot(Arguments arguments) {
  pb::SnapshotRequest request;
  request.set_timeout_ms(kDefaultTimeoutMs);
  for (OptionReader reader(arguments); reader.HasMore();) {
    if (reader.Accept("TIME")) {
      request.set_cutoff_time_ms(static_cast<int64_t>(reader.TakeNumber(0, kMaxReplyInteger)));
    } else if (reader.Accept("TIMEOUT")) {
      request.set_timeout_ms(reader.TakeNumber());
    } else {
      reader.RejectNext("TIME or TIMEOUT");
    }
  }
  return request;
}

pb::RecordRequest ParseInfo(Arguments arguments) {
  pb::RecordRequest request;
  OptionReader reader(arguments);
  if (reader.Accept("SNAPSHOT")) {
    request.set_snapshot(reader.TakeNumber());
  } else if (reader.Accept("POSITION")) {
    request.set_position(reader.TakeNumber());
    request.set_timeout_ms(reader.Accept("TIMEOUT") ? reader.TakeNumber() : kDefaultTimeoutMs);
  }
  if (reader.HasMore()) reader.RejectNext("either SNAPSHOT n or POSITION p [TIMEOUT ms]");
  return request;
}

pb::ExportRequest ParseExport(Arguments arguments) {
  pb::ExportRequest request;
  OptionReader reader(arguments);
  if (!reader.Accept("SNAPSHOT")) reader.RejectNext("SNAPSHOT");
  request.set_snapshot(reader.TakeNumber());
  if (!reader.Accept("SHARD")) reader.RejectNext("SHARD");
  request.set_shard(reader.TakeNumber(0, UINT32_MAX));
  while (reader.HasMore()) {
    if (reader.Accept("USERS")) {
      request.set_with_users(true);
    } else if (reader.Accept("LISTS")) {
      request.set_with_lists(true);
    } else if (reader.Accept("ITEMS")) {
      request.set_with_items(true);
    } else {
      reader.RejectNext("USERS, LISTS or ITEMS");
    }
  }
  return request;
}

pb::AdminRequest ParseAdmin(Arguments arguments) {
  pb::AdminRequest request;
  OptionReader reader(arguments);
  if (reader.Accept("DRAIN")) {
    const std::string name = reader.TakeValue();
    if (!std::ranges::all_of(name, [](char byte) { return byte >= ' ' && byte <= '~'; })) {
      throw Error(ErrorCode::kInvalid, "no node is named '{}'", TruncateText(name));
    }
    request.set_drain_node(name);
  } else if (reader.Accept("REPLAN")) {
    request.set_replan(true);
  } else if (reader.Accept("ADVANCE")) {
    pb::AdminRequest::Advance& advance = *request.mutable_advance();
    if (reader.Accept("POSITION")) advance.set_position(reader.TakeNumber());
    if (reader.Accept("SNAPSHOT")) advance.set_snapshot(reader.TakeNumber());
    if (reader.Accept("TIME"))
      advance.set_cutoff_time_ms(static_cast<int64_t>(reader.TakeNumber(0, kMaxReplyInteger)));
  }
  if (reader.HasMore() || request.action_case() == pb::AdminRequest::ACTION_NOT_SET) {
    reader.RejectNext("DRAIN name, REPLAN, or ADVANCE [POSITION p] [SNAPSHOT n] [TIME ms]");
  }
  return request;
}

}  // namespace snapknn::server

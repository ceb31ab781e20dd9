#include "server/resp/command_arguments.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>

#include "protocol/history_limits.h"
#include "protocol/label_json.h"
#include "protocol/read_setting.h"
#include "protocol/switch_outcome.h"
#include "protocol/write_request.h"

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

  void Require(std::string_view keyword) {
    if (!Accept(keyword)) RejectNext(keyword);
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
  std::array<std::string_view, 20> seen_;
  size_t seen_count_ = 0;
};

// Collects a command's blobs, whose FORMAT may follow them.
class BlobReader {
 public:
  explicit BlobReader(OptionReader& reader) : reader_(reader) {}

  bool IsText() const { return format_ == Format::kText; }

  bool AcceptFormat() {
    if (!reader_.Accept("FORMAT")) return false;
    format_ = reader_.Accept("TEXT") ? Format::kText : Format::kBlob;
    if (!IsText() && !reader_.Accept("BLOB")) reader_.RejectNext("BLOB or TEXT after FORMAT");
    return true;
  }

  // Moves the next argument to `bytes`, which must stay at its address until DecodeBlobs.
  void TakeBlob(std::string_view name, BlobType type, std::string* bytes) {
    *bytes = reader_.TakeValue();
    blobs_.push_back({name, type, bytes});
  }

  // Without a FORMAT, decimal text is refused: eight digits are also a valid blob, but of another ID.
  void DecodeBlobs() {
    for (const auto& [name, type, bytes] : blobs_) {
      if (IsText()) *bytes = ParseDecimalList(name, std::move(*bytes), type);
      if (format_ == Format::kUnspecified && ResemblesDecimalList(*bytes, type)) {
        throw Error(ErrorCode::kInvalid,
                    "{} has {} bytes that look like decimal text ('{}'): add FORMAT TEXT if they are, or "
                    "FORMAT BLOB if they are a packed array",
                    name, bytes->size(), TruncateText(*bytes));
      }
    }
  }

 private:
  enum class Format : uint8_t { kUnspecified, kBlob, kText };
  struct Blob {
    std::string_view name;
    BlobType type;
    std::string* bytes;
  };

  OptionReader& reader_;
  Format format_ = Format::kUnspecified;
  absl::InlinedVector<Blob, 4> blobs_;
};

std::string TakeLockOwner(OptionReader& reader) {
  constexpr size_t kMaxOwnerBytes = 64;
  std::string owner = reader.TakeValue();
  if (owner.size() <= kMaxOwnerBytes && std::ranges::all_of(owner, absl::ascii_isgraph)) return owner;
  throw Error(ErrorCode::kInvalid, "the owner is '{}', but must be at most {} visible ASCII characters",
              TruncateText(owner), kMaxOwnerBytes);
}

pb::SwitchStep ParseSwitchStep(const std::string& json) {
  constexpr size_t kMaxStepBytes = 2 * kMaxSwitchAuthorityBytes;
  pb::SwitchStep step;
  if (json.size() > kMaxStepBytes || !google::protobuf::util::JsonStringToMessage(json, &step).ok()) {
    throw Error(ErrorCode::kInvalid, "SWITCH is '{}', but must be a step in JSON of at most {} bytes",
                TruncateText(json), kMaxStepBytes);
  }
  return step;
}

std::string ParseSearchFilter(std::string_view json) {
  try {
    return ParseLabelJson(LabelKind::kFilter, json);
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalid, "FILTER: {}", error.what());
  }
}

}  // namespace

bool IsKeyword(std::string_view argument, std::string_view keyword) {
  return std::ranges::equal(argument, keyword, {},
                            [](char byte) { return byte >= 'a' && byte <= 'z' ? byte - 32 : byte; });
}

pb::WriteRequest ParseWrite(Arguments arguments) {
  using enum BlobType;
  pb::WriteRequest request;
  bool has_items = false;
  OptionReader reader(arguments);
  BlobReader blobs(reader);
  while (reader.HasMore()) {
    if (reader.Accept("REQUEST")) {
      request.set_token(reader.TakeValue());
    } else if (reader.Accept("ITEMS")) {
      blobs.TakeBlob("ITEMS ids", kIds, request.mutable_item_ids());
      blobs.TakeBlob("ITEMS vectors", kVectors, request.mutable_item_vectors());
      has_items = true;
    } else if (reader.Accept("EXPIREAT")) {
      blobs.TakeBlob("EXPIREAT times", kTimes, request.mutable_expire_times());
    } else if (reader.Accept("LABELS")) {
      request.set_item_labels_json(reader.TakeValue());
    } else if (reader.Accept("RELABEL")) {
      blobs.TakeBlob("RELABEL ids", kIds, request.mutable_relabeled_item_ids());
      request.set_relabeled_labels_json(reader.TakeValue());
    } else if (reader.Accept("FILTERS")) {
      blobs.TakeBlob("FILTERS user_ids", kIds, request.mutable_filtered_user_ids());
      request.set_user_filters_json(reader.TakeValue());
    } else if (reader.Accept("EXPIRE")) {
      blobs.TakeBlob("EXPIRE ids", kIds, request.mutable_expired_item_ids());
    } else if (reader.Accept("USERS")) {
      blobs.TakeBlob("USERS ids", kIds, request.mutable_user_ids());
      blobs.TakeBlob("USERS vectors", kVectors, request.mutable_user_vectors());
    } else if (reader.Accept("DELUSERS")) {
      blobs.TakeBlob("DELUSERS ids", kIds, request.mutable_deleted_user_ids());
    } else if (reader.Accept("EXCLUDE")) {
      blobs.TakeBlob("EXCLUDE user_ids", kIds, request.mutable_excluded_user_ids());
      blobs.TakeBlob("EXCLUDE item_ids", kIds, request.mutable_excluded_item_ids());
    } else if (reader.Accept("UPDATEITEMS")) {
      blobs.TakeBlob("UPDATEITEMS ids", kIds, request.mutable_updated_item_ids());
      blobs.TakeBlob("UPDATEITEMS vectors", kVectors, request.mutable_updated_item_vectors());
    } else if (reader.Accept("SOURCE")) {
      request.mutable_source()->set_name(reader.TakeValue());
      request.mutable_source()->set_expected_offset(reader.TakeNumber(0, kMaxReplyInteger));
      request.mutable_source()->set_next_offset(reader.TakeNumber(0, kMaxReplyInteger));
    } else if (reader.Accept("MODEL")) {
      request.set_model(reader.TakeValue());
    } else if (reader.Accept("INITIALLOAD")) {
      request.set_is_initial_load(true);
    } else if (reader.Accept("LOAD")) {
      pb::WriteRequest::Load& load = *request.mutable_load();
      load.set_run_id(reader.TakeNumber());
      if (reader.Accept("PARTIAL")) {
        load.set_restore_stage(pb::WriteRequest::Load::PARTIAL);
      } else if (reader.Accept("COMPLETE")) {
        load.set_restore_stage(pb::WriteRequest::Load::COMPLETE);
      }
    } else if (!blobs.AcceptFormat()) {
      reader.RejectNext(
          "REQUEST, FORMAT, ITEMS, EXPIREAT, LABELS, UPDATEITEMS, RELABEL, EXPIRE, USERS, FILTERS, DELUSERS, "
          "EXCLUDE, SOURCE, MODEL, LOAD or INITIALLOAD");
    }
  }
  blobs.DecodeBlobs();
  if (request.has_expire_times() && !has_items) throw Error(ErrorCode::kInvalid, "EXPIREAT needs ITEMS");
  if (request.has_item_labels_json() && !has_items) throw Error(ErrorCode::kInvalid, "LABELS needs ITEMS");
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

node::SearchRequest ParseSearch(Arguments arguments, LookupFormat& format) {
  using enum node::SearchRequest::Subject;
  node::SearchRequest request;
  size_t subject_count = 0;
  OptionReader reader(arguments);
  BlobReader blobs(reader);
  while (reader.HasMore()) {
    if (reader.Accept("VECTOR")) {
      ++subject_count;
      blobs.TakeBlob("VECTOR", BlobType::kVectors, &request.vector);
    } else if (const bool is_user = reader.Accept("USER"); is_user || reader.Accept("ITEM")) {
      ++subject_count;
      request.subject = is_user ? kUser : kItem;
      request.subject_id = reader.TakeNumber();
    } else if (reader.Accept("MINSNAPSHOT")) {
      request.min_snapshot = reader.TakeNumber();
    } else if (reader.Accept("COUNT")) {
      request.count = reader.TakeNumber(1, node::kMaxSearchCount);
    } else if (reader.Accept("WITHSCORES")) {
      request.with_scores = format.with_scores = true;
    } else if (reader.Accept("WITHCUTOFF")) {
      format.with_cutoff = true;
    } else if (reader.Accept("AFTER")) {
      request.after = {.score = ParseScore("the AFTER score", reader.TakeValue()),
                       .item_id = reader.TakeNumber()};
    } else if (reader.Accept("EXCLUDE")) {
      blobs.TakeBlob("EXCLUDE ids", BlobType::kIds, &request.excluded_ids);
    } else if (reader.Accept("MODEL")) {
      request.model = reader.TakeValue();
    } else if (reader.Accept("FILTER")) {
      request.filter = ParseSearchFilter(reader.TakeValue());
    } else if (!blobs.AcceptFormat()) {
      reader.RejectNext(
          "MINSNAPSHOT, COUNT, WITHSCORES, WITHCUTOFF, FORMAT, AFTER, EXCLUDE, FILTER, MODEL, VECTOR, USER "
          "or ITEM");
    }
  }
  if (subject_count != 1)
    throw Error(ErrorCode::kInvalid, "the command has {} of VECTOR, USER and ITEM, but needs one",
                subject_count);
  blobs.DecodeBlobs();
  format.is_text = blobs.IsText();
  return request;
}

ChangesArguments ParseChanges(Arguments arguments) {
  ChangesArguments result;
  OptionReader reader(arguments);
  BlobReader blobs(reader);
  reader.Require("SNAPSHOT");
  result.snapshot = reader.TakeNumber();
  reader.Require("SHARD");
  result.shard = reader.TakeNumber(0, UINT32_MAX);
  result.is_text = blobs.AcceptFormat() && blobs.IsText();
  if (reader.HasMore()) reader.RejectNext("FORMAT or the end of the command");
  return result;
}

pb::SnapshotRequest ParseSnapshot(Arguments arguments) {
  pb::SnapshotRequest request;
  request.set_timeout_ms(kDefaultTimeoutMs);
  for (OptionReader reader(arguments); reader.HasMore();) {
    if (reader.Accept("TIME")) {
      request.set_cutoff_time_ms(static_cast<int64_t>(reader.TakeNumber(0, kMaxReplyInteger)));
      request.set_is_unix_time(reader.Accept("NOREPLAY"));
    } else if (reader.Accept("KEEPTIME")) {
      request.set_keeps_replay_time(true);
    } else if (reader.Accept("TIMEOUT")) {
      request.set_timeout_ms(reader.TakeNumber());
    } else {
      reader.RejectNext("TIME, KEEPTIME or TIMEOUT");
    }
  }
  if (request.has_cutoff_time_ms() && request.keeps_replay_time())
    throw Error(ErrorCode::kInvalid, "TIME and KEEPTIME exclude each other");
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

pb::HistoryRequest ParseHistory(Arguments arguments) {
  pb::HistoryRequest request;
  request.set_count(kDefaultHistoryCount);
  for (OptionReader reader(arguments); reader.HasMore();) {
    if (reader.Accept("COUNT")) {
      request.set_count(reader.TakeNumber(1, kMaxHistoryCount));
    } else if (reader.Accept("BEFORE")) {
      request.set_before_snapshot(reader.TakeNumber());
    } else if (reader.Accept("LATE")) {
      request.set_lists_only_late(true);
    } else {
      reader.RejectNext("COUNT, BEFORE or LATE");
    }
  }
  return request;
}

ExportArguments ParseExport(Arguments arguments) {
  OptionReader reader(arguments);
  pb::PinRequest pin;
  reader.Require("SNAPSHOT");
  pin.set_snapshot(reader.TakeNumber());
  if (reader.Accept("LEASE")) {
    pin.set_lease(reader.TakeValue());
    if (pin.lease().empty() || pin.lease().size() > kMaxLeaseNameBytes) {
      throw Error(ErrorCode::kInvalid, "the LEASE name has {} bytes, but must have 1 to {}",
                  pin.lease().size(), kMaxLeaseNameBytes);
    }
    pin.set_releases(reader.Accept("RELEASE"));
    if (!reader.HasMore()) return {pin};
    if (pin.releases()) reader.RejectNext("the end of the command after RELEASE");
  }
  if (reader.Accept("OFFSETS")) {
    if (reader.HasMore()) reader.RejectNext("the end of the command after OFFSETS");
    return {.pin = pin, .is_for_offsets = true};
  }
  if (!reader.Accept("SHARD")) reader.RejectNext("SHARD or OFFSETS");
  pb::ExportRequest request;
  request.set_snapshot(pin.snapshot());
  request.set_lease(pin.lease());
  request.set_shard(reader.TakeNumber(0, UINT32_MAX));
  while (reader.HasMore()) {
    if (reader.Accept("USERS")) {
      request.set_with_users(true);
    } else if (reader.Accept("LISTS")) {
      request.set_with_lists(true);
    } else if (reader.Accept("ITEMS")) {
      request.set_with_items(true);
    } else if (reader.Accept("WITHLABELS")) {
      request.set_with_labels(true);
    } else if (reader.Accept("CURSOR")) {
      request.set_cursor(reader.TakeNumber(0, UINT32_MAX));
    } else {
      reader.RejectNext("USERS, LISTS, ITEMS, WITHLABELS or CURSOR");
    }
  }
  return {pin, request};
}

pb::AdminRequest ParseLoad(Arguments arguments) {
  constexpr size_t kMaxKeyCount = 4;
  if (arguments.size() < 3 || arguments.size() > 2 + kMaxKeyCount) {
    throw Error(ErrorCode::kInvalid,
                "KNN.LOAD has {} arguments, but takes run_id, known_run_count and 1 to {} keys",
                arguments.size(), kMaxKeyCount);
  }
  pb::AdminRequest request;
  pb::AdminRequest::StartLoad& load = *request.mutable_start_load();
  load.set_run_id(ParseNumber("run_id", arguments[0]));
  load.set_known_run_count(ParseNumber("known_run_count", arguments[1]));
  for (const std::string& key : arguments.subspan(2)) load.add_keys(ParseNumber("a key", key));
  return request;
}

pb::AdminRequest ParseAdmin(Arguments arguments) {
  pb::AdminRequest request;
  OptionReader reader(arguments);
  const auto take_node_name = [&] {
    std::string name = reader.TakeValue();
    if (!std::ranges::all_of(name, [](char byte) { return byte >= ' ' && byte <= '~'; })) {
      throw Error(ErrorCode::kInvalid, "no node is named '{}'", TruncateText(name));
    }
    return name;
  };
  if (reader.Accept("DRAIN")) {
    request.set_drain_node(take_node_name());
    if (reader.Accept("COPIES")) request.set_drain_copy_count(reader.TakeNumber(1, 3));
  } else if (reader.Accept("UNDRAIN")) {
    request.set_undrain_node(take_node_name());
  } else if (reader.Accept("REPLAN")) {
    request.set_replan(true);
  } else if (reader.Accept("FINALIZE")) {
    request.set_finalize_upgrade(true);
  } else if (reader.Accept("SET")) {
    if (reader.Accept("READS")) {
      *request.mutable_reads() =
          ParseReadSetting(reader.Accept("MOVED") ? "MOVED " + reader.TakeValue() : reader.TakeValue());
      if (reader.Accept("OWNER")) request.set_switch_owner(TakeLockOwner(reader));
      request.set_forces_reads(reader.Accept("FORCE"));
    } else {
      if (!reader.Accept("SNAPSHOT-INTERVAL")) reader.RejectNext("SNAPSHOT-INTERVAL or READS");
      request.set_snapshot_interval_ms(reader.TakeNumber(0, kMaxReplyInteger));
    }
  } else if (reader.Accept("LOCK-SWITCH")) {
    request.mutable_lock_switch()->set_expected_owner(TakeLockOwner(reader));
    request.mutable_lock_switch()->set_owner(TakeLockOwner(reader));
  } else if (reader.Accept("SWITCH")) {
    *request.mutable_switch_step() = ParseSwitchStep(reader.TakeValue());
  } else if (reader.Accept("ADVANCE")) {
    pb::AdminRequest::Advance& advance = *request.mutable_advance();
    if (reader.Accept("POSITION")) advance.set_position(reader.TakeNumber());
    if (reader.Accept("SNAPSHOT")) advance.set_snapshot(reader.TakeNumber());
    if (reader.Accept("TIME"))
      advance.set_cutoff_time_ms(static_cast<int64_t>(reader.TakeNumber(0, kMaxReplyInteger)));
  }
  if (reader.HasMore() || request.action_case() == pb::AdminRequest::ACTION_NOT_SET) {
    reader.RejectNext(
        "DRAIN name [COPIES n], UNDRAIN name, REPLAN, FINALIZE, SET SNAPSHOT-INTERVAL ms, SET READS value "
        "[FORCE], SWITCH step, or ADVANCE "
        "[POSITION p] [SNAPSHOT n] [TIME ms]");
  }
  return request;
}

}  // namespace snapknn::server

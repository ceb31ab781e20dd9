#include "server/resp/resp_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/large_strings.h"

namespace snapknn::server {
namespace {

bool HaveDifferentLengths(const std::vector<node::LookupEntry>& entries) {
  const auto first = std::ranges::find_if(entries, &node::LookupEntry::is_present);
  return std::any_of(first, entries.end(), [&](const node::LookupEntry& entry) {
    return entry.is_present && entry.ids.size() != first->ids.size();
  });
}

}  // namespace

using google::protobuf::FieldDescriptor;

void RespWriter::WriteHeader(char marker, int64_t value) {
  std::array<char, 24> text{marker};
  char* end = std::to_chars(text.data() + 1, text.data() + text.size() - 2, value).ptr;
  *end++ = '\r';
  *end++ = '\n';
  output_.append(text.data(), end - text.data());
}

// The text may quote a client's bytes, which must not end the line.
void RespWriter::WriteLine(char marker, std::string_view text) {
  output_ += marker;
  std::ranges::transform(text, std::back_inserter(output_),
                         [](char byte) { return byte >= ' ' && byte <= '~' ? byte : '?'; });
  output_ += "\r\n";
}

void RespWriter::WriteError(const Error& error) {
  WriteError(fmt::format("{} {}", GetErrorCodeName(error.GetCode()), error.what()));
}

void RespWriter::WriteBulk(std::string_view bytes) {
  WriteHeader('$', static_cast<int64_t>(bytes.size()));
  if (bytes.size() >= kLargeStringBytes) ReserveAdditionalBytes(output_, bytes.size() + kLargeStringBytes);
  output_.append(bytes).append("\r\n", 2);
}

void RespWriter::MoveIntoBulk(std::string bytes) {
  WriteHeader('$', static_cast<int64_t>(bytes.size()));
  ReserveAdditionalBytes(output_, bytes.size() + 2);
  MoveBytes(std::move(bytes), output_);
  output_ += "\r\n";
}

void RespWriter::WriteField(const google::protobuf::Message& message, const FieldDescriptor* field) {
  const auto write_number = [&](auto value) {
    std::cmp_less(value, int64_t{1} << 53) ? WriteInteger(static_cast<int64_t>(value))
                                           : WriteBulk(fmt::to_string(value));
  };
  const auto& values = *message.GetReflection();
  if (field->has_presence() && !values.HasField(message, field)) return WriteNil();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_UINT64:
      return write_number(values.GetUInt64(message, field));
    case FieldDescriptor::CPPTYPE_INT64:
      return write_number(values.GetInt64(message, field));
    case FieldDescriptor::CPPTYPE_UINT32:
      return WriteInteger(values.GetUInt32(message, field));
    case FieldDescriptor::CPPTYPE_BOOL:
      return WriteInteger(values.GetBool(message, field));
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return WriteBulk(fmt::to_string(values.GetDouble(message, field)));
    default:
      std::string scratch;
      return WriteBulk(values.GetStringReference(message, field, &scratch));
  }
}

void RespWriter::WriteRecord(const google::protobuf::Message& message,
                             std::initializer_list<std::string_view> names) {
  const google::protobuf::Descriptor& descriptor = *message.GetDescriptor();
  BeginArray(2 * (names.size() > 0 ? names.size() : descriptor.field_count()));
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const FieldDescriptor* field = descriptor.field(index);
    if (names.size() > 0 && std::ranges::count(names, field->name()) == 0) continue;
    WriteBulk(field->name());
    WriteField(message, field);
  }
}

template <typename T>
void RespWriter::WriteArray(std::string_view blob, bool is_text) {
  if (!is_text) return WriteBulk(blob);
  BeginArray(blob.size() / sizeof(T));
  for (size_t index = 0; index < blob.size() / sizeof(T); ++index)
    WriteBulk(fmt::to_string(LoadValue<T>(blob, index)));
}

void RespWriter::WriteLookup(const node::LookupReply& reply, LookupFormat format) {
  for (size_t part_index = 0; WriteLookupPart(reply, format, part_index);) ++part_index;
}

bool RespWriter::WriteLookupPart(const node::LookupReply& reply, LookupFormat format, size_t part_index) {
  if (format.values != LookupFormat::Values::kNone) {
    if (format.values == LookupFormat::Values::kArray && part_index == 0) BeginArray(reply.entries.size());
    WriteValue(reply.snapshot, reply.entries[part_index]);
    return part_index + 1 < reply.entries.size();
  }
  if (part_index == 0) {
    BeginArray(format.with_cutoff ? 3 : 2);
    WriteInteger(static_cast<int64_t>(reply.snapshot));
  }
  const bool has_more_parts = format.is_packed ? WritePackedEntries(reply, format.with_scores, part_index)
                                               : WriteEntries(reply, format, part_index);
  if (!has_more_parts && format.with_cutoff) WriteInteger(reply.cutoff_time_ms);
  return has_more_parts;
}

void RespWriter::WriteSearch(const node::LookupReply& reply, LookupFormat format) {
  BeginArray(format.with_cutoff ? 3 : 2);
  WriteInteger(static_cast<int64_t>(reply.snapshot));
  WriteEntry(reply.entries[0], format);
  if (format.with_cutoff) WriteInteger(reply.cutoff_time_ms);
}

void RespWriter::WriteIds(std::string_view ids, bool is_text) { WriteArray<uint64_t>(ids, is_text); }

bool RespWriter::WriteEntries(const node::LookupReply& reply, LookupFormat format, size_t part_index) {
  if (part_index == 0) BeginArray(reply.entries.size());
  if (part_index < reply.entries.size()) WriteEntry(reply.entries[part_index], format);
  return part_index + 1 < reply.entries.size();
}

void RespWriter::WriteValue(uint64_t snapshot, const node::LookupEntry& entry) {
  const std::array<uint64_t, 2> header{snapshot,
                                       entry.is_present ? entry.ids.size() / sizeof(uint64_t) : UINT64_MAX};
  WriteHeader('$', static_cast<int64_t>(sizeof(header) + entry.ids.size() + entry.scores.size()));
  AppendValue(output_, header);
  output_.append(entry.ids).append(entry.scores).append("\r\n", 2);
}

void RespWriter::WriteEntry(const node::LookupEntry& entry, LookupFormat format) {
  if (!entry.is_present) return WriteNil();
  if (format.with_scores) BeginArray(2);
  WriteIds(entry.ids, format.is_text);
  if (format.with_scores) WriteArray<double>(entry.scores, format.is_text);
}

// Each blob has one part per entry, and one that ends it.
bool RespWriter::WritePackedEntries(const node::LookupReply& reply, bool with_scores, size_t part_index) {
  if (part_index == 0) {
    std::string presence;
    for (const node::LookupEntry& entry : reply.entries) presence += static_cast<char>(entry.is_present);
    BeginArray(2 + with_scores + HaveDifferentLengths(reply.entries));
    WriteBulk(presence);
  }
  const bool is_in_scores = part_index > reply.entries.size();
  const size_t entry_index = is_in_scores ? part_index - reply.entries.size() - 1 : part_index;
  const auto blob = is_in_scores ? &node::LookupEntry::scores : &node::LookupEntry::ids;
  if (entry_index == 0) {
    int64_t size = 0;
    for (const node::LookupEntry& entry : reply.entries) size += std::ssize(entry.*blob);
    WriteHeader('$', size);
  }
  if (entry_index < reply.entries.size()) {
    output_ += reply.entries[entry_index].*blob;
    return true;
  }
  output_ += "\r\n";
  if (with_scores && !is_in_scores) return true;
  if (!HaveDifferentLengths(reply.entries)) return false;
  std::string lengths;
  for (const node::LookupEntry& entry : reply.entries) {
    if (entry.is_present) AppendValue<uint32_t>(lengths, entry.ids.size() / sizeof(uint64_t));
  }
  WriteBulk(lengths);
  return false;
}

}  // namespace snapknn::server

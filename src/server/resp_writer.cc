#include "server/resp_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/bytes.h"

namespace snapknn::server {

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
  output_.append(bytes).append("\r\n", 2);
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
  BeginArray(format.with_cutoff ? 3 : 2);
  WriteInteger(static_cast<int64_t>(reply.snapshot));
  format.is_packed ? WritePackedEntries(reply, format.with_scores) : WriteEntries(reply, format);
  if (format.with_cutoff) WriteInteger(reply.cutoff_time_ms);
}

void RespWriter::WriteSearch(const node::LookupReply& reply, LookupFormat format) {
  BeginArray(format.with_cutoff ? 3 : 2);
  WriteInteger(static_cast<int64_t>(reply.snapshot));
  WriteEntry(reply.entries[0], format);
  if (format.with_cutoff) WriteInteger(reply.cutoff_time_ms);
}

void RespWriter::WriteIds(std::string_view ids, bool is_text) { WriteArray<uint64_t>(ids, is_text); }

void RespWriter::WriteEntries(const node::LookupReply& reply, LookupFormat format) {
  BeginArray(reply.entries.size());
  for (const node::LookupEntry& entry : reply.entries) WriteEntry(entry, format);
}

void RespWriter::WriteEntry(const node::LookupEntry& entry, LookupFormat format) {
  if (!entry.is_present) return WriteNil();
  if (format.with_scores) BeginArray(2);
  WriteIds(entry.ids, format.is_text);
  if (format.with_scores) WriteArray<double>(entry.scores, format.is_text);
}

void RespWriter::WritePackedEntries(const node::LookupReply& reply, bool with_scores) {
  const auto write_concatenation = [&](std::string node::LookupEntry::* blob) {
    int64_t size = 0;
    for (const node::LookupEntry& entry : reply.entries) size += std::ssize(entry.*blob);
    WriteHeader('$', size);
    for (const node::LookupEntry& entry : reply.entries) output_ += entry.*blob;
    output_ += "\r\n";
  };
  std::string presence;
  std::optional<size_t> previous_size;
  bool has_lengths = false;
  for (const node::LookupEntry& entry : reply.entries) {
    presence += static_cast<char>(entry.is_present);
    if (!entry.is_present) continue;
    has_lengths |= previous_size && *previous_size != entry.ids.size();
    previous_size = entry.ids.size();
  }
  BeginArray(2 + with_scores + has_lengths);
  WriteBulk(presence);
  write_concatenation(&node::LookupEntry::ids);
  if (with_scores) write_concatenation(&node::LookupEntry::scores);
  if (!has_lengths) return;
  std::string lengths;
  for (const node::LookupEntry& entry : reply.entries) {
    if (entry.is_present) AppendValue<uint32_t>(lengths, entry.ids.size() / sizeof(uint64_t));
  }
  WriteBulk(lengths);
}

}  // namespace snapknn::server

// Parses the input as a client's byte stream, whole and byte by byte, which must give the same commands. Each
// command's arguments then go through every KNN.* parser.
#include "protocol/write_request.h"
#include "server/resp/command_arguments.h"
#include "server/resp/resp_parser.h"

namespace snapknn {
namespace {

using Command = std::vector<std::string>;

std::vector<Command> ParseStream(std::string_view stream, size_t chunk_size) {
  server::RespParser parser;
  std::vector<Command> commands;
  for (size_t offset = 0; offset < stream.size(); offset += chunk_size) {
    for (std::string_view chunk = stream.substr(offset, chunk_size); !chunk.empty();) {
      const server::RespParser::Status status =
          parser.ParseCommand(chunk, {.argument_count = 20, .byte_count = 200});
      if (status == server::RespParser::Status::kMalformed) return commands;
      if (status == server::RespParser::Status::kCommand) commands.push_back(parser.GetArguments());
    }
  }
  return commands;
}

void ParseArguments(Command command, auto parse) {
  try {
    parse(server::Arguments(command).subspan(1));
  } catch (const Error& error) {
    SNAPKNN_CHECK(error.GetCode() == ErrorCode::kInvalid);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::vector<Command> commands = ParseStream({data, size}, size);
  SNAPKNN_CHECK(commands == ParseStream({data, size}, 1));
  if (commands.empty()) return 0;
  const Command& command = commands.back();
  server::LookupFormat format;
  ParseArguments(command, [](server::Arguments arguments) {
    pb::WriteRequest request = server::ParseWrite(arguments);
    PrepareWrite({2, Metric::kCosine}, request);
  });
  ParseArguments(command, [&](server::Arguments arguments) { server::ParseLookup(arguments, 10, format); });
  ParseArguments(command, [&](server::Arguments arguments) { server::ParseSearch(arguments, format); });
  ParseArguments(command, server::ParseChanges);
  ParseArguments(command, server::ParseSnapshot);
  ParseArguments(command, server::ParseInfo);
  ParseArguments(command, server::ParseExport);
  ParseArguments(command, server::ParseAdmin);
  return 0;
}

}  // namespace snapknn

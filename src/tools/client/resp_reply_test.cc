#include "tools/client/resp_reply.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "base/error.h"

namespace snapknn::client::resp_reply_test {
namespace {

std::vector<RespReply> ParseInChunks(std::string_view stream, size_t chunk_size) {
  RespReplyParser parser;
  std::vector<RespReply> replies;
  while (!stream.empty()) {
    const std::span<char> space = parser.GetFreeSpace();
    const size_t byte_count = stream.copy(space.data(), std::min(chunk_size, space.size()));
    stream.remove_prefix(byte_count);
    parser.CommitBytes(byte_count);
    while (std::optional<RespReply> reply = parser.TakeReply()) replies.push_back(std::move(*reply));
  }
  return replies;
}

TEST(RespReplyTest, EncodesBinaryArguments) {
  std::string output;
  AppendCommand(output, std::array<std::string_view, 3>{"ECHO", "a\r\nb", ""});
  EXPECT_EQ(output, "*3\r\n$4\r\nECHO\r\n$4\r\na\r\nb\r\n$0\r\n\r\n");
}

TEST(RespReplyTest, ParsesRepliesAtEveryChunkSize) {
  const std::string stream = "*2\r\n:-7\r\n*3\r\n$-1\r\n$4\r\na\r\nb\r\n*0\r\n-BUSY later\r\n+OK\r\n";
  for (size_t chunk_size = 1; chunk_size <= stream.size(); ++chunk_size) {
    std::vector<RespReply> replies = ParseInChunks(stream, chunk_size);
    ASSERT_EQ(replies.size(), 3);
    EXPECT_EQ(replies[0].GetElements(2)[0].GetInteger(), -7);
    std::vector<RespReply>& nested = replies[0].elements[1].GetElements(3);
    EXPECT_EQ(nested[0].type, RespReply::Type::kNil);
    EXPECT_EQ(nested[1].GetString(), "a\r\nb");
    EXPECT_TRUE(nested[2].GetElements().empty());
    EXPECT_EQ(replies[1].type, RespReply::Type::kError);
    EXPECT_EQ(replies[1].text, "BUSY later");
    EXPECT_EQ(replies[2].GetString(), "OK");
  }
}

TEST(RespReplyTest, GrowsForALargeString) {
  const std::string payload(1'000'000, 'x');
  std::vector<RespReply> replies = ParseInChunks(":1\r\n$1000000\r\n" + payload + "\r\n:2\r\n", 70'000);
  ASSERT_EQ(replies.size(), 3);
  EXPECT_EQ(replies[1].GetString(), payload);
}

TEST(RespReplyTest, RefusesOtherProtocols) {
  for (const char* stream : {"HTTP/1.1 400", ":12x\r\n", "$-2\r\n", "*\r\n", "\r\n"}) {
    EXPECT_THROW(ParseInChunks(stream, 100), Error) << stream;
  }
}

}  // namespace
}  // namespace snapknn::client::resp_reply_test

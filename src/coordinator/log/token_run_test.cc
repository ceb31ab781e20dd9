#include "coordinator/log/token_run.h"

#include <gtest/gtest.h>

#include <map>

namespace snapknn::coordinator::token_run_test {
namespace {

TokenRecord CreateToken(uint64_t position) {
  pb::WriteRequest request;
  request.set_token(std::to_string(position));
  return CreateTokenRecord(request, position);
}

TEST(TokenRunTest, FindsExactlyTheEncodedTokens) {
  for (const uint64_t token_count : {1, 2, 3, 100, 20'000}) {
    std::vector<TokenRecord> tokens;
    for (uint64_t position = 0; position < token_count; ++position) tokens.push_back(CreateToken(position));
    std::map<uint64_t, std::string> sections;
    for (const segments::Section& section : EncodeTokenRun(tokens))
      ASSERT_TRUE(sections.emplace(section.key, section.contents).second);

    const TokenFilter filter(sections.at(kTokenFilterSection));
    for (uint64_t position = 0; position < token_count + 20'000; ++position) {
      const TokenRecord token = CreateToken(position);
      const std::optional<TokenRecord> record = FindTokenRecord(sections[GetTokenSection(token)], token);
      ASSERT_EQ(filter.MayContainToken(token), position < token_count);
      ASSERT_EQ(record.has_value(), position < token_count);
      ASSERT_EQ(record.value_or(token).position, position);
    }
  }
}

}  // namespace
}  // namespace snapknn::coordinator::token_run_test

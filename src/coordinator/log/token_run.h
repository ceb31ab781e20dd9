// The format of a token run: a segment that holds request tokens, and a filter that tells whether to read
// them.
#pragma once

#include "protocol/write_request.h"
#include "segments/segment_format.h"

namespace snapknn::coordinator {

constexpr uint64_t kTokenFilterSection = 0;

// Returns the sections of a run. `tokens` must be distinct.
std::vector<segments::Section> EncodeTokenRun(std::vector<TokenRecord> tokens);

// Returns the key of the only section that can hold the record of `token`.
uint64_t GetTokenSection(const TokenRecord& token);
// Returns the record in the section `records` that has the same token hash as `token`.
std::optional<TokenRecord> FindTokenRecord(std::string_view records, const TokenRecord& token);

// A hash table of 32-bit fingerprints with linear probing. It takes 5.3 bytes per token, and about two in
// 10^9 absent tokens match.
class TokenFilter {
 public:
  // `slots` is the section kTokenFilterSection.
  explicit TokenFilter(std::string slots) : slots_(std::move(slots)) {}

  void PrefetchToken(const TokenRecord& token) const;
  bool MayContainToken(const TokenRecord& token) const;

 private:
  std::string slots_;
};

}  // namespace snapknn::coordinator

#include "server/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>

#include "base/error.h"

namespace snapknn::server {
namespace {

constexpr std::array<std::string_view, 4> kRoleNames = {"none", "read", "write", "admin"};
constexpr size_t kMinPasswordBytes = 16;

// Removes what editors and shells add to a file's text: a byte order mark, and white space at either end.
absl::string_view StripText(absl::string_view text) {
  return absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xEF\xBB\xBF"));
}

}  // namespace

std::string_view GetRoleName(Role role) { return kRoleNames[static_cast<size_t>(role)]; }

Credentials::Digest Credentials::ComputeDigest(std::string_view password) {
  const absl::string_view text = StripText({password.data(), password.size()});
  Digest digest;
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return digest;
}

Credentials::Credentials(std::string_view text) {
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    ++line_number;
    const std::vector<std::string> words =
        absl::StrSplit(StripText(line), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (words.empty() || words[0].starts_with('#')) continue;
    const auto name = std::find(kRoleNames.begin() + 1, kRoleNames.end(), words[0]);
    if (words.size() != 2 || name == kRoleNames.end() || StripText(words[1]).size() < kMinPasswordBytes) {
      throw Error(ErrorCode::kInvalid,
                  "line {} of the credentials file must be read, write or admin, then a password of at least "
                  "{} bytes",
                  line_number, kMinPasswordBytes);
    }
    entries_.emplace_back(ComputeDigest(words[1]), static_cast<Role>(name - kRoleNames.begin()));
  }
  if (entries_.empty()) throw Error(ErrorCode::kInvalid, "the credentials file holds no password");
}

Role Credentials::FindRole(std::string_view password) const {
  const Digest digest = ComputeDigest(password);
  Role found = GetAnonymousRole();
  for (const auto& [stored, role] : entries_) {
    if (CRYPTO_memcmp(stored.data(), digest.data(), digest.size()) == 0) found = std::max(found, role);
  }
  return found;
}

}  // namespace snapknn::server

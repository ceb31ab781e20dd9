// The passwords of clients, and what each may do.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

namespace snapknn::server {

// Each role includes the ones before it.
enum class Role : uint8_t { kNone, kRead, kWrite, kAdmin };

std::string_view GetRoleName(Role role);

class Credentials {
 public:
  // Without passwords, every client is an admin.
  Credentials() = default;
  // Parses lines of the form "ROLE PASSWORD". Throws Error(kInvalid), which never quotes the text.
  explicit Credentials(std::string_view text);

  bool IsRequired() const { return !entries_.empty(); }
  Role GetAnonymousRole() const { return IsRequired() ? Role::kNone : Role::kAdmin; }
  // Its time does not depend on the stored passwords' contents.
  Role FindRole(std::string_view password) const;

 private:
  using Digest = std::array<unsigned char, 32>;

  static Digest ComputeDigest(std::string_view password);

  std::vector<std::pair<Digest, Role>> entries_;
};

}  // namespace snapknn::server

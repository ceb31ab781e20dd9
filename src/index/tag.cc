#include "index/tag.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "base/error.h"

namespace snapknn::index {
namespace {

thread_local int temporary_scope_count = 0;

// Calls visit(group, offset) for each label, and returns the index of the last group.
uint32_t VisitEncodedLabels(std::string_view bytes, const auto& visit) {
  constexpr size_t kMaxBytes = 1 << 27;
  uint32_t group = 0;
  for (size_t offset = 0; offset < bytes.size();) {
    const size_t length = static_cast<uint8_t>(bytes[offset]);
    group += length == 0 ? 1 : 0;
    if (offset + length >= std::min(bytes.size(), kMaxBytes) || group > TagView::kMaxClauseCount)
      throw Error(ErrorCode::kInvalid, "a tag of {} bytes is malformed at offset {}", bytes.size(), offset);
    if (length > 0) visit(group, offset);
    offset += 1 + length;
  }
  return group;
}

}  // namespace

// The distinct tags of the process. A reference count reaches or leaves zero only under its stripe's mutex.
class Tag::Pool {
 public:
  // The pool is never destroyed, since threads may release tags while the process exits.
  static Pool& GetInstance() {
    static Pool* const pool = new Pool();
    return *pool;
  }

  uint64_t GetTotalBytes(bool is_temporary) const { return total_bytes_[is_temporary]; }

  Data* AcquireData(std::string_view bytes) {
    const Key key{XXH3_64bits(bytes.data(), bytes.size()), bytes};
    Stripe& stripe = GetStripe(key.hash);
    const std::lock_guard lock(stripe.mutex);
    const auto found = stripe.tags.find(key);
    if (found == stripe.tags.end()) return *stripe.tags.insert(CreateData(key)).first;
    Data* data = *found;
    ++data->reference_count;
    if (data->is_temporary && temporary_scope_count == 0) {
      data->is_temporary = false;
      total_bytes_[1] -= GetCountedBytes(*data);
      total_bytes_[0] += GetCountedBytes(*data);
    }
    return data;
  }

  void ReleaseData(Data* data) {
    Stripe& stripe = GetStripe(data->hash);
    const std::lock_guard lock(stripe.mutex);
    if (--data->reference_count > 0) return;
    stripe.tags.erase(data);
    if (stripe.tags.size() < stripe.tags.capacity() / 8) stripe.tags.rehash(0);
    total_bytes_[data->is_temporary] -= GetCountedBytes(*data);
    ::operator delete(data);
  }

 private:
  // The mean share of a tag in its hash set, and the rounding of its allocation.
  static constexpr size_t kOverheadBytes = 24;

  struct Key {
    Key(uint64_t hash, std::string_view bytes) : hash(hash), bytes(bytes) {}
    Key(Data* data) : Key(data->hash, data->GetBytes()) {}  // NOLINT(google-explicit-constructor)
    friend bool operator==(const Key&, const Key&) = default;

    uint64_t hash;
    std::string_view bytes;
  };
  struct KeyHash {
    using is_transparent = void;
    size_t operator()(Key key) const { return key.hash; }
  };
  struct KeyEqual {
    using is_transparent = void;
    bool operator()(Key left, Key right) const { return left == right; }
  };
  struct Stripe {
    std::mutex mutex;
    absl::flat_hash_set<Data*, KeyHash, KeyEqual> tags;
  };

  static size_t GetDataBytes(size_t clause_count, size_t label_count, size_t byte_count) {
    return sizeof(Data) + (clause_count + 1) * sizeof(uint64_t) + label_count * sizeof(Label) + byte_count;
  }

  static size_t GetCountedBytes(const Data& data) {
    return GetDataBytes(data.clause_count, data.label_count, data.byte_count) + kOverheadBytes;
  }

  Stripe& GetStripe(uint64_t hash) { return stripes_[hash >> 56]; }

  Data* CreateData(Key key) {
    const std::string_view bytes = key.bytes;
    uint32_t label_count = 0;
    const uint32_t clause_count = VisitEncodedLabels(bytes, [&](uint32_t, size_t) { ++label_count; });
    const size_t data_bytes = GetDataBytes(clause_count, label_count, bytes.size());
    auto* data = new (::operator new(data_bytes)) Data{key.hash,
                                                       1,
                                                       static_cast<uint32_t>(bytes.size()),
                                                       label_count,
                                                       static_cast<uint16_t>(clause_count),
                                                       temporary_scope_count > 0};
    total_bytes_[data->is_temporary] += GetCountedBytes(*data);
    std::ranges::fill(data->GetSignatures(), 0);
    Label* next_label = data->GetLabels().data();
    VisitEncodedLabels(bytes, [&](uint32_t group, uint32_t offset) {
      const std::string_view label = bytes.substr(offset + 1, static_cast<uint8_t>(bytes[offset]));
      const uint64_t hash = XXH3_64bits(label.data(), label.size());
      data->GetSignatures()[group] |= uint64_t{1} << (hash >> 32) % kSignatureBitCount;
      *next_label++ = {static_cast<uint32_t>(hash), group, offset};
    });
    std::ranges::sort(data->GetLabels(), {}, &Label::hash);
    bytes.copy(reinterpret_cast<char*>(next_label), bytes.size());
    return data;
  }

  std::array<Stripe, 256> stripes_;
  std::array<std::atomic<uint64_t>, 2> total_bytes_{};  // By Data::is_temporary.
};

// The hashes only find the labels to compare, so a collision changes no result.
bool TagView::CompareLabels(TagView labels) const {
  const std::span<const Label> own_labels = GetLabels();
  uint32_t matched_groups = 0;
  auto own = own_labels.begin();
  for (const Label label : labels.GetLabels()) {
    own = std::ranges::lower_bound(own, own_labels.end(), label.hash, {}, &Label::hash);
    for (auto other = own; other != own_labels.end() && other->hash == label.hash; ++other) {
      if (GetText(*other) == labels.GetText(label)) matched_groups |= 1U << other->group;
    }
  }
  return matched_groups == (2U << GetClauseCount()) - 2;
}

Tag::Tag(std::string_view bytes) {
  if (!bytes.empty()) data_ = Pool::GetInstance().AcquireData(bytes);
}

void Tag::ReleaseData() {
  for (uint32_t count = data_->reference_count.load(std::memory_order_relaxed); count > 1;) {
    if (data_->reference_count.compare_exchange_weak(count, count - 1)) return;
  }
  Pool::GetInstance().ReleaseData(data_);
}

Tag::TemporaryScope::TemporaryScope() { ++temporary_scope_count; }

Tag::TemporaryScope::~TemporaryScope() { --temporary_scope_count; }

uint64_t Tag::GetTotalBytes() { return Pool::GetInstance().GetTotalBytes(/*is_temporary=*/false); }

uint64_t Tag::GetTemporaryBytes() { return Pool::GetInstance().GetTotalBytes(/*is_temporary=*/true); }

}  // namespace snapknn::index

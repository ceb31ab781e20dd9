// The labels of an item or the filter of a user, in the form in which the engine stores and tests them.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

#include "index/row_checksum.h"
#include "row_store/paged_vector.h"

namespace snapknn::index {

// Refers to a tag that a Tag keeps alive. The empty tag has no labels, and as a filter it accepts every item.
//
// A tag's encoding (protocol/labels.h) is a sequence of groups, separated by zero bytes. A group is a
// sequence of labels, each with a length byte. An item has one group. The first group of a filter is its
// `none_of`, and each further one is a clause of its `any_of`.
class TagView {
 public:
  // Two filters of the API together have this many clauses.
  static constexpr size_t kMaxClauseCount = 16;
  static constexpr size_t kSignatureBitCount = 63;

  struct Label {
    uint32_t hash;
    uint32_t group : 5;
    uint32_t offset : 27;  // Of the label's length byte in the encoding.
  };

  bool IsEmpty() const { return data_ == nullptr; }
  std::string_view GetBytes() const { return IsEmpty() ? std::string_view() : data_->GetBytes(); }
  // Both depend only on the encoding, and are 0 for the empty tag.
  uint64_t GetHash() const { return IsEmpty() ? 0 : data_->hash; }
  RowChecksum GetChecksum() const { return static_cast<RowChecksum>(GetHash()); }
  size_t GetClauseCount() const { return IsEmpty() ? 0 : data_->clause_count; }
  // Returns the labels of all groups, in ascending order of their hashes.
  std::span<const Label> GetLabels() const { return IsEmpty() ? std::span<Label>() : data_->GetLabels(); }
  std::string_view GetText(Label label) const {
    const char* length = GetBytes().data() + label.offset;
    return {length + 1, static_cast<uint8_t>(*length)};
  }
  // Returns a mask with one bit for each label of an item, which its hash selects.
  uint64_t GetSignature() const { return IsEmpty() ? 0 : data_->GetSignatures()[0]; }
  // Returns such a mask for each clause of a filter.
  std::span<const uint64_t> GetClauseSignatures() const {
    return IsEmpty() ? std::span<uint64_t>() : data_->GetSignatures().subspan(1);
  }
  // Returns about the memory of an indexed item's labels and their postings, if no other item shares them.
  size_t GetMaxIndexedBytes() const {
    constexpr size_t kTagBytes = 56;
    constexpr size_t kLabelBytes = 32;
    return IsEmpty() ? 0 : kTagBytes + data_->byte_count + kLabelBytes * data_->label_count;
  }
  void Prefetch() const { __builtin_prefetch(data_); }

  // Returns whether an item with `labels` passes this filter.
  bool AcceptsLabels(TagView labels) const {
    if (IsEmpty()) return true;
    const uint64_t signature = labels.GetSignature();
    for (const uint64_t clause_signature : GetClauseSignatures()) {
      if ((clause_signature & signature) == 0) return false;
    }
    return (data_->clause_count == 0 && (GetSignature() & signature) == 0) || CompareLabels(labels);
  }

  // Equal encodings share their data, so this compares the contents.
  friend bool operator==(TagView, TagView) = default;
  template <typename State>
  friend State AbslHashValue(State state, TagView tag) {
    return State::combine(std::move(state), tag.data_);
  }

 protected:
  // It is followed by a signature per group, the labels, and the encoding.
  struct Data {
    std::span<uint64_t> GetSignatures() { return {reinterpret_cast<uint64_t*>(this + 1), clause_count + 1U}; }
    std::span<Label> GetLabels() {
      return {reinterpret_cast<Label*>(std::to_address(GetSignatures().end())), label_count};
    }
    std::string_view GetBytes() {
      return {reinterpret_cast<char*>(std::to_address(GetLabels().end())), byte_count};
    }

    uint64_t hash;
    std::atomic<uint32_t> reference_count;
    uint32_t byte_count;
    uint32_t label_count;
    uint16_t clause_count;
    bool is_temporary;  // The mutex of its stripe in the pool guards it.
  };

  Data* data_ = nullptr;

 private:
  bool CompareLabels(TagView labels) const;
};

// An immutable tag with a reference count. A process stores each distinct tag once, however many shards,
// indexes and batches have it. Different Tag objects may be used concurrently.
class Tag : public TagView {
 public:
  Tag() = default;
  // Throws Error(kInvalid) if `bytes` is not an encoding.
  explicit Tag(std::string_view bytes);
  explicit Tag(TagView view) : TagView(view) {
    if (!IsEmpty()) data_->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  Tag(const Tag& other) : Tag(TagView(other)) {}
  Tag(Tag&& other) noexcept { std::swap(data_, other.data_); }
  Tag& operator=(Tag other) noexcept {
    std::swap(data_, other.data_);
    return *this;
  }
  ~Tag() {
    if (!IsEmpty()) ReleaseData();
  }

  // The tags that a thread adds to the process while it has this object are temporary, until they are
  // constructed from their encoding elsewhere.
  class TemporaryScope {
   public:
    TemporaryScope();
    TemporaryScope(const TemporaryScope&) = delete;
    TemporaryScope& operator=(const TemporaryScope&) = delete;
    ~TemporaryScope();
  };

  // Returns the memory of all tags of this process, apart from the temporary ones.
  static uint64_t GetTotalBytes();
  static uint64_t GetTemporaryBytes();

 private:
  class Pool;

  void ReleaseData();
};

// Returns tags[row]. A column may end early, and the remaining rows then have empty tags.
inline TagView GetRowTag(std::span<const Tag> tags, size_t row) {
  return row < tags.size() ? TagView(tags[row]) : TagView();
}

// The tags of the rows of a store. It takes no memory while all of them are empty.
class TagArray {
 public:
  bool IsUnused() const { return tags_.GetSize() == 0; }
  uint64_t GetEncodedBytes() const { return encoded_bytes_; }
  TagView GetTag(size_t row) const { return row < tags_.GetSize() ? TagView(tags_[row]) : TagView(); }

  void SetTag(size_t row, TagView tag) {
    if (tag == GetTag(row)) return;
    encoded_bytes_ += tag.GetBytes().size() - GetTag(row).GetBytes().size();
    tags_.GrowToSize(row + 1);
    tags_[row] = Tag(tag);
  }

 private:
  row_store::PagedVector<Tag> tags_;
  uint64_t encoded_bytes_ = 0;
};

}  // namespace snapknn::index

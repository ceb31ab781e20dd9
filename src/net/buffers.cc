#include "net/buffers.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace snapknn::net {
namespace {

// Growing a payload copies 1/63 of it in total. Pages of the unused capacity are never touched.
constexpr size_t kPayloadGrowthFactor = 64;
constexpr size_t kMinDirectReadBytes = 16 << 10;
constexpr size_t kMaxDirectReadBytes = 256 << 10;
constexpr size_t kMaxCoalescedBytes = 16 << 10;
constexpr size_t kMaxTailBytes = 128 << 10;

// Written tails are kept for the next queues that need one, so steady traffic allocates nothing.
constexpr size_t kMaxSpareTailCount = 64;
thread_local std::vector<std::string> spare_tails;

}  // namespace

void PayloadBuffer::Reserve(size_t size) {
  if (size <= bytes_.capacity()) return;
  size_t capacity = declared_size_;
  while (capacity / kPayloadGrowthFactor >= size) capacity /= kPayloadGrowthFactor;
  bytes_.reserve(capacity);
}

std::span<char> PayloadBuffer::GetFreeSpace() {
  const size_t count = std::min(declared_size_ - received_count_, kMaxDirectReadBytes);
  if (std::min(count, received_count_) < kMinDirectReadBytes) return {};
  Reserve(received_count_ + count);
  bytes_.resize(received_count_ + count);
  return {&bytes_[received_count_], count};
}

bool PayloadBuffer::Append(std::string_view& input) {
  const size_t count = std::min(declared_size_ - received_count_, input.size());
  if (input.data() != bytes_.data() + received_count_) {
    Reserve(received_count_ + count);
    bytes_.replace(received_count_, count, input.data(), count);
  }
  received_count_ += count;
  input.remove_prefix(count);
  return received_count_ == declared_size_;
}

std::string& OutputQueue::GetTail() {
  if (tail_.size() >= kMaxTailBytes) SealTail();
  if (tail_.capacity() == std::string().capacity() && tail_.empty() && !spare_tails.empty()) {
    tail_.swap(spare_tails.back());
    spare_tails.pop_back();
  }
  return tail_;
}

void OutputQueue::Append(SharedBytes bytes) {
  if (bytes->size() <= kMaxCoalescedBytes) {
    GetTail() += *bytes;
    return;
  }
  SealTail();
  sealed_byte_count_ += bytes->size();
  sealed_.push_back(std::move(bytes));
}

void OutputQueue::Append(std::string bytes) {
  if (bytes.size() <= kMaxCoalescedBytes) {
    GetTail() += bytes;
  } else {
    Append(ShareBytes(std::move(bytes)));
  }
}

std::span<iovec> OutputQueue::PeekBuffers(std::span<iovec> buffers, size_t max_byte_count) const {
  size_t count = 0;
  const auto add_buffer = [&](std::string_view bytes) {
    if (count == buffers.size() || max_byte_count == 0 || bytes.empty()) return false;
    buffers[count] = {const_cast<char*>(bytes.data()), std::min(bytes.size(), max_byte_count)};
    max_byte_count -= buffers[count++].iov_len;
    return true;
  };
  for (const SharedBytes& bytes : sealed_) {
    if (!add_buffer(std::string_view(*bytes).substr(count == 0 ? front_offset_ : 0))) break;
  }
  add_buffer(tail_);
  return buffers.first(count);
}

void OutputQueue::RemovePrefix(size_t byte_count) {
  if (byte_count == GetByteCount()) {
    std::string written = std::exchange(tail_, {});
    written.clear();
    if (written.capacity() > tail_.capacity() && written.capacity() <= 2 * kMaxTailBytes &&
        spare_tails.size() < kMaxSpareTailCount) {
      spare_tails.push_back(std::move(written));
    }
    byte_count = sealed_byte_count_;
  } else if (byte_count > sealed_byte_count_) {
    SealTail();
  }
  sealed_byte_count_ -= byte_count;
  front_offset_ += byte_count;
  while (!sealed_.empty() && front_offset_ >= sealed_.front()->size()) {
    front_offset_ -= sealed_.front()->size();
    sealed_.pop_front();
  }
}

void OutputQueue::SealTail() {
  if (tail_.empty()) return;
  // The tail may be a large spare buffer that holds only a frame header.
  if (tail_.size() < tail_.capacity() / 4) tail_.shrink_to_fit();
  sealed_byte_count_ += tail_.size();
  sealed_.push_back(ShareBytes(std::exchange(tail_, {})));
}

}  // namespace snapknn::net

#include "server/buffer_charge.h"

#include "server/connection_slot.h"

namespace snapknn::server {
namespace {

constexpr Duration kServicePeriod = 2ms;
constexpr size_t kMaxQueueLength = 1024;
// An upload loses its reservation if it receives less than kSmallRequestBytes in this time.
constexpr Duration kProgressTimeout = 1s;
// A request that has waited this long is probably blocked by a slow client, or by small writes.
constexpr Duration kLongWaitDuration = 1s;

}  // namespace

BufferCharge::~BufferCharge() {
  FinishRequest();
  SetByteCount(0);
}

void BufferCharge::SetByteCount(size_t byte_count) {
  held_bytes_ = byte_count;
  const size_t charged_bytes = PredictChargedBytes(0);
  const size_t difference = charged_bytes - std::exchange(charged_bytes_, charged_bytes);
  front_end_.buffered_byte_count += difference;
  if (overtaking_generation_ == queue_.generation) queue_.bypass_bytes += difference;
}

bool BufferCharge::NeedsAdmission(size_t message_bytes, bool is_write) const {
  return message_bytes > kSmallRequestBytes || (is_write && message_bytes > kGuaranteedBufferBytes &&
                                                HasQueue() && GetOldestCharge().HasWaitedLong());
}

bool BufferCharge::HasWaitedLong() const {
  return wait_ && front_end_.runtime.GetMonotonicTime() - wait_->start_time >= kLongWaitDuration;
}

size_t BufferCharge::EstimateMissingBytes() const {
  // An upload declares the size of each argument only when that starts.
  return PredictChargedBytes(wait_ ? wait_->added_bytes : 2 * front_end_.GetMaxRequestBytes()) -
         charged_bytes_;
}

bool BufferCharge::TryReserveBytes(size_t added_bytes) {
  const size_t total_bytes = PredictTotal(added_bytes);
  if (!HasQueue()) return total_bytes <= GetLargeRequestCapacity();
  const BufferCharge& oldest = GetOldestCharge();
  if (sequence_number_ <= oldest.sequence_number_) return total_bytes <= GetOldestRequestCapacity();
  if (total_bytes > GetLargeRequestCapacity()) return false;
  const size_t missing_bytes = oldest.EstimateMissingBytes();
  if (total_bytes + missing_bytes <= GetLargeRequestCapacity()) return true;

  // A request may overtake the oldest one while that would not fit even without those that have overtaken it.
  // A very large one does so only late, since it would be refused if the oldest one then needed its memory.
  const size_t other_bytes = front_end_.buffered_byte_count - queue_.bypass_bytes;
  if (!oldest.IsWaiting() || other_bytes + missing_bytes <= GetOldestRequestCapacity()) return false;
  if (PredictChargedBytes(added_bytes) > GetWaitingCapacity() / 2 && !oldest.HasWaitedLong()) return false;
  if (std::exchange(overtaking_generation_, queue_.generation) != queue_.generation)
    queue_.bypass_bytes += charged_bytes_;
  return true;
}

bool BufferCharge::TryAdmitRequest(size_t added_bytes) {
  if (sequence_number_ == 0) sequence_number_ = std::exchange(refused_sequence_number_, 0);
  if (sequence_number_ == 0) sequence_number_ = ++queue_.last_sequence_number;
  const size_t needed_bytes = PredictChargedBytes(added_bytes);
  if (needed_bytes <= admitted_bytes_) return true;
  if (!TryReserveBytes(added_bytes)) return false;
  if (is_queued_) reserved_bytes_ = needed_bytes;
  SetByteCount(held_bytes_);
  admitted_bytes_ = charged_bytes_;
  return true;
}

void BufferCharge::WaitForAdmission(size_t added_bytes, size_t kernel_bytes, AdmissionCallback callback) {
  SetKernelBytes(0);
  const bool is_oldest = IsOldest();
  const bool has_kernel_memory = kernel_bytes == 0 ||
                                 queue_.kernel_bytes + kernel_bytes <= front_end_.max_buffered_bytes / 2 ||
                                 HasSpareMemory(front_end_, queue_.kernel_bytes + kernel_bytes) ||
                                 (is_oldest && !IsMemoryNearLimit(kernel_bytes));
  const bool is_queue_full =
      queue_.charges.size() >= kMaxQueueLength || front_end_.buffered_byte_count > GetOldestRequestCapacity();
  if (!has_kernel_memory || IsLimitExceeded() || (is_queue_full && !is_oldest && !is_queued_))
    return RefuseRequest(callback);
  if (!std::exchange(is_queued_, true)) {
    queue_.charges.emplace(sequence_number_, this);
    if (is_oldest) queue_.StartGeneration();
  }
  SetKernelBytes(kernel_bytes);
  wait_ = {added_bytes, front_end_.runtime.GetMonotonicTime(), std::move(callback)};
  ScheduleService(front_end_);
}

void BufferCharge::FinishRequest() {
  if (sequence_number_ == 0) return;
  LeaveQueue();
  sequence_number_ = 0;
  wait_.reset();
}

void BufferCharge::LeaveQueue() {
  admitted_bytes_ = 0;
  if (!std::exchange(is_queued_, false)) return;
  if (&GetOldestCharge() == this) queue_.StartGeneration();
  queue_.charges.erase(sequence_number_);
  if (!HasQueue() && queue_.timer) front_end_.runtime.CancelTimer(*std::exchange(queue_.timer, std::nullopt));
  SetKernelBytes(0);
  reserved_bytes_ = 0;
  SetByteCount(held_bytes_);
}

void BufferCharge::SetKernelBytes(size_t byte_count) {
  queue_.kernel_bytes += byte_count - std::exchange(kernel_bytes_, byte_count);
}

void BufferCharge::RecordProgress() {
  progress_time_ = front_end_.runtime.GetMonotonicTime();
  progress_bytes_ = held_bytes_;
}

void BufferCharge::ServeRequest(Duration now) {
  if (!wait_) {
    if (held_bytes_ >= progress_bytes_ + kSmallRequestBytes) RecordProgress();
    if (now - progress_time_ >= kProgressTimeout) LeaveQueue();
    return;
  }
  if (TryAdmitRequest(wait_->added_bytes)) {
    RecordProgress();
    return std::exchange(wait_, std::nullopt)->callback(std::nullopt);
  }
  if (now - wait_->start_time >= front_end_.admission_timeout)
    RefuseRequest(std::exchange(wait_, std::nullopt)->callback);
}

BufferCharge* BufferCharge::FindExcessRequest(const AdmissionQueue& queue) {
  std::vector<BufferCharge*> charges;
  size_t waiting_bytes = 0;
  for (const auto& [sequence_number, charge] : queue.charges) {
    if (!charge->IsWaiting() || charge->IsOldest()) continue;
    waiting_bytes += charge->charged_bytes_;
    charges.push_back(charge);
  }
  if (charges.empty() || waiting_bytes <= charges.front()->GetWaitingCapacity()) return nullptr;
  const size_t min_bytes = waiting_bytes / charges.size() / 2;
  while (charges.back()->charged_bytes_ < min_bytes) charges.pop_back();
  return charges.back();
}

void BufferCharge::RefuseRequest(const AdmissionCallback& callback) {
  // The oldest request loses its age, since one that never fits would otherwise delay all others for good.
  if (!IsOldest()) refused_sequence_number_ = sequence_number_;
  FinishRequest();
  callback(CreateShortageError());
}

void BufferCharge::ScheduleService(FrontEnd& front_end) {
  AdmissionQueue& queue = front_end.admission_queue;
  if (queue.timer || queue.charges.empty()) return;
  queue.timer = front_end.runtime.StartTimer(kServicePeriod, [&front_end, &queue] {
    queue.timer.reset();
    const Duration now = front_end.runtime.GetMonotonicTime();
    for (auto entry = queue.charges.begin(); entry != queue.charges.end();) {
      const auto [sequence_number, charge] = *entry;
      charge->ServeRequest(now);
      entry = queue.charges.upper_bound(sequence_number);
    }
    while (BufferCharge* charge = FindExcessRequest(queue))
      charge->RefuseRequest(std::exchange(charge->wait_, std::nullopt)->callback);
    ScheduleService(front_end);
  });
}

}  // namespace snapknn::server

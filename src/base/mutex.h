// A mutex that Clang's -Wthread-safety analysis understands. Annotate fields with ABSL_GUARDED_BY(mutex_),
// and methods that need the lock with ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_).
//
// absl::Mutex has the annotations too, but the thread sanitizer cannot see into the system's build of it.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

namespace snapknn {

// The method names are those that std::condition_variable_any requires.
class ABSL_LOCKABLE Mutex {
 public:
  // NOLINTBEGIN(readability-identifier-naming)
  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { mutex_.lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }
  bool try_lock() ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true) { return mutex_.try_lock(); }
  // NOLINTEND(readability-identifier-naming)

 private:
  std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) { mutex_.lock(); }
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  Mutex& mutex_;
};

}  // namespace snapknn

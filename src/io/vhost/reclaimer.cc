#include "io/vhost/reclaimer.h"

#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>

namespace overlay::io::vhost {
namespace {

/// munmap() holds the lock of the address space, which a worker needs to allocate memory.
constexpr size_t kUnmapStepSize = size_t{8} << 20;
constexpr size_t kMaxPendingCount = 2048;
constexpr size_t kMaxPendingSize = size_t{32} << 40;

struct PendingFile {
  common::FileDescriptor file;
  Mapping mapping;
  size_t page_size;
};

void release_file(PendingFile pending) {
  const size_t size = pending.mapping.get_deleter().size;
  const size_t step_size = std::max(kUnmapStepSize, pending.page_size);
  uint8_t* start = pending.mapping.release();
  for (size_t offset = 0; offset < size; offset += step_size) {
    ::munmap(start + offset, std::min(step_size, size - offset));
  }
}

/// A thread that a worker starts has that worker's CPU and priority.
void copy_main_thread_scheduling() {
  if (cpu_set_t cpus; ::sched_getaffinity(::getpid(), sizeof(cpus), &cpus) == 0) {
    ::sched_setaffinity(0, sizeof(cpus), &cpus);
  }
  ::setpriority(PRIO_PROCESS, ::gettid(), ::getpriority(PRIO_PROCESS, ::getpid()));
}

class Reclaimer {
 public:
  void add_file(PendingFile pending) {
    const std::lock_guard lock(mutex_);
    const size_t size = pending.mapping.get_deleter().size;
    if (files_.size() >= kMaxPendingCount || pending_size_ + size > kMaxPendingSize) {
      return;
    }
    files_.push_back(std::move(pending));
    pending_size_ += size;
    if (!is_running_) {
      try {
        std::thread([this] { release_files(); }).detach();
        is_running_ = true;
      } catch (const std::system_error&) {
        files_.clear();
        pending_size_ = 0;
      }
    }
  }

 private:
  void release_files() {
    ::pthread_setname_np(::pthread_self(), "reclaimer");
    copy_main_thread_scheduling();
    std::unique_lock lock(mutex_);
    while (!files_.empty()) {
      PendingFile pending = std::move(files_.front());
      files_.pop_front();
      pending_size_ -= pending.mapping.get_deleter().size;
      lock.unlock();
      release_file(std::move(pending));
      lock.lock();
    }
    is_running_ = false;
  }

  std::mutex mutex_;
  std::deque<PendingFile> files_;
  size_t pending_size_ = 0;
  bool is_running_ = false;
};

}  // namespace

void reclaim_file(common::FileDescriptor file, Mapping mapping, size_t page_size) {
  // It is never destroyed, so that an exit does not wait for its thread.
  static Reclaimer& reclaimer = *new Reclaimer();
  if (file) {
    reclaimer.add_file({std::move(file), std::move(mapping), page_size});
  }
}

}  // namespace overlay::io::vhost

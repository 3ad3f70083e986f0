#pragma once

#include <cstddef>
#include <functional>

#include "daemon/task_queue.h"

namespace overlay::daemon {

/// While it exists, the allocator keeps freed memory instead of returning it to the kernel. With
/// prefault_memory(), that moves page faults out of a handover's pause, where they cost as much as
/// the serialization itself. Its construction also maps the program's code. See
/// journal/handover.md.
class HeapReserve {
 public:
  /// Runs a task on some thread, and waits for it.
  using Executor = std::function<void(const Task&)>;

  HeapReserve();
  HeapReserve(const HeapReserve&) = delete;
  HeapReserve& operator=(const HeapReserve&) = delete;
  ~HeapReserve();

  /// Touches and frees the memory that a state of `state_size` bytes needs, in the arena of the
  /// executor's thread, in steps that are short enough for a worker.
  void prefault_memory(
      size_t state_size, const Executor& execute = [](const Task& task) { task(); }) const;
};

}  // namespace overlay::daemon

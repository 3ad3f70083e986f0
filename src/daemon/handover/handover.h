// What the old and the new process of a handover share.
//
//   new: prepare      old: checks the build; sends tables and descriptors; keeps forwarding
//   new: loads them
//   new: copy_queues  old: sends the frames that wait for guests, until few are left
//   new: freeze       old: stops forwarding; sends engine state, ring positions and event queues
//   new: loads them, claims the decision, reports ready, commits, starts forwarding
//   new: complete     old: exits
//
// After the freeze, on any message, a closed connection or a timeout, the old process tries to
// abort the decision, and forwards again if that succeeds. A claim only extends the timeout, so
// that a process that has reported ready is not aborted for being slow. If a committed process
// fails to complete, the old one's state is stale, so it starts again as after a crash.
//
// The decision is a compare-and-swap in shared memory, so exactly one process serves afterwards,
// however long either was paused. Before its commit, the new process changes nothing shared.
#pragma once

#include <array>
#include <atomic>

#include "daemon/admin_channel.h"
#include "io/device.h"

namespace overlay::daemon {

/// Shared by both processes: the decision, and a buffer whose pages are already mapped.
class HandoverMemory {
 public:
  static common::FileDescriptor create_file();

  /// Prefaults the buffer for a state of `state_size` bytes.
  explicit HandoverMemory(int file, size_t state_size = 0);
  HandoverMemory(const HandoverMemory&) = delete;
  HandoverMemory& operator=(const HandoverMemory&) = delete;
  ~HandoverMemory();

  /// Each returns false if the other process has decided first.
  bool try_claim() { return try_change(kPending, kClaimed); }
  bool try_commit() { return try_change(kClaimed, kCommitted); }
  bool try_abort() { return try_change(kPending, kAborted); }
  bool try_revoke_claim() { return try_change(kClaimed, kAborted); }

  /// Moves the response's frozen state into the buffer if it fits, and back out of it.
  void store_frozen_state(admin::Response& response);
  void load_frozen_state(admin::Response& response) const;

 private:
  enum Value : uint32_t { kPending, kCommitted, kAborted, kClaimed };

  struct Layout {
    Value decision;
    std::array<uint8_t, size_t{4} << 20> buffer;
  };

  bool try_change(Value expected, Value value);

  Layout* layout_;
};

admin::Device encode_device(io::ExportedDevice device, DescriptorList& descriptors);
io::ExportedDevice decode_device(const admin::Device& device, DescriptorList& descriptors);

}  // namespace overlay::daemon

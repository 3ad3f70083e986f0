// What the old and the new process of a handover share.
//
//   new: prepare      old: checks the build; sends tables and descriptors; keeps forwarding
//   new: loads them
//   new: freeze       old: stops forwarding; sends engine state, ring positions and event queues
//   new: loads them, commits the decision, starts forwarding and closes the connection
//   old: sees the connection close or its timeout pass, and tries to abort the decision:
//        if that succeeds it forwards again, and otherwise it exits
//
// The decision is one compare-and-swap in shared memory, so exactly one process serves afterwards,
// however long either was paused. Before its commit, the new process changes nothing shared.
#pragma once

#include <atomic>

#include "daemon/admin_channel.h"
#include "io/device.h"

namespace overlay::daemon {

class HandoverDecision {
 public:
  static common::FileDescriptor create_memory();

  explicit HandoverDecision(int memory);
  HandoverDecision(const HandoverDecision&) = delete;
  HandoverDecision& operator=(const HandoverDecision&) = delete;
  ~HandoverDecision();

  /// Each returns false if the other process has decided first.
  bool try_commit() { return try_decide(kCommitted); }
  bool try_abort() { return try_decide(kAborted); }

 private:
  enum Value : uint32_t { kPending, kCommitted, kAborted };

  bool try_decide(Value value);

  Value* value_;
};

admin::Device encode_device(io::ExportedDevice device, DescriptorList& descriptors);
io::ExportedDevice decode_device(const admin::Device& device, DescriptorList& descriptors);

}  // namespace overlay::daemon

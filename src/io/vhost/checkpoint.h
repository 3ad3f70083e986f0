// A checkpoint is an exported session that another process keeps, so that the connection outlives a
// crash. Its last descriptor is one end of a socket pair. The backend sends a byte on the other end
// before the session changes, and its crash closes that end without one.
#pragma once

#include "io/device.h"

namespace overlay::io::vhost {

enum class CheckpointState : uint8_t { kInUse, kObsolete, kOrphaned };

CheckpointState get_checkpoint_state(const ExportedDevice& checkpoint);

/// The backend's end.
class CheckpointGuard {
 public:
  /// Adds the other end to `checkpoint`. Throws std::system_error.
  explicit CheckpointGuard(ExportedDevice& checkpoint);
  CheckpointGuard(const CheckpointGuard&) = delete;
  CheckpointGuard& operator=(const CheckpointGuard&) = delete;
  /// Makes the checkpoint obsolete.
  ~CheckpointGuard();

  /// False once no process has the checkpoint.
  bool is_kept() const;

 private:
  common::FileDescriptor socket_;
};

}  // namespace overlay::io::vhost

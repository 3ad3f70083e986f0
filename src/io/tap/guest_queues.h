// A guest that stops for a live migration leaves its last frames in the queues of its TAP device.
// Nothing announces that stop, so they are read back through the hypervisor's own descriptors.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "datapath/port.h"

namespace overlay::io::tap {

/// The device exists for as long as this object does. The const methods are thread-safe.
class GuestQueues {
 public:
  /// Duplicates the descriptors that a process of this network namespace has for `interface`.
  /// Throws std::runtime_error if there is none, as without CAP_SYS_PTRACE.
  explicit GuestQueues(const std::string& interface);
  /// Continues with the descriptors of the previous overlayd process. `queues` is not empty.
  GuestQueues(std::string interface, std::vector<common::FileDescriptor> queues);

  const std::string& get_interface() const { return interface_; }
  const std::vector<common::FileDescriptor>& get_descriptors() const { return queues_; }
  /// The other process that was last found to have the device open, or 0.
  pid_t get_holder_pid() const { return holder_.pid; }
  /// Follows the guest's negotiation of features. It waits for the RTNL lock, so no worker calls
  /// it.
  void refresh_header_size() const;
  /// True if another process still has the device open. Control thread only.
  bool is_open_in_other_process();
  bool has_frames() const;
  /// Whether the device's qdisc has frames now, or may have some when the guest leaves.
  void set_shaper_backlogged(bool is_backlogged) const { is_shaper_backlogged_ = is_backlogged; }
  /// Call once the guest has left and the shaper's rate is lifted, if that is possible. Later calls
  /// change nothing.
  void start_shaper_timeout() const {
    shaper_deadline_ = std::min(shaper_deadline_.load(), Clock::now() + std::chrono::seconds(1));
  }
  /// False also after that timeout.
  bool has_frames_in_shaper() const {
    return is_shaper_backlogged_ && !is_abandoned_ && Clock::now() < shaper_deadline_.load();
  }
  /// Call only once the guest has stopped for good. After a call during which the shaper has had
  /// frames, it returns none. Adds the packets that it cannot parse to `invalid_count`.
  std::vector<datapath::OwnedFrame> read_frames(uint64_t& invalid_count) const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Holder {
    pid_t pid = 0;
    /// That of one of its descriptors for the device.
    std::filesystem::path fdinfo_path;
  };

  /// Returns copies of the first other process's descriptors for the device, and sets `holder_`.
  std::vector<common::FileDescriptor> duplicate_queues();

  std::string interface_;
  Holder holder_;
  std::vector<common::FileDescriptor> queues_;
  mutable std::atomic<size_t> header_size_ = 0;
  mutable std::atomic<bool> is_shaper_backlogged_ = false;
  mutable std::atomic<Clock::time_point> shaper_deadline_ = Clock::time_point::max();
  mutable std::atomic<bool> is_abandoned_ = false;
};

}  // namespace overlay::io::tap

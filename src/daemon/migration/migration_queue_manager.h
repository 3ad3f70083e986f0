// Gives the port of each adopted VM that is armed to leave this host the queues of its guest's TAP
// device, from which the move takes the frames that the guest has not read. It lengthens the
// queues of all guests, and more so for the time of a move. Control
// thread only.
#pragma once

#include <set>

#include "bridge/link_index.h"
#include "bridge/port_queues.h"
#include "bridge/steering.h"
#include "daemon/event_loop.h"
#include "daemon/host_resources.h"
#include "io/shaper_override.h"
#include "io/tap/guest_queues.h"

namespace overlay::daemon {

class MigrationQueueManager {
 public:
  /// `is_paused` is true while another process may be taking over.
  MigrationQueueManager(EventLoop& loop, HostResources& host, bridge::Netlink& netlink,
                        std::filesystem::path runtime_directory, std::function<bool()> is_paused)
      : loop_(loop),
        host_(host),
        is_paused_(std::move(is_paused)),
        netlink_(netlink),
        runtime_directory_(std::move(runtime_directory)),
        timer_(loop, [this] { release_exited_guests(); }),
        shaper_timer_(loop, [this] { check_shapers(/*is_poll=*/true); }) {}

  /// Call once the devices with `changed_ifindexes` are bound, and at intervals. Returns one
  /// sentence for each guest whose migration would lose frames.
  std::vector<std::string> follow_tables(bridge::Steering& steering, const bridge::LinkIndex& index,
                                         std::set<int> changed_ifindexes);
  /// Lifts the rate of the port's shaper, whose queue would not take the frames of the downtime.
  void on_guest_arrival(int port_ifindex);

 private:
  struct ExitWatch {
    pid_t pid;
    common::FileDescriptor pidfd;
    io::Poller::Watch watch;
  };

  struct Guest {
    datapath::VmKey vm;
    /// Null after `error`, or once the hypervisor has exited or closed the device.
    std::shared_ptr<io::tap::GuestQueues> queues;
    std::string error;
    std::unique_ptr<ExitWatch> exit_watch;
    /// Set once the hypervisor has exited or closed the device.
    std::optional<std::chrono::steady_clock::time_point> release_time;
    /// The bridge gives the port no further frame.
    bool has_left = false;
    /// The ifb devices to which the port's filters redirect its frames, and the port itself if the
    /// TAP device is behind a firewall bridge.
    std::set<int> ifb_ifindexes;
    /// The shapers had no frames at the last poll.
    bool were_shapers_empty = false;
    /// While the shapers of a guest that has left are being emptied.
    std::vector<std::shared_ptr<io::ShaperOverride>> shaper_overrides;
  };

  struct Arrival {
    std::chrono::steady_clock::time_point time;
    std::shared_ptr<io::ShaperOverride> shaper_override;
  };

  struct RaisedQueue {
    uint32_t original_length = 0;
    /// When its VM last had a move, or the queue had frames.
    std::chrono::steady_clock::time_point last_move_time;
  };

  /// These leave a change that would lose frames to a later call.
  void raise_queue(bridge::Steering& steering, const bridge::Link& link, uint32_t min_length);
  /// Only one, because that searches all processes.
  void restore_oldest_queue(bridge::Steering& steering, std::span<const bridge::Link> links);
  bool set_queue_length(bridge::Steering& steering, int ifindex, uint32_t length);
  Guest open_guest(datapath::VmKey vm, const bridge::Link& link);
  /// Returns the port to the bridge if another hypervisor process has opened its persistent device.
  void follow_restart(Guest& guest, const bridge::Link& link, bridge::SteeringSlot& slot);
  /// Runs release_exited_guests() as soon as the process that has the guest's device open exits.
  void watch_exit(Guest& guest);
  /// Makes further frames for the guest wait in its port's queue.
  void leave_bridge(datapath::VmKey vm);
  /// Moves the frames in the guest's device to the front of that queue, and closes the device.
  void release_device(Guest& guest);
  void read_shapers(const bridge::Link& link, std::span<const bridge::Link> links, Guest& guest);
  /// Netlink::get_shaper_backlog() of the port and its ifb devices together.
  std::optional<uint64_t> get_shaper_backlog(int ifindex, const Guest& guest);
  std::shared_ptr<io::ShaperOverride> override_shaper(int ifindex);
  /// Does nothing after the first call.
  void restore_saved_shapers();
  void end_arrivals(const std::set<int>& moving_ifindexes);
  void release_exited_guests();
  /// With `is_poll`, only those of the guests that have left.
  void check_shapers(bool is_poll);

  EventLoop& loop_;
  HostResources& host_;
  std::function<bool()> is_paused_;
  bridge::Netlink& netlink_;
  std::filesystem::path runtime_directory_;
  bool has_restored_shapers_ = false;
  /// By ifindex. Guests can share an ifb device.
  std::map<int, std::weak_ptr<io::ShaperOverride>> shaper_overrides_;
  /// The ifindex of the port, by that of each TAP device behind a firewall bridge.
  std::map<int, int> firewall_ports_;
  /// The ports that the next call looks at even if they have not changed.
  std::set<int> unsettled_ports_;
  /// By the ifindex of the TAP device.
  std::map<int, Arrival> arrivals_;
  std::map<int, Guest> guests_;
  /// The leaving VMs that a hypervisor's exit, and not an arrival, has taken off their bridges.
  std::set<datapath::VmKey> exited_vms_;
  std::map<int, RaisedQueue> raised_queues_;
  std::unique_ptr<bridge::PortQueues> port_queues_;
  EventLoop::Timer timer_;
  EventLoop::Timer shaper_timer_;
};

}  // namespace overlay::daemon

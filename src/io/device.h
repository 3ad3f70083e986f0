// What a worker's event loop and a handover need from ports and uplinks.
//
// Threads. Any thread may create, import or destroy a stopped device. Between start() and stop()
// one worker owns it and makes every call, except that any thread may call Port::send() and
// Port::get_guest_state(), and one other thread check_health(). Control traffic, such as vhost-user
// messages, is served in the owner's Poller::dispatch_events(), so it never overlaps receive(), and
// it excludes send() through the lock that send() takes once per batch. Do not call
// dispatch_events() between receive() and release().
//
// Event loop. A device is either polled or armed:
//
//   on_readable:    disable_notifications(); add the device to the polled set
//   each iteration: poll the set; call dispatch_events(0) every few tens of microseconds
//   device is idle: if (enable_notifications()) remove it from the set
//   set is empty:   dispatch_events(time until the next deadline)
//
// Handover.
//
//   1. While serving, the old process sends export_device() of each device. The new process
//      imports it, which maps memory but touches no ring and reads no descriptor.
//   2. The old process calls stop() on all devices of all workers. It then sends export_position()
//      of each, preceded by a second export_device() if get_generation() has changed.
//   3. The new process calls import_position(), and start() once the handover is committed.
//
// Exports change nothing, so after a failed handover the old process calls start() again.
// Destroying a device only closes descriptors: it removes no socket file and no interface.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/file_descriptor.h"
#include "datapath/port.h"
#include "datapath/uplink.h"
#include "io/poller.h"

namespace overlay::io {

namespace tap {
class GuestQueues;
}

/// Called on the owning worker. They may run within any call on the device except send(), and may
/// call only disable_notifications() on it, so they should just record the event.
struct DeviceCallbacks {
  /// The device may have input or, for an uplink, errors. Spurious calls are possible.
  std::function<void()> on_readable = [] {};
  /// A port's guest state has changed, or a guest that could not take frames now may.
  std::function<void()> on_state_changed = [] {};
};

struct ExportedDevice {
  /// A versioned serialization that refers to `descriptors` by index.
  std::string state;
  /// Duplicates, at most 200.
  std::vector<common::FileDescriptor> descriptors;
};

/// A count since this process created or imported the device. Drop counters start with drop_.
struct DeviceCounter {
  std::string_view name;
  uint64_t value;
};

struct DeviceHealth {
  /// Why the device carries no traffic, for the operator.
  std::string error;
  /// The kernel's device is gone, and another can replace it now. Create such a port again. For an
  /// uplink, stop those of all workers, call reopen_device() on each, and start them.
  bool needs_reopen = false;
  /// Why it drops a part of the traffic.
  std::string partial_error;
};

class Device {
 public:
  virtual ~Device() = default;

  /// Starts serving. Treat the device as polled afterwards: input may be pending.
  virtual void start(Poller& poller, DeviceCallbacks callbacks) = 0;
  /// Stops serving and keeps all connections. Input accumulates, Port::send() accepts nothing, and
  /// Uplink::send() drops everything. A new device is in the same state.
  virtual void stop() = 0;

  /// Requests on_readable for new input. Returns false if input is pending: keep polling then.
  [[nodiscard]] virtual bool enable_notifications() = 0;
  /// Asks the peer not to send notifications, which saves it a system call per batch.
  virtual void disable_notifications() = 0;

  virtual ExportedDevice export_device() const = 0;
  /// Changes whenever an earlier export_device() becomes obsolete.
  virtual uint64_t get_generation() const { return 0; }
  /// The state that changes with every frame and is not in shared memory. Usually empty.
  virtual std::string export_position() const { return {}; }
  /// Throws std::runtime_error if `position` is invalid.
  virtual void import_position(const std::string& /*position*/) {}

  virtual std::vector<DeviceCounter> get_counters() const = 0;
  /// Follows changes to the kernel's device. Call it about once a second, and for uplinks only on
  /// worker 0's. It may block for milliseconds, so call it outside the workers.
  virtual DeviceHealth check_health() { return {}; }
};

class Port : public Device, public datapath::Port {
 public:
  /// Removes what outlives the process, such as the socket file. Call on a stopped port whose VM
  /// has left this host, and not at exit or after a handover.
  virtual void remove_endpoint() {}
  /// For a relay: the current name of its device. Empty once that has been deleted.
  virtual std::string get_interface_name() const { return {}; }
  /// For a relay: where take_unread_frames() reads. Any thread may call it.
  virtual void set_guest_queues(const std::weak_ptr<const tap::GuestQueues>& /*queues*/) {}
};

class Uplink : public Device, public datapath::Uplink {
 public:
  /// See DeviceHealth::needs_reopen.
  virtual void reopen_device() {}
  /// Call before another process, or the kernel's VXLAN device, continues this uplink's flows.
  virtual void prepare_sender_change() {}
  /// The socket that receives the kernel's tunnel format, or -1. Any thread may call it.
  virtual int get_vxlan_socket() const { return -1; }
};

}  // namespace overlay::io

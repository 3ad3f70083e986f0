// Opens the devices of tap ports, wherever they are.
//
// An operator may rename a device or move it into its guest's network namespace. After a restart it
// is found by its marks, but only in the namespace that the runtime record names: a guest can put
// any mark on a device of its own. Entering that namespace needs CAP_SYS_ADMIN, which the service
// lacks, so systemd keeps a descriptor of each such device.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "bridge/tap_marks.h"
#include "io/device.h"
#include "io/tap/interface.h"
#include "protocol/runtime_record.h"

namespace overlay::daemon {

class TapDevices {
 public:
  explicit TapDevices(protocol::RuntimeRecord& record);

  /// `had_port` is true if an earlier process of this boot served the VM. Throws
  /// std::runtime_error.
  std::unique_ptr<io::Port> open_port(const bridge::TapOwner& owner, bool had_port);
  /// Call it after each round of open_port(). Once one has had no failure, no device is searched.
  void finish_round(bool has_failed);
  /// Call it about once a second.
  void follow_device(const bridge::TapOwner& owner, const io::Port& port);
  void forget_device(const bridge::TapOwner& owner);

 private:
  const bridge::MarkedDevice* find_device(const bridge::TapOwner& owner, bool had_port);

  protocol::RuntimeRecord& record_;
  bool is_starting_ = true;
  /// Listed once in a round.
  std::optional<std::vector<bridge::MarkedDevice>> marked_devices_;
  /// What systemd has passed to this process, by name.
  std::map<std::string, common::FileDescriptor> inherited_descriptors_;
  /// The names of the descriptors that systemd has.
  std::set<std::string> stored_names_;
};

}  // namespace overlay::daemon

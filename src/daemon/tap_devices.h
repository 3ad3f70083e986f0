// Opens the devices of tap ports, wherever they are.
//
// An operator may rename a device or move it into its guest's network namespace. After a restart it
// is found by its marks, but only in the namespace that the runtime record names: a guest can put
// any mark on a device of its own. Entering that namespace needs CAP_SYS_ADMIN, which the service
// lacks. The device keeper holds every device across a restart, so that it needs no such privilege
// and its frames stay queued. systemd has a copy of a moved one, in case both processes end.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "bridge/tap_marks.h"
#include "daemon/handover/keeper_client.h"
#include "io/device.h"
#include "io/tap/interface.h"
#include "protocol/runtime_record.h"

namespace overlay::daemon {

class TapDevices {
 public:
  TapDevices(protocol::RuntimeRecord& record, DescriptorStoreClient& keeper);

  /// `had_port` is true if an earlier process of this boot served the VM. Throws
  /// std::runtime_error.
  std::unique_ptr<io::Port> open_port(const bridge::TapOwner& owner, bool had_port);
  /// Call it after each round of open_port(). Once one has had no failure, only a device that
  /// an earlier process has left behind is searched.
  void finish_round(bool has_failed);
  /// Call it about once a second.
  void follow_device(const bridge::TapOwner& owner, const io::Port& port);
  void forget_device(const bridge::TapOwner& owner);
  /// Forgets the devices of all VMs but `owners`, so that no later VM gets one of them. Call it
  /// before the first open_port(), and only with a controller's tables.
  void forget_other_devices(const std::vector<bridge::TapOwner>& owners);

  /// Gets the previous process's devices from the keeper, unless it has done so. Call it
  /// before each round of open_port(), and before forget_other_devices().
  void fetch_descriptors();
  /// Gives a new keeper the moved devices that have no port.
  void store_inherited_descriptors();

 private:
  using NamedDescriptors = std::map<std::string, common::FileDescriptor>;

  const bridge::MarkedDevice* find_device(const bridge::TapOwner& owner, bool had_port);
  std::optional<int64_t> find_trusted_namespace(const bridge::TapOwner& owner);
  void store_descriptor(const std::string& name, int descriptor);
  std::unique_ptr<io::Port> open_local_port(const bridge::TapOwner& owner, const std::string& name);
  void store_local_descriptor(const bridge::TapOwner& owner, const io::Port& port);
  void forget_moved_device(const bridge::TapOwner& owner);
  void forget_descriptor(const std::string& name);
  /// Tells systemd and the keeper to close theirs.
  void release_descriptor(const std::string& name);

  protocol::RuntimeRecord& record_;
  DescriptorStoreClient& keeper_;
  /// False if the record may have been lost.
  bool has_recorded_ports_;
  bool has_fetched_descriptors_ = false;
  bool is_starting_ = true;
  /// Listed once in a round.
  std::optional<std::vector<bridge::MarkedDevice>> marked_devices_;
  /// From systemd or the keeper. One without a port stays, unless the tables are current.
  NamedDescriptors inherited_descriptors_;
  /// From the keeper, by interface name, until the end of the round.
  NamedDescriptors local_descriptors_;
  /// The names of the descriptors that this process has stored.
  std::set<std::string> stored_names_;
};

}  // namespace overlay::daemon

// The queues of an adopted host's slow path, which the device keeper holds open while overlayd is
// down. The classifier goes on punting into them, and the next process reads them as it would after
// a pause. Control thread only.
#pragma once

#include <memory>

#include "daemon/handover/keeper_client.h"
#include "datapath/vm_key.h"
#include "io/factory.h"
#include "schema/tables.pb.h"

namespace overlay::bridge {
class SocketRedirect;
}

namespace overlay::daemon {

class DataPlane;

/// The uplinks' receive sockets, and the redirect that leads VXLAN to them.
class KeptSockets {
 public:
  explicit KeptSockets(DescriptorStoreClient& keeper) : keeper_(keeper) {}

  /// Call it with the runtime directory's lock, before opening an uplink: the keeper's sockets
  /// occupy the tunnel ports. Only the first call has an effect.
  void fetch_sockets(const io::UplinkConfig& config);
  bool has_uplinks() const { return !uplinks_.empty(); }
  /// Discards the fetched sockets and their packets.
  void close_sockets();
  /// Returns the uplinks with the fetched sockets, or else new ones.
  std::vector<std::unique_ptr<io::Uplink>> open_uplinks(const io::UplinkConfig& config);

  /// Gives the keeper what it lacks. `redirect` may be null. Call it about once a second.
  void store_sockets(DataPlane& data_plane, const bridge::SocketRedirect* redirect);
  /// For a host that has no classifier.
  void remove_sockets();

 private:
  DescriptorStoreClient& keeper_;
  bool has_fetched_ = false;
  std::vector<std::unique_ptr<io::Uplink>> uplinks_;
  /// It works until this process has stored its own.
  io::ExportedDevice previous_redirect_;
  /// The SocketRedirect::get_id() that the keeper has, or 0.
  uint64_t redirect_id_ = 0;
};

/// The relays of adopted VMs.
class KeptRelays {
 public:
  explicit KeptRelays(DescriptorStoreClient& keeper) : keeper_(keeper) {}

  /// Only the first call has an effect.
  void fetch_relays();
  /// The relay keeps its frames if the previous process has stored it for the same VM. Throws
  /// std::runtime_error.
  std::unique_ptr<io::Port> open_relay(const schema::Vm& vm, const std::string& network_name);
  /// Closes the fetched relays that open_relay() has not taken.
  void close_fetched_relays() { fetched_relays_.clear(); }

  /// Has no effect if the keeper has it. Call it about once a second.
  void store_relay(const schema::Vm& vm, const std::string& network_name, const io::Port& port);
  void remove_relay(datapath::VmKey vm);

 private:
  DescriptorStoreClient& keeper_;
  bool has_fetched_ = false;
  NamedDevices fetched_relays_;
  /// The owner with which each relay was stored, by its name in the keeper.
  std::map<std::string, std::string> owners_;
};

}  // namespace overlay::daemon

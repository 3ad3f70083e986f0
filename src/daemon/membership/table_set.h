#pragma once

#include <map>
#include <utility>
#include <vector>

#include "schema/tables.pb.h"

namespace overlay::schema {
class Hello;
}

namespace overlay::daemon {

/// The result of a snapshot and the deltas that followed it.
class TableSet {
 public:
  /// (VNI, MAC)
  using VmIdentifier = std::pair<uint32_t, uint64_t>;

  void apply_update(const schema::TableUpdate& update);
  /// Applies the delta of a schema::Resumption. Returns it as an ordinary delta, with the removals
  /// that it implies.
  schema::TableUpdate apply_resumption(schema::TableUpdate update);
  schema::TableUpdate make_snapshot() const;
  void add_retired_moves(schema::TableUpdate& update) const;
  /// Sets Hello.held_host and Hello.held_ports for the host that `hello` names.
  void add_held_ports(schema::Hello& hello) const;
  /// True if `update` is a snapshot that would change nothing.
  bool is_repeated_by(const schema::TableUpdate& update) const;

  /// Keeps the `reports` of retired old hosts for the snapshots. Returns true if one is new.
  bool set_retired_moves(const std::vector<schema::MoveReport>& reports);

  /// False until the first snapshot.
  bool is_loaded() const { return is_loaded_; }
  uint64_t get_revision() const { return revision_; }
  size_t get_host_count() const { return hosts_.size(); }
  const std::map<uint32_t, schema::Network>& get_networks() const { return networks_; }
  const std::map<VmIdentifier, schema::Vm>& get_vms() const { return vms_; }
  bool is_unmanaged(uint32_t address) const {
    const auto entry = hosts_.find(address);
    return entry != hosts_.end() && entry->second.unmanaged();
  }
  /// Null unless take-over has adopted the host at `address`.
  const schema::Adoption* find_adoption(uint32_t address) const {
    const auto entry = hosts_.find(address);
    return entry != hosts_.end() && entry->second.has_adoption() ? &entry->second.adoption()
                                                                 : nullptr;
  }
  uint16_t get_vxlan_port() const;
  /// An exempt host that has a VM in one of the networks, or null.
  const schema::Host* find_exempt_peer() const;
  /// True if an unmanaged host has a VM in one of the networks.
  bool has_unmanaged_peer() const;
  const schema::WitnessList& get_witness_list() const { return witness_list_; }

 private:
  bool is_loaded_ = false;
  uint64_t revision_ = 0;
  std::map<uint32_t, schema::Host> hosts_;
  std::map<uint32_t, schema::Network> networks_;
  std::map<VmIdentifier, schema::Vm> vms_;
  schema::WitnessList witness_list_;
  std::map<VmIdentifier, schema::MoveReport> retired_moves_;
};

}  // namespace overlay::daemon

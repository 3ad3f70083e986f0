// Keeps HostFilters in step with the kernel. Every function throws std::runtime_error.
#pragma once

#include "bridge/fast_path/path_selection.h"
#include "bridge/tc_hook.h"
#include "io/firewall/legacy_tables.h"
#include "io/firewall/nftables_reader.h"
#include "io/firewall/other_hooks.h"

namespace overlay::bridge {

class FilterMonitor {
 public:
  FilterMonitor();

  const HostFilters& get_filters() const { return filters_; }
  /// One of these two is readable while read_announced_changes() has work. The second can be -1.
  int get_nftables_descriptor() const { return nftables_monitor_.get_descriptor(); }
  int get_ipsec_descriptor() const { return ipsec_monitor_.get(); }

  /// Each returns true if the filters may have changed. This one covers nftables and IPsec.
  bool read_announced_changes();
  /// The legacy tables, br_netfilter and io::firewall::OtherHook, whose changes Linux does not
  /// announce.
  bool poll_unannounced_changes();
  /// Those of other devices stay as they were read.
  bool read_device_filters(Netlink& netlink, std::span<const int> ifindexes, HookType hook_type);
  /// For any device that has changed. `link` is null if it is gone. Call it before
  /// read_announced_changes(), because a chain can follow its device to a new name.
  bool follow_link(int ifindex, const Link* link);
  void forget_device(int ifindex);
  /// What read_device_filters() has found, if it has read the device.
  std::optional<TcxProgramCounts> find_tcx_program_counts(int ifindex) const;

 private:
  void merge_rulesets();

  HostFilters filters_;
  std::map<int, TcxProgramCounts> tcx_program_counts_;
  io::firewall::NftablesMonitor nftables_monitor_;
  /// Invalid if the kernel has no IPsec.
  common::FileDescriptor ipsec_monitor_;
  io::firewall::Ruleset nftables_chains_;
  io::firewall::LegacyTables legacy_tables_;
  io::firewall::OtherHookReader hook_reader_;
  std::vector<io::firewall::OtherHook> other_hooks_;
  std::map<int, std::string> device_names_;
  bool needs_nftables_ = true;
  bool needs_ipsec_ = true;
};

}  // namespace overlay::bridge

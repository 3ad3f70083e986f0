// Keeps HostFilters in step with the kernel. Every function throws std::runtime_error.
#pragma once

#include "bridge/fast_path/path_selection.h"
#include "bridge/tc_hook.h"
#include "io/firewall/legacy_tables.h"
#include "io/firewall/nftables_reader.h"

namespace overlay::bridge {

class FilterMonitor {
 public:
  FilterMonitor();

  const HostFilters& get_filters() const { return filters_; }
  /// One of them is readable while read_announced_changes() has work.
  std::vector<int> list_descriptors() const;

  /// Each returns true if the filters may have changed. This one covers nftables and IPsec.
  bool read_announced_changes();
  /// The legacy tables and br_netfilter, whose changes Linux does not announce.
  bool poll_unannounced_changes();
  /// Those of other devices stay as they were read.
  bool read_device_filters(Netlink& netlink, std::span<const int> ifindexes, HookType hook_type);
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
  bool needs_nftables_ = true;
  bool needs_ipsec_ = true;
};

}  // namespace overlay::bridge

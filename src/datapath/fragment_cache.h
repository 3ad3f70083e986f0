#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <vector>

#include "datapath/transport/crash_log.h"
#include "datapath/vm_key.h"
#include "protocol/state_fields.h"
#include "wire/flow_hash.h"

namespace overlay::datapath {

/// Keeps later IP fragments, which have no ports, in the flow of their first fragment. Each VM has
/// its own entries, so that no other can displace them.
class FragmentCache {
 public:
  /// A guest sends a datagram's fragments back to back, on each of its CPUs.
  static constexpr size_t kDatagramCount = 64;
  /// Beside those newest datagrams, older ones stay until their last fragment, up to this count.
  static constexpr size_t kOlderDatagramCount = 64;
  /// Further unfinished datagrams overflow into memory that all VMs share. It has an entry for each
  /// IPv4 identification, beyond which no receiver can reassemble those of two addresses.
  static constexpr size_t kOverflowCount = 65536;
  /// Linux gives up the reassembly of a datagram after 30 s for IPv4, and after 60 s for IPv6.
  static constexpr protocol::Duration kLifetime = std::chrono::seconds(60);

  /// `crash_log` may be null.
  explicit FragmentCache(CrashLog* crash_log) : crash_log_(crash_log) {}

  struct Datagram {
    uint64_t key;
    uint32_t flow_hash;
    bool has_last_fragment = false;
  };

  /// Oldest first, and without the overflow.
  std::span<const Datagram> get_datagrams(VmKey source) const;
  /// For a datagram whose first fragment another host or process has sent.
  void add_datagram(VmKey source, Datagram datagram, protocol::Time now);
  /// The flow hash of a fragment from `source`. One whose first fragment is unknown keeps its own.
  uint32_t get_flow_hash(VmKey source, const wire::FlowInfo& fragment, protocol::Time now);

  void save(state::Engine& saved, protocol::Time now) const;
  void restore(const state::Engine& saved, protocol::Time now);

 private:
  struct OverflowEntry {
    uint32_t flow_hash;
    /// Source::removed_count once the entry is the first of Source::overflow_keys.
    uint32_t position;
  };
  struct Source {
    /// The newest comes last.
    std::vector<Datagram> datagrams;
    protocol::Time used_at;
    /// By datagram key.
    absl::flat_hash_map<uint64_t, OverflowEntry> overflow;
    /// Oldest first. A key stays here after its entry has been removed or replaced.
    std::deque<uint64_t> overflow_keys;
    uint32_t removed_count = 0;
  };

  /// Also marks it as used.
  Source& get_source(VmKey key, protocol::Time now);
  void add_overflow(Source& source, const Datagram& datagram);
  /// Removes the oldest entries of the VM that has the most.
  void shrink_overflow();

  CrashLog* crash_log_;
  absl::btree_map<VmKey, Source> sources_;
  /// The sum of the sizes of Source::overflow_keys.
  size_t overflow_count_ = 0;
  protocol::Time expiry_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath

// Encodes each host's part of the inventory as schema::TableUpdate messages.
//
// Concatenated protobuf encodings are a valid encoding of the merged message. So a network is
// encoded once and copied into the update of each member, which keeps a network that spans N hosts
// at N small encodings and N copies instead of N * N encodings.
#pragma once

#include <optional>
#include <string>

#include "inventory/inventory.h"

namespace overlay::inventory {

/// The keys that a host has been sent. A peer that no longer shares a network stays listed until it
/// leaves the inventory, so that frames still in flight to or from it are accepted.
struct SentKeys {
  std::set<uint32_t> vnis;
  AddressSet hosts;
  /// Encoded as a TableUpdate.
  std::string witness_list;
};

/// Valid while `inventory` is unchanged.
class TableEncoder {
 public:
  explicit TableEncoder(const Inventory& inventory);

  std::string encode_snapshot(const HostEntry& host, SentKeys& sent_keys);
  /// `dirty_keys` must cover every change since the previous update, and be the same in all calls.
  /// Returns nothing if the host is not affected.
  std::optional<std::string> encode_delta(const HostEntry& host, const DirtyKeys& dirty_keys,
                                          SentKeys& sent_keys);

 private:
  struct Fragment {
    std::string encoding;
    /// The hosts that the encoded VMs refer to.
    std::vector<uint32_t> host_addresses;
  };
  using FragmentCache = absl::flat_hash_map<uint32_t, Fragment>;

  /// Encodes the whole network if `dirty` is null.
  Fragment encode_network(const NetworkEntry& network, const DirtyKeys::Network* dirty,
                          uint32_t receiver_address) const;
  void append_network(uint32_t vni, const DirtyKeys::Network* dirty, uint32_t receiver_address,
                      SentKeys& sent_keys, std::string& output);
  /// Appends nothing if the host has the current list.
  void append_witness_list(const HostEntry& host, SentKeys& sent_keys, std::string& output);
  void append_host(uint32_t address, std::string& output);

  const Inventory& inventory_;
  /// (VNI, host address) pairs in which the host sees a moving VM differently from other hosts.
  std::set<std::pair<uint32_t, uint32_t>> distinct_views_;
  FragmentCache whole_networks_;
  FragmentCache network_deltas_;
  absl::flat_hash_map<uint32_t, std::string> encoded_hosts_;
};

}  // namespace overlay::inventory

// Encodes each host's part of the inventory as schema::TableUpdate messages.
//
// Concatenated protobuf encodings are a valid encoding of the merged message. So a large network is
// encoded once and copied into the update of each member, which keeps a network that spans N hosts
// at N small encodings and N copies instead of N * N encodings.
#pragma once

#include <optional>
#include <string>

#include "inventory/change_journal.h"

namespace overlay::inventory {

/// What a host has been sent. A peer that no longer shares a network stays listed until it leaves
/// the inventory, so that frames still in flight to or from it are accepted.
struct SentKeys {
  /// The host's tables are those of this revision.
  uint64_t revision = 0;
  std::set<uint32_t> vnis;
  /// By the encoder's index of each address. With a spanning network, every host has every host.
  std::vector<bool> hosts;
  /// Encoded as a TableUpdate.
  std::string witness_list;
};

class TableEncoder {
 public:
  struct Update {
    std::string encoding;
    /// False if it only tells a witness of another host's revision.
    bool changes_own_tables = true;
  };

  explicit TableEncoder(const Inventory& inventory,
                        size_t journal_capacity = ChangeJournal::kDefaultCapacity)
      : inventory_(inventory), journal_(inventory, journal_capacity) {}

  /// Call after each Inventory::apply_change(), with the keys of that change.
  void record_change(const DirtyKeys& dirty_keys);

  std::string encode_snapshot(const HostEntry& host, SentKeys& sent_keys);
  /// The delta of a schema::Resumption, for a host that holds the networks `vnis` as of `revision`
  /// of this inventory. Returns nothing if the journal does not reach back that far.
  std::optional<std::string> encode_resumption(const HostEntry& host, uint64_t revision,
                                               std::set<uint32_t> vnis, SentKeys& sent_keys);
  /// The delta since the last update, or a snapshot if the journal does not reach back that far.
  /// Returns nothing if the host is not affected.
  std::optional<Update> encode_update(const HostEntry& host, SentKeys& sent_keys);

 private:
  using NetworkChanges = std::span<const ChangeJournal::NetworkChange>;
  struct Fragment {
    std::string encoding;
    /// The hosts that the encoded VMs refer to.
    std::vector<uint32_t> host_indexes;
  };
  struct IndexedHost {
    uint32_t address;
    /// As a TableUpdate. Empty until it is needed.
    std::string encoding;
  };

  /// Encodes the whole network if `changes` is empty.
  Fragment encode_network(const NetworkEntry& network, NetworkChanges changes,
                          uint32_t receiver_address);
  void append_network(uint32_t vni, NetworkChanges changes, uint32_t receiver_address,
                      SentKeys& sent_keys, std::string& output);
  /// Appends the networks that are new to the host, and the changes of its others.
  void append_networks(const HostEntry& host, SentKeys& sent_keys, std::string& output);
  /// Appends nothing if the host has the current list.
  void append_witness_list(const HostEntry& host, SentKeys& sent_keys, std::string& output);
  void append_host(uint32_t index, std::string& output);
  void append_host_if_unsent(uint32_t index, SentKeys& sent_keys, std::string& output);
  uint32_t get_host_index(uint32_t address);
  /// Whether the host at `address` sees a moving VM of the network differently from other hosts.
  bool has_distinct_view(uint32_t vni, uint32_t address);

  const Inventory& inventory_;
  ChangeJournal journal_;
  /// (VNI, host address) pairs. Empty after a change, until they are needed.
  std::optional<std::set<std::pair<uint32_t, uint32_t>>> distinct_views_;
  /// By VNI, and by the number of latest changes that the fragment covers. 0: the whole network.
  absl::flat_hash_map<uint32_t, std::map<size_t, Fragment>> fragments_;
  std::vector<IndexedHost> hosts_;
  absl::flat_hash_map<uint32_t, uint32_t> host_indexes_;
};

}  // namespace overlay::inventory

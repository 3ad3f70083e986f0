// Which VM has last claimed each IP address, and which requests still await an answer. An entry
// only selects the host that is asked first, so a wrong one costs time and never an answer.
// All workers share it, because any of them can get the answer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "datapath/vm_key.h"
#include "protocol/time.h"
#include "wire/neighbor_message.h"

namespace overlay::schema {
class TableUpdate;
}

namespace overlay::datapath {

class NeighborTable {
 public:
  struct Owner {
    /// The VM's primary address.
    wire::MacAddress vm = 0;
    /// These two are 0 unless the claim has crossed the underlay.
    wire::MacAddress claimed_mac = 0;
    wire::Ipv4Address host = 0;

    bool operator==(const Owner&) const = default;
  };

  struct Request {
    VmKey requester;
    wire::NeighborAddress target;

    bool operator==(const Request&) const = default;
    template <typename Hash>
    // NOLINTNEXTLINE(readability-identifier-naming): Abseil requires this name.
    friend Hash AbslHashValue(Hash hash, const Request& request) {
      return Hash::combine(std::move(hash), request.requester.vni, request.requester.mac,
                           request.target);
    }
  };

  /// Forgets the removed networks. A snapshot also adds the `ip` of its VMs.
  void follow_update(const schema::TableUpdate& update);

  /// Returns false if the table had exactly that entry. The network's `vm_count` limits its number
  /// of entries, and the least recently used ones go first.
  bool set_owner(uint32_t vni, const wire::NeighborAddress& address, Owner owner, size_t vm_count);
  /// Returns zeros for an unknown address.
  Owner find_owner(uint32_t vni, const wire::NeighborAddress& address);

  /// If `request` is unanswered already, this ends it instead and returns false.
  bool add_request(const Request& request, protocol::Time deadline);
  void complete_request(const Request& request);
  /// Ends the request that was added with `deadline`. Returns false if it has ended before.
  bool expire_request(const Request& request, protocol::Time deadline);

 private:
  using Owners = absl::flat_hash_map<wire::NeighborAddress, Owner>;

  /// Two generations. The older is dropped when the newer is full.
  struct Network {
    Owners recent_owners;
    Owners older_owners;
  };

  /// Moves the entry to the newer generation. Returns null if there is none.
  static Owner* promote_entry(Network& network, const wire::NeighborAddress& address);

  std::mutex mutex_;
  absl::flat_hash_map<uint32_t, Network> networks_;
  absl::flat_hash_map<Request, protocol::Time> deadlines_;
};

}  // namespace overlay::datapath

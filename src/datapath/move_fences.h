#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <tuple>

#include "datapath/vm_key.h"
#include "protocol/time.h"
#include "wire/format.h"
#include "wire/relay_mark.h"

namespace overlay::datapath {

/// Which frames from the old host of one move have been overtaken, so that no worker may deliver
/// them any more.
struct MoveFence {
  struct Origin {
    wire::Ipv4Address host;
    protocol::Time first_seen_at;
  };

  bool is_egress_fenced() const { return egress_fenced_at != protocol::kNever; }

  /// All frames from the VM: its new host has sent one.
  protocol::Time egress_fenced_at = protocol::kNever;
  /// On the new host: when the first worker applied the withdrawal. This and `fenced_senders` stop
  /// the relayed frames that have no mark.
  protocol::Time withdrawn_at = protocol::kNever;
  /// On the new host: the hosts that have given up their drain and now send directly.
  std::set<wire::Ipv4Address> fenced_senders;
  /// On the new host, by source VM and lane: the origins from which a direct frame has come.
  std::set<std::tuple<wire::MacAddress, uint8_t, wire::RelayMark>> direct_origins;
  /// On the new host, by source VM and lane: relayed frames from a host that the source has left,
  /// because a frame from this later one has been delivered. Lanes do not keep each other's order.
  std::map<std::pair<wire::MacAddress, uint8_t>, Origin> newest_origins;
  /// On the old host: another host has asked for a flush, so the guest has left for good.
  std::atomic<bool> has_departed = false;
  /// On the old host: this process has seen the guest attached during the move. After a restart, a
  /// detached guest may only have yet to reconnect.
  std::atomic<bool> was_attached = false;
};

/// What the workers of one host share about moves. A move's old and new frames can reach different
/// workers.
class MoveFences {
 public:
  MoveFences() {
    for (std::atomic<protocol::Time>& time : read_times) {
      time = protocol::kDistantPast;
    }
  }

  /// Returns the same object to every worker, for as long as one of them keeps it. It is never
  /// `previous`, the fence of the VM's last move, which may be null.
  std::shared_ptr<MoveFence> get_or_create(VmKey vm, wire::Ipv4Address old_host,
                                           wire::Ipv4Address new_host, const MoveFence* previous) {
    const std::lock_guard lock(index_mutex_);
    std::erase_if(index_, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<MoveFence>& entry = index_[{vm, old_host, new_host}];
    std::shared_ptr<MoveFence> fence = entry.lock();
    if (!fence || fence.get() == previous) {
      entry = fence = std::make_shared<MoveFence>();
    }
    return fence;
  }

  /// Guards every MoveFence. A worker shares it from its check of a frame until the delivery.
  std::shared_mutex fence_mutex;
  /// By worker: it has read every packet that arrived before this time. It advances during moves
  /// and take-overs.
  std::array<std::atomic<protocol::Time>, wire::kMaxWorkerCount> read_times;

 private:
  std::mutex index_mutex_;
  std::map<std::tuple<VmKey, wire::Ipv4Address, wire::Ipv4Address>, std::weak_ptr<MoveFence>>
      index_;
};

}  // namespace overlay::datapath

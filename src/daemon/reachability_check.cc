#include "daemon/reachability_check.h"

#include <bit>
#include <set>

namespace overlay::daemon {
namespace {

constexpr size_t kMaxRequestCountPerStep = 100;
constexpr protocol::Duration kFirstTimeout = std::chrono::milliseconds(60);
/// Attempt n takes the source ports from index n to n + 1 of these, so that no dead path decides.
constexpr std::array<uint8_t, 4> kPortBounds = {0, 1, 6, wire::kLaneCount};
/// Of each repeat, in the other format.
constexpr uint8_t kOtherPortCount = 3;

/// True for exactly one order of two addresses, and for about half of a host's peers.
bool is_asking_end(wire::Ipv4Address address, wire::Ipv4Address peer) {
  return (address < peer) == (std::popcount(address ^ peer) % 2 == 0);
}

std::set<wire::Ipv4Address> select_peers(const schema::ReachabilityCommand& command,
                                         const TableSet& tables, wire::Ipv4Address own_address) {
  std::set<wire::Ipv4Address> peers(command.peer_addresses().begin(),
                                    command.peer_addresses().end());
  if (!peers.empty()) {
    return peers;
  }
  for (const auto& [identifier, vm] : tables.get_vms()) {
    peers.insert({vm.host_address(), vm.next_host_address(), vm.previous_host_address()});
  }
  for (const schema::Witness& witness : tables.get_witness_list().witnesses()) {
    peers.insert(witness.address());
  }
  std::erase_if(peers, [&](wire::Ipv4Address peer) {
    return peer == 0 || peer == own_address || tables.is_unmanaged(peer) ||
           (command.is_shared() && !is_asking_end(own_address, peer));
  });
  return peers;
}

}  // namespace

ReachabilityCheck::ReachabilityCheck(const schema::ReachabilityCommand& command,
                                     const TableSet& tables, wire::Ipv4Address own_address,
                                     protocol::Time start_time)
    : format_(static_cast<wire::Format>(command.format())), start_time_(start_time) {
  for (const wire::Ipv4Address address : select_peers(command, tables, own_address)) {
    pending_peers_.push_back({address, start_time});
  }
  // Each host starts elsewhere, so that no host is asked by all at once.
  std::ranges::rotate(pending_peers_, std::ranges::lower_bound(pending_peers_, own_address, {},
                                                               &PendingPeer::address));
}

void ReachabilityCheck::run_step(const datapath::EchoHandler::Replies& replies, protocol::Time now,
                                 const SendRequest& send_request) {
  size_t request_count = 0;
  std::erase_if(pending_peers_, [&](PendingPeer& peer) {
    for (const wire::Format format : wire::kFormats) {
      const auto reply = replies.find({peer.address, format});
      if (reply != replies.end() && reply->second >= start_time_) {
        peer.answering_formats |= wire::to_set(format);
      }
    }
    if (wire::has_format(peer.answering_formats, format_)) {
      return true;
    }
    if (request_count >= kMaxRequestCountPerStep || now < peer.due_time) {
      return false;
    }
    if (peer.attempt_count + 1 == kPortBounds.size()) {
      (*result_.mutable_answering_formats())[peer.address] = peer.answering_formats;
      return true;
    }
    const uint8_t first_index = kPortBounds[peer.attempt_count];
    for (uint8_t index = first_index; index < kPortBounds[peer.attempt_count + 1]; ++index) {
      // An answer in the other format tells a filtered port from a peer that is down.
      for (const wire::Format format : wire::kFormats) {
        if (format == format_ || (index > 0 && index < first_index + kOtherPortCount)) {
          send_request(peer.address, format, index);
          ++request_count;
        }
      }
    }
    peer.due_time = now + kFirstTimeout * (1 << peer.attempt_count++);
    return false;
  });
}

}  // namespace overlay::daemon

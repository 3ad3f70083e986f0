#include "daemon/leases/reachability_check.h"

#include <bit>

namespace overlay::daemon {
namespace {

/// Replies clock the requests, so that an overloaded host or underlay gets fewer.
constexpr size_t kMinWindowSize = 16;
constexpr size_t kInitialWindowSize = 48;
constexpr size_t kMaxWindowSize = 192;
constexpr protocol::Duration kMinTimeout = std::chrono::milliseconds(60);
constexpr protocol::Duration kMaxTimeout = std::chrono::milliseconds(500);
/// Attempt n takes the source ports from index n to n + 1 of these, so that no dead path decides.
constexpr std::array<uint8_t, 4> kPortBounds = {
    0, 1, datapath::kFirstSweepingEchoIndex, datapath::kFirstSweepingEchoIndex + wire::kLaneCount};
/// It uses both formats, which tells a filtered port from a peer that is down.
constexpr unsigned kCrossCheckAttempt = 1;

/// True for exactly one order of two addresses, and for about half of a host's peers.
bool is_asking_end(wire::Ipv4Address address, wire::Ipv4Address peer) {
  return (address < peer) == (std::popcount(address ^ peer) % 2 == 0);
}

std::set<wire::Ipv4Address> find_peers(const TableSet& tables, wire::Ipv4Address own_address) {
  std::set<wire::Ipv4Address> peers;
  for (const auto& [identifier, vm] : tables.get_vms()) {
    peers.insert({vm.host_address(), vm.next_host_address(), vm.previous_host_address()});
  }
  for (const schema::Witness& witness : tables.get_witness_list().witnesses()) {
    peers.insert(witness.address());
  }
  std::erase_if(peers, [&](wire::Ipv4Address peer) {
    return peer == 0 || peer == own_address || tables.is_unmanaged(peer);
  });
  return peers;
}

}  // namespace

std::vector<wire::Ipv4Address> select_echo_peers(const schema::ReachabilityCommand& command,
                                                 const TableSet& tables,
                                                 wire::Ipv4Address own_address,
                                                 const std::set<wire::Ipv4Address>& active_peers) {
  if (!command.peer_addresses().empty()) {
    return {command.peer_addresses().begin(), command.peer_addresses().end()};
  }
  std::set<wire::Ipv4Address> all_peers = find_peers(tables, own_address);
  all_peers.insert(command.further_peer_addresses().begin(),
                   command.further_peer_addresses().end());
  all_peers.erase(own_address);
  // Each host starts elsewhere, so that no host is asked by all at once.
  std::vector<wire::Ipv4Address> peers(all_peers.upper_bound(own_address), all_peers.end());
  peers.insert(peers.end(), all_peers.begin(), all_peers.upper_bound(own_address));
  std::erase_if(peers, [&](wire::Ipv4Address peer) {
    return command.is_shared() && !is_asking_end(own_address, peer);
  });
  if (command.max_idle_peer_count() == 0) {
    return peers;
  }
  // At even distances, so that the sample covers the racks and asks each host equally often.
  std::vector<wire::Ipv4Address> selected_peers;
  std::vector<wire::Ipv4Address> idle_peers;
  for (const wire::Ipv4Address peer : peers) {
    (active_peers.contains(peer) ? selected_peers : idle_peers).push_back(peer);
  }
  const size_t sample_size = std::min<size_t>(command.max_idle_peer_count(), idle_peers.size());
  for (size_t index = 0; index < sample_size; ++index) {
    selected_peers.push_back(idle_peers[index * idle_peers.size() / sample_size]);
  }
  return selected_peers;
}

ReachabilityCheck::ReachabilityCheck(const schema::ReachabilityCommand& command,
                                     std::span<const wire::Ipv4Address> peers,
                                     protocol::Time start_time)
    : format_(static_cast<wire::Format>(command.format())),
      is_urgent_(command.is_urgent()),
      start_time_(start_time),
      timeout_(kMinTimeout),
      replied_at_(start_time),
      window_size_(kInitialWindowSize) {
  for (const wire::Ipv4Address address : peers) {
    pending_peers_.push_back({address});
  }
}

void ReachabilityCheck::on_reply(protocol::Time request_time, protocol::Time now) {
  const protocol::Duration round_trip = now - request_time;
  timeout_ = std::clamp(3 * round_trip, timeout_, kMaxTimeout);
  smoothed_round_trip_ += (round_trip - smoothed_round_trip_) / 4;
  window_size_ = std::clamp(round_trip < kMinTimeout ? window_size_ + 1 : window_size_ - 1,
                            kMinWindowSize, kMaxWindowSize);
  protocol::advance_time(answered_until_, request_time);
  replied_at_ = now;
}

void ReachabilityCheck::expire_requests(protocol::Time now) {
  const protocol::Duration timeout = std::max(timeout_, 3 * smoothed_round_trip_);
  // Every host checks at once, so repeating all late requests would multiply the queue that delays
  // them. One is enough to find out whether later ones are answered.
  const bool may_expire_all = pending_peers_.size() <= kMinWindowSize ||
                              now - replied_at_ > timeout + protocol::kMaxPacketLifetime;
  for (PendingPeer& peer : pending_peers_) {
    if (!peer.is_awaited || now < peer.asked_at + timeout) {
      continue;
    }
    if (may_expire_all || answered_until_ >= peer.asked_at || peer.answering_formats != 0) {
      peer.is_awaited = false;
    } else if (peer.attempt_count == kCrossCheckAttempt && now >= expired_blindly_at_ + timeout) {
      expired_blindly_at_ = now;
      peer.is_awaited = false;
    }
  }
}

void ReachabilityCheck::run_step(const datapath::EchoHandler::Replies& replies, protocol::Time now,
                                 const SendRequest& send_request) {
  std::erase_if(pending_peers_, [&](PendingPeer& peer) {
    for (const wire::Format format : wire::kFormats) {
      const auto reply = replies.find({peer.address, format});
      if (reply != replies.end() && reply->second >= start_time_) {
        peer.answering_formats |= wire::to_set(format);
        on_reply(reply->second, now);
      }
    }
    return wire::has_format(peer.answering_formats, format_);
  });
  expire_requests(now);
  size_t awaited_count = std::ranges::count(pending_peers_, true, &PendingPeer::is_awaited);
  std::erase_if(pending_peers_, [&](PendingPeer& peer) {
    if (peer.is_awaited) {
      return false;
    }
    if (peer.attempt_count + 1 == kPortBounds.size() ||
        (is_urgent_ && peer.attempt_count > kCrossCheckAttempt && peer.answering_formats == 0)) {
      (*result_.mutable_answering_formats())[peer.address] = peer.answering_formats;
      return true;
    }
    if (awaited_count < window_size_) {
      ++awaited_count;
      send_attempt(peer, send_request);
      peer.asked_at = now;
      peer.is_awaited = true;
      ++peer.attempt_count;
    }
    return false;
  });
}

void ReachabilityCheck::send_attempt(const PendingPeer& peer,
                                     const SendRequest& send_request) const {
  for (uint8_t index = kPortBounds[peer.attempt_count]; index < kPortBounds[peer.attempt_count + 1];
       ++index) {
    for (const wire::Format format : wire::kFormats) {
      if (format == format_ || peer.attempt_count == kCrossCheckAttempt) {
        send_request(peer.address, format, index);
      }
    }
  }
}

}  // namespace overlay::daemon

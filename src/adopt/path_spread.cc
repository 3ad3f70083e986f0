#include "adopt/path_spread.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <map>
#include <random>

#include "adopt/echo_prober.h"
#include "adopt/probe_socket.h"
#include "bridge/steering_maps.h"
#include "wire/checksum.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// Of 16 paths, the probes miss a given one with a probability of 1.6%.
constexpr uint16_t kProbesPerPeer = 64;
/// The first port that Linux gives to a VXLAN packet by default.
constexpr uint16_t kFirstSourcePort = 32768;
constexpr auto kReplyTimeout = 512ms;
/// A busy CPU delays single probes, so each port counts with its shortest round trip.
constexpr int kMaxRoundCount = 3;
/// For a path that drops the probes. overlayd takes a path that is 110 ms slower for a dead one,
/// and the gate can hold 250,000 packets a second for this long.
constexpr auto kUnmeasuredSpread = 128ms;

class PathProber {
 public:
  explicit PathProber(uint32_t host_address)
      : host_address_(host_address), socket_(open_probe_socket(IPPROTO_TCP, host_address)) {
    filter_source_port(socket_, bridge::kVxlanUdpPort);
  }

  void run_round(const std::set<uint32_t>& peers) {
    ++sequence_number_;
    send_times_.clear();
    for (const uint32_t peer : peers) {
      for (uint16_t index = 0; index < kProbesPerPeer; ++index) {
        send_probe(peer, kFirstSourcePort + index);
        receive_replies();
      }
    }
    for (const auto deadline = Clock::now() + kReplyTimeout;
         !send_times_.empty() && Clock::now() < deadline;) {
      pollfd descriptor{.fd = socket_.get(), .events = POLLIN};
      poll(&descriptor, 1, /*timeout=*/20);
      receive_replies();
    }
  }

  size_t get_answered_port_count(uint32_t peer) { return round_trips_[peer].size(); }

  Clock::duration get_spread(uint32_t peer) {
    const auto& round_trips = round_trips_[peer];
    if (round_trips.empty()) {
      return {};
    }
    const auto [shortest, longest] = std::ranges::minmax_element(
        round_trips, {}, [](const auto& entry) { return entry.second; });
    return longest->second - shortest->second;
  }

 private:
  struct Reply {
    iphdr ip;
    tcphdr tcp;
  };

  void send_probe(uint32_t peer, uint16_t source_port) {
    tcphdr header{};
    header.source = htons(source_port);
    header.dest = htons(bridge::kVxlanUdpPort);
    header.seq = htonl(sequence_number_);
    header.doff = sizeof header / 4;
    header.syn = 1;
    header.check =
        htons(wire::Checksum()
                  .add_ipv4_pseudo_header(host_address_, peer, IPPROTO_TCP, sizeof header)
                  .add_bytes({reinterpret_cast<const uint8_t*>(&header), sizeof header})
                  .finish());
    send_times_[{peer, source_port}] = Clock::now();
    send_to_peer(socket_, peer, {reinterpret_cast<const uint8_t*>(&header), sizeof header});
  }

  void receive_replies() {
    Reply reply{};
    for (ssize_t size = 0; (size = recv(socket_.get(), &reply, sizeof reply, 0)) >= 0;) {
      const auto probe = send_times_.find({ntohl(reply.ip.saddr), ntohs(reply.tcp.dest)});
      if (size != sizeof reply || reply.ip.ihl != 5 || probe == send_times_.end() ||
          ntohl(reply.tcp.ack_seq) != sequence_number_ + 1) {
        continue;
      }
      const auto [peer, source_port] = probe->first;
      Clock::duration& shortest =
          round_trips_[peer].try_emplace(source_port, Clock::duration::max()).first->second;
      shortest = std::min(shortest, Clock::now() - probe->second);
      send_times_.erase(probe);
    }
  }

  uint32_t host_address_;
  common::FileDescriptor socket_;
  /// Of the current round's probes.
  uint32_t sequence_number_ = std::random_device()();
  /// Of those that have no reply yet, by peer and source port.
  std::map<std::pair<uint32_t, uint16_t>, Clock::time_point> send_times_;
  /// By peer and source port.
  std::map<uint32_t, std::map<uint16_t, Clock::duration>> round_trips_;
};

}  // namespace

PathDelaySpread measure_path_delay_spread(uint32_t host_address, const std::set<uint32_t>& peers,
                                          std::chrono::microseconds minimum) {
  PathProber prober(host_address);
  const auto is_measured = [&](uint32_t peer) {
    return prober.get_answered_port_count(peer) == kProbesPerPeer;
  };
  std::set<uint32_t> uneven_peers = peers;
  std::set<uint32_t> silent_peers;
  for (int round = 0; round < kMaxRoundCount && !uneven_peers.empty(); ++round) {
    prober.run_round(uneven_peers);
    std::erase_if(uneven_peers, [&](uint32_t peer) {
      if (prober.get_answered_port_count(peer) == 0) {
        silent_peers.insert(peer);
        return true;
      }
      return is_measured(peer) && prober.get_spread(peer) <= minimum;
    });
  }
  // A dead peer must not lengthen the hold, but one behind a firewall has unmeasured paths.
  uneven_peers.merge(EchoProber(host_address).probe_peers(silent_peers, kReplyTimeout));
  std::chrono::microseconds spread = minimum;
  for (const uint32_t peer : uneven_peers) {
    spread =
        std::max(spread, std::chrono::ceil<std::chrono::microseconds>(prober.get_spread(peer)));
  }
  if (const auto count = std::ranges::count_if(uneven_peers, std::not_fn(is_measured))) {
    spdlog::warn(
        "paths to {} of {} peers drop TCP probes; assuming a delay spread of {} ms to 2 s, which "
        "--path-delay-spread-us replaces",
        count, peers.size(), kUnmeasuredSpread.count());
    return {std::max<std::chrono::microseconds>(spread, kUnmeasuredSpread), true};
  }
  return {spread};
}

}  // namespace overlay::adopt

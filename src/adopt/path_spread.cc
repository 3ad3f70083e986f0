#include "adopt/path_spread.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <random>

#include "bridge/steering_maps.h"
#include "common/address.h"
#include "io/probe/echo_prober.h"
#include "io/probe/probe_socket.h"
#include "wire/checksum.h"
#include "wire/udp_port.h"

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

class PathProber {
 public:
  explicit PathProber(uint32_t host_address)
      : host_address_(host_address), socket_(io::open_probe_socket(IPPROTO_TCP, host_address)) {
    io::filter_source_port(socket_, wire::get_vxlan_port());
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
    header.dest = htons(wire::get_vxlan_port());
    header.seq = htonl(sequence_number_);
    header.doff = sizeof header / 4;
    header.syn = 1;
    header.check =
        htons(wire::Checksum()
                  .add_ipv4_pseudo_header(host_address_, peer, IPPROTO_TCP, sizeof header)
                  .add_bytes({reinterpret_cast<const uint8_t*>(&header), sizeof header})
                  .finish());
    send_times_[{peer, source_port}] = Clock::now();
    io::send_to_peer(socket_, peer, {reinterpret_cast<const uint8_t*>(&header), sizeof header});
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

/// Returns the spreads of the peers that answer on every port.
std::map<uint32_t, protocol::Duration> measure_spreads(uint32_t host_address,
                                                       std::set<uint32_t> peers) {
  PathProber prober(host_address);
  std::map<uint32_t, protocol::Duration> spreads;
  for (int round = 0; round < kMaxRoundCount && !peers.empty(); ++round) {
    prober.run_round(peers);
    std::erase_if(peers, [&](uint32_t peer) {
      const size_t answered_count = prober.get_answered_port_count(peer);
      if (answered_count < kProbesPerPeer) {
        // A peer that answers on no port may only have been stalled during the first round.
        return answered_count == 0 && round > 0;
      }
      spreads[peer] = prober.get_spread(peer);
      return spreads[peer] <= protocol::OwnerDrain::kMinDuration;
    });
  }
  return spreads;
}

}  // namespace

std::map<uint32_t, protocol::PeerPaths> measure_peer_paths(
    uint32_t host_address, const std::set<uint32_t>& peers,
    std::optional<protocol::Duration> known_spread) {
  const auto spreads = measure_spreads(host_address, known_spread ? std::set<uint32_t>() : peers);
  std::map<uint32_t, protocol::PeerPaths> paths;
  std::set<uint32_t> measured_peers;
  std::vector<std::string> unmeasured_peers;
  for (const uint32_t peer : peers) {
    paths[peer].spread = spreads.contains(peer) ? spreads.at(peer) : known_spread;
    if (paths[peer].spread) {
      measured_peers.insert(peer);
    } else {
      unmeasured_peers.push_back(common::format_ipv4(peer));
    }
  }
  for (const uint32_t peer :
       io::EchoProber(host_address).probe_peers(measured_peers, kReplyTimeout)) {
    paths[peer].answers_echo = true;
  }
  if (!unmeasured_peers.empty()) {
    constexpr size_t kMaxNamedCount = 8;
    spdlog::warn(
        "{} of {} peers, such as {}, leave TCP probes to port {} unanswered; the frames for them "
        "wait up to 2 s, which --path-delay-spread-us replaces",
        unmeasured_peers.size(), peers.size(),
        fmt::join(
            std::span(unmeasured_peers).first(std::min(unmeasured_peers.size(), kMaxNamedCount)),
            ", "),
        wire::get_vxlan_port());
  }
  return paths;
}

}  // namespace overlay::adopt

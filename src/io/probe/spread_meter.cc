#include "io/probe/spread_meter.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <random>

#include "io/probe/probe_socket.h"
#include "wire/checksum.h"
#include "wire/udp_port.h"

namespace overlay::io {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using protocol::Duration;
using protocol::kNever;

/// The first port that Linux gives to a VXLAN packet by default.
constexpr uint16_t kFirstSourcePort = 32768;
constexpr auto kReplyTimeout = 512ms;
constexpr auto kEchoInterval = 100ms;
/// A busy CPU delays single probes, so each port counts with its shortest round trip.
constexpr int kMaxRoundCount = 3;

}  // namespace

SpreadMeter::SpreadMeter(uint32_t host_address, std::optional<Duration> known_spread)
    : host_address_(host_address),
      known_spread_(known_spread),
      socket_(open_probe_socket(IPPROTO_TCP, host_address)),
      echo_prober_(host_address),
      next_sequence_number_(std::random_device()()) {
  filter_source_port(socket_, wire::get_vxlan_port());
}

void SpreadMeter::add_peer(uint32_t peer) {
  if (!results_.contains(peer) && measurements_.try_emplace(peer).second) {
    queue_.push_back(peer);
  }
}

void SpreadMeter::run_step(Duration timeout) {
  const auto previous = measurements_.find(last_probed_peer_);
  if (!queue_.empty() && (previous == measurements_.end() || previous->second.awaited_count == 0 ||
                          Clock::now() >= last_round_time_ + kMaxRoundInterval)) {
    start_round(queue_.front());
    queue_.pop_front();
  } else if (timeout > Duration{}) {
    pollfd descriptor{.fd = socket_.get(), .events = POLLIN};
    const timespec interval{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s) / 1ns};
    ppoll(&descriptor, 1, &interval, nullptr);
  }
  receive_replies();
  for (const uint32_t peer : echo_prober_.receive_replies()) {
    if (const auto entry = measurements_.find(peer); entry != measurements_.end()) {
      entry->second.answers_echo = true;
    }
  }
  const protocol::Time now = Clock::now();
  for (auto entry = measurements_.begin(); entry != measurements_.end();) {
    auto& [peer, measurement] = *entry;
    if (measurement.awaited_count == 0 && !measurement.answers_echo &&
        now - kEchoInterval >= measurement.echo_time) {
      echo_prober_.send_request(peer);
      measurement.echo_time = now;
    }
    const bool is_answered = measurement.awaited_count == 0 && measurement.answers_echo;
    if (measurement.round_deadline != kNever &&
        (is_answered || now >= measurement.round_deadline)) {
      if (const std::optional<protocol::PeerPaths> paths = evaluate_round(measurement)) {
        results_[peer] = *paths;
        entry = measurements_.erase(entry);
        continue;
      }
      measurement.round_deadline = kNever;
      queue_.push_back(peer);
    }
    ++entry;
  }
}

void SpreadMeter::start_round(uint32_t peer) {
  Measurement& measurement = measurements_.at(peer);
  ++measurement.round_count;
  measurement.sequence_number = ++next_sequence_number_;
  measurement.awaited_count = 0;
  for (Probe& probe : measurement.probes) {
    probe.send_time = kNever;
  }
  for (uint16_t index = 0; !known_spread_ && index < kProbesPerRound; ++index) {
    ++measurement.awaited_count;
    measurement.probes[index].send_time = Clock::now();
    send_probe(peer, kFirstSourcePort + index, measurement.sequence_number);
    receive_replies();
  }
  echo_prober_.send_request(peer);
  measurement.echo_time = Clock::now();
  last_probed_peer_ = peer;
  last_round_time_ = Clock::now();
  measurement.round_deadline = last_round_time_ + kReplyTimeout;
}

std::optional<protocol::PeerPaths> SpreadMeter::evaluate_round(
    const Measurement& measurement) const {
  protocol::PeerPaths paths{.spread = known_spread_, .answers_echo = measurement.answers_echo};
  if (known_spread_) {
    return paths;
  }
  const auto [shortest, longest] =
      std::ranges::minmax(measurement.probes, {}, &Probe::shortest_round_trip);
  if (longest.shortest_round_trip != Duration::max()) {
    paths.spread = longest.shortest_round_trip - shortest.shortest_round_trip;
  }
  // A peer that answers on no port may only have been stalled during the first round.
  const bool is_silent = shortest.shortest_round_trip == Duration::max();
  const bool is_final = measurement.round_count == (is_silent ? 2 : kMaxRoundCount) ||
                        (paths.spread && *paths.spread <= protocol::OwnerDrain::kMinDuration);
  return is_final ? std::optional(paths) : std::nullopt;
}

void SpreadMeter::send_probe(uint32_t peer, uint16_t source_port, uint32_t sequence_number) {
  tcphdr header{};
  header.source = htons(source_port);
  header.dest = htons(wire::get_vxlan_port());
  header.seq = htonl(sequence_number);
  header.doff = sizeof header / 4;
  header.syn = 1;
  header.check = htons(wire::Checksum()
                           .add_ipv4_pseudo_header(host_address_, peer, IPPROTO_TCP, sizeof header)
                           .add_bytes({reinterpret_cast<const uint8_t*>(&header), sizeof header})
                           .finish());
  send_to_peer(socket_, peer, {reinterpret_cast<const uint8_t*>(&header), sizeof header});
}

void SpreadMeter::receive_replies() {
  struct {
    iphdr ip;
    tcphdr tcp;
  } reply{};
  for (ssize_t size = 0; (size = recv(socket_.get(), &reply, sizeof reply, 0)) >= 0;) {
    const auto entry = measurements_.find(ntohl(reply.ip.saddr));
    const uint16_t index = ntohs(reply.tcp.dest) - kFirstSourcePort;
    if (size != sizeof reply || reply.ip.ihl != 5 || entry == measurements_.end() ||
        index >= kProbesPerRound || ntohl(reply.tcp.ack_seq) != entry->second.sequence_number + 1) {
      continue;
    }
    if (Probe& probe = entry->second.probes[index]; probe.send_time != kNever) {
      probe.shortest_round_trip = std::min<Duration>(
          probe.shortest_round_trip, Clock::now() - std::exchange(probe.send_time, kNever));
      --entry->second.awaited_count;
    }
  }
}

}  // namespace overlay::io

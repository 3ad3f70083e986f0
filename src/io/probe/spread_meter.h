// Measures how much the delays of the underlay's paths to a peer differ.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "io/probe/echo_prober.h"
#include "protocol/adopted/owner_drain.h"

namespace overlay::io {

/// The underlay selects a path by a packet's ports, and an unmanaged host answers no tunnel packet,
/// so the probes are TCP segments from many ports, to which a closed port replies with a reset. A
/// peer has no spread if a port gets no reply within 512 ms.
///
/// Replies clock the probes, so that hosts which measure at the same time do not fill the underlay.
class SpreadMeter {
 public:
  /// Of 16 paths, the probes miss a given one with a probability of 1.6%.
  static constexpr uint16_t kProbesPerRound = 64;
  /// The longest wait for one peer's replies before the next peer gets its probes.
  static constexpr protocol::Duration kMaxRoundInterval = std::chrono::milliseconds(10);

  /// `known_spread` replaces the TCP probes.
  SpreadMeter(uint32_t host_address, std::optional<protocol::Duration> known_spread);

  /// Does nothing if the peer was added before.
  void add_peer(uint32_t peer);
  /// Reads the replies and sends the probes that are due. Waits up to `timeout` for a reply.
  void run_step(protocol::Duration timeout);

  bool is_idle() const { return measurements_.empty(); }
  const std::map<uint32_t, protocol::PeerPaths>& get_results() const { return results_; }

 private:
  struct Probe {
    /// protocol::kNever once it is answered.
    protocol::Time send_time = protocol::kNever;
    protocol::Duration shortest_round_trip = protocol::Duration::max();
  };

  struct Measurement {
    std::array<Probe, kProbesPerRound> probes;
    int round_count = 0;
    uint32_t sequence_number = 0;
    uint32_t awaited_count = 0;
    /// protocol::kNever while the next round waits for its turn.
    protocol::Time round_deadline = protocol::kNever;
    protocol::Time echo_time = protocol::kNever;
    bool answers_echo = false;
  };

  void start_round(uint32_t peer);
  void send_probe(uint32_t peer, uint16_t source_port, uint32_t sequence_number);
  void receive_replies();
  /// Returns nothing if another round is needed.
  std::optional<protocol::PeerPaths> evaluate_round(const Measurement& measurement) const;

  uint32_t host_address_;
  std::optional<protocol::Duration> known_spread_;
  common::FileDescriptor socket_;
  EchoProber echo_prober_;
  uint32_t next_sequence_number_;
  std::map<uint32_t, Measurement> measurements_;
  /// The peers whose next round has not started.
  std::deque<uint32_t> queue_;
  uint32_t last_probed_peer_ = 0;
  protocol::Time last_round_time_ = protocol::kDistantPast;
  std::map<uint32_t, protocol::PeerPaths> results_;
};

}  // namespace overlay::io

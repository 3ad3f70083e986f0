#pragma once

#include <cstdint>
#include <vector>

#include "protocol/time.h"

namespace overlay::protocol {

/// Every path is assumed to carry outer IP packets of this size.
inline constexpr uint16_t kBasePathMtu = 1200;

/// Measures the MTU of one path in rounds. A round is a burst of padded probes with a small marker
/// behind them. The path is FIFO, so the marker's reply shows that the unanswered probes are lost.
class PathMtu {
 public:
  /// The largest size known to pass.
  uint16_t get_limit() const { return limit_; }
  /// True if get_limit() is the MTU and not only a lower bound.
  bool is_measured() const { return is_measured_; }
  /// When the last probes of the last measurement were sent.
  Time get_measured_at() const { return measured_at_; }
  bool needs_round() const { return phase_ != Phase::kIdle; }
  bool is_searching() const { return phase_ > Phase::kChecking; }

  /// Measures again, unless a measurement is running.
  void start_check();
  /// Takes an earlier measurement, of unknown age.
  void restore(uint16_t mtu);

  /// Sizes for the current round, ascending. `link_mtu` is the largest size this host can send.
  std::vector<uint16_t> get_probe_sizes(uint16_t link_mtu) const;
  void on_round_start() { largest_acknowledged_ = 0; }
  void on_probe_acknowledged(uint16_t size, Time sent_at);
  /// `sent_at` is the time of the marker that was answered.
  void on_round_complete(uint16_t link_mtu, Time sent_at);

 private:
  enum class Phase : uint8_t {
    kIdle,
    /// Tests the known MTU and one byte more.
    kChecking,
    /// Narrows (limit_, upper_bound_].
    kSearching,
    /// Repeats limit_ + 1, so that random loss does not pass for size loss.
    kConfirming,
  };

  void start_search(uint16_t limit, uint16_t upper_bound, uint16_t link_mtu, Time sent_at);
  void finish(Time sent_at);

  Time measured_at_ = kDistantPast;
  Time largest_sent_at_ = kDistantPast;
  Time limit_confirmed_at_ = kDistantPast;
  uint16_t limit_ = kBasePathMtu;
  uint16_t upper_bound_ = 0;
  uint16_t largest_acknowledged_ = 0;
  Phase phase_ = Phase::kIdle;
  uint8_t confirmation_count_ = 0;
  bool is_measured_ = false;
};

}  // namespace overlay::protocol

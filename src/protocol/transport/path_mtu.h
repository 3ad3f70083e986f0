#pragma once

#include <cstdint>
#include <vector>

#include "protocol/time.h"

namespace overlay::protocol {

/// A path is taken to carry outer IP packets of this size until a measurement shows otherwise.
inline constexpr uint16_t kBasePathMtu = 1200;
/// No measurement yields less. Every IPv4 host must accept this size (RFC 791).
inline constexpr uint16_t kMinPathMtu = 576;

/// Measures the MTU of one path in rounds. A round is a burst of padded probes with a small marker
/// behind them. The path is FIFO, so the marker's reply shows that the unanswered probes are lost.
///
/// A size counts as too big only if smaller probes that alternate with it keep arriving. Congestion
/// loses both alike, so it prolongs a measurement but does not lower its result.
class PathMtu {
 public:
  /// What shortens a search.
  struct Hints {
    /// The MTU of another path to the same peer, or 0.
    uint16_t sibling_mtu = 0;
    /// The size of a frame that waits, or 0.
    uint16_t frame_size = 0;
    /// No frame depends on the result, so one round suffices to take over `sibling_mtu`.
    bool allows_estimate = false;
    /// Only another path's frame waits, and one lost probe rules this path out for it.
    bool is_scan = false;
  };

  /// The largest size known to pass.
  uint16_t get_limit() const { return limit_; }
  /// The same, unless a lost frame has put that in doubt.
  uint16_t get_trusted_limit() const { return is_in_doubt_ ? kMinPathMtu : limit_; }
  /// True if get_limit() is the MTU and not only a lower bound.
  bool is_measured() const { return is_measured_; }
  /// True if that is certain enough to refuse a frame.
  bool is_confirmed() const { return is_measured_ && !is_estimate_; }
  /// True if a search found it below the link's MTU.
  bool has_reduced_mtu() const { return is_measured_ && limit_ < link_mtu_; }
  /// When the last probes of the last measurement were sent.
  Time get_measured_at() const { return measured_at_; }
  /// When the last probe of size get_limit() that arrived was sent.
  Time get_passed_at() const { return passed_at_; }
  /// When get_limit() last fell.
  Time get_lowered_at() const { return lowered_at_; }
  /// True if a probe of at most `size` was lost since `time`.
  bool has_rejected(uint16_t size, Time time) const {
    return size >= rejected_size_ && rejected_at_ >= time;
  }
  bool needs_round() const { return phase_ != Phase::kIdle; }
  bool is_searching() const { return phase_ >= Phase::kSearching; }

  /// Measures again, unless a measurement is running.
  void start_check();
  /// The same, because the path has dropped a frame over kMinPathMtu and carried a later marker.
  void on_frame_lost();
  /// The same, but it ends after one round if `size` does not pass.
  void start_scan(uint16_t size);
  /// Takes an earlier measurement, of unknown age.
  void restore(uint16_t mtu);

  /// Sizes for the current round. `link_mtu` is the largest size this host can send.
  std::vector<uint16_t> get_probe_sizes(uint16_t link_mtu) const;
  void on_round_start(const Hints& hints);
  void on_probe_acknowledged(uint16_t size, Time sent_at);
  /// `sent_at` is the time of the marker that was answered.
  void on_round_complete(uint16_t link_mtu, Time sent_at);

 private:
  enum class Phase : uint8_t {
    kIdle,
    /// Tests upper_bound_ and the link's MTU.
    kScanning,
    /// Tests the known MTU and one byte more.
    kChecking,
    /// Repeats the known MTU after its probe was lost. Frames of that size are still sent.
    kVerifying,
    /// Narrows (limit_, upper_bound_].
    kSearching,
    /// Alternates limit_ + 1 with limit_.
    kConfirming,
  };

  std::vector<uint16_t> get_phase_sizes(uint16_t link_mtu) const;
  std::vector<uint16_t> get_search_sizes() const;
  bool is_testing_sibling_mtu() const;
  /// Where a search begins if limit_ does not pass.
  uint16_t get_fallback_limit() const { return limit_ > kBasePathMtu ? kBasePathMtu : kMinPathMtu; }
  void record_rejection(uint16_t passed, uint16_t link_mtu, Time sent_at);
  void advance_search(uint16_t passed, uint16_t link_mtu, Time sent_at);
  void advance_confirmation(uint16_t passed, uint16_t link_mtu, Time sent_at);
  void start_search(uint16_t limit, uint16_t upper_bound, uint16_t link_mtu, Time sent_at);
  void set_limit(uint16_t limit, Time sent_at);
  void set_phase(Phase phase);
  void finish_measurement(Time sent_at);

  Time measured_at_ = kDistantPast;
  Time passed_at_ = kDistantPast;
  Time lowered_at_ = kDistantPast;
  Time rejected_at_ = kDistantPast;
  Time largest_sent_at_ = kDistantPast;
  Hints hints_;
  uint16_t limit_ = kBasePathMtu;
  uint16_t upper_bound_ = 0;
  uint16_t link_mtu_ = 0;
  uint16_t rejected_size_ = 0;
  uint16_t largest_acknowledged_ = 0;
  Phase phase_ = Phase::kIdle;
  /// In this phase: the rounds up to 2, the smaller probes that arrived, and the consecutive rounds
  /// in which none did.
  uint8_t round_count_ = 0;
  uint8_t reference_count_ = 0;
  uint8_t empty_round_count_ = 0;
  bool is_measured_ = false;
  bool is_estimate_ = false;
  bool is_in_doubt_ = false;
};

}  // namespace overlay::protocol

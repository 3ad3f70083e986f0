#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/time.h"

namespace overlay::daemon {

/// Shares a worker's time among its ports, and between them and the receiving side.
///
/// Each port is charged the time that its batches take (start-time fair queueing). A round ends
/// once they have taken kSliceDuration, and the next one begins with the ports that have used the
/// least. A quiet port or the uplink therefore waits for about one batch of a flooding port,
/// however many flood and whatever their frames cost. No frame is dropped: a guest that sends more
/// than its share finds its own ring full.
class PortScheduler {
 public:
  static constexpr protocol::Duration kSliceDuration = std::chrono::microseconds(100);
  static constexpr int kReadWeight = 4;

  /// What one poll of a port did.
  struct Turn {
    /// Zero if the port had no frame.
    protocol::Duration duration{};
    /// The port probably has further frames.
    bool is_backlogged = false;
    /// No further port can be served now.
    bool ends_round = false;
  };

  /// The scheduler's state of one port.
  struct Account {
    /// A port that keeps up with its guest goes first, until it is kLightLead over its share.
    protocol::Duration get_start_time() const {
      return is_backlogged ? virtual_time : virtual_time - kLightLead;
    }

    protocol::Duration virtual_time{};
    bool is_backlogged = false;
  };

  /// Gives `ports` at most one turn each. A `Port` has an Account `account`, and `poll_port` takes
  /// one and returns its Turn.
  template <typename Port, typename PollPort>
  void run_round(std::vector<Port*>& ports, PollPort poll_port) {
    if (std::exchange(is_contended_, false)) {
      std::ranges::sort(ports, {}, [](const Port* port) { return port->account.get_start_time(); });
    }
    bool must_wait = receive_credit_ > kSliceDuration;
    protocol::Duration round_duration{};
    protocol::Duration latest_time = virtual_time_;
    // A poll can append to `ports`.
    for (size_t index = 0; index < ports.size(); ++index) {
      Account& account = ports[index]->account;
      if (must_wait && account.get_start_time() > virtual_time_ + kSliceDuration) {
        is_contended_ = true;
        continue;
      }
      const Turn turn = poll_port(*ports[index]);
      if (turn.duration > protocol::Duration{}) {
        virtual_time_ = std::max(virtual_time_, account.get_start_time());
        // A long turn of a port that keeps up was preempted.
        account.virtual_time =
            std::max(account.virtual_time, virtual_time_) +
            std::min(turn.duration, turn.is_backlogged ? kMaxCharge : kSliceDuration);
        latest_time = std::max(latest_time, account.virtual_time);
        must_wait |= turn.is_backlogged;
        round_duration += turn.duration;
      }
      account.is_backlogged = turn.is_backlogged;
      if (turn.ends_round ||
          round_duration >= (turn.is_backlogged ? kSliceDuration : kMaxLightDuration)) {
        is_contended_ = true;
        break;
      }
    }
    if (!is_contended_) {
      virtual_time_ = latest_time;  // Time that nobody waited for is free.
    }
    port_duration_ = round_duration;
  }

  /// Call after each round and the receiving that went with it, which together took `duration`.
  /// The receiving side gets as much time as all ports while it has frames to deliver, and
  /// kReadWeight times as much while the uplink's queue, which all tenants share, is not empty.
  void finish_round(protocol::Duration duration, bool is_uplink_backlogged, bool has_deliveries) {
    const int weight = is_uplink_backlogged ? kReadWeight : int{has_deliveries};
    const protocol::Duration receive_duration = duration - port_duration_;
    receive_credit_ = std::clamp(receive_credit_ + weight * port_duration_ - receive_duration,
                                 protocol::Duration{}, weight * kMaxCharge);
  }

  /// The last round left a port without its turn, or used its whole slice.
  bool is_contended() const { return is_contended_; }

 private:
  /// Above one broadcast to 1,000 hosts. A longer turn was preempted.
  static constexpr protocol::Duration kMaxCharge = std::chrono::milliseconds(10);
  /// A round that ends early costs extra polls, so ports that keep up may make it longer.
  static constexpr protocol::Duration kMaxLightDuration = 3 * kSliceDuration;
  static constexpr protocol::Duration kLightLead = std::chrono::milliseconds(1);

  protocol::Duration virtual_time_{};
  protocol::Duration receive_credit_{};
  protocol::Duration port_duration_{};
  bool is_contended_ = false;
};

}  // namespace overlay::daemon

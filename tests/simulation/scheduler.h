// Virtual time, randomness and the result of one run. Nothing else in a run is nondeterministic.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "protocol/time.h"

namespace overlay::simulation {

using namespace std::chrono_literals;
using protocol::Duration;
/// True time since the start of the run. Hosts see it only through their drifting clocks.
using Instant = Duration;
inline constexpr Instant kLongAgo = -1h;
inline constexpr Instant kEndOfTime = 1h;

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

/// The standard distributions differ between libraries, so a seed would not replay everywhere.
class Random {
 public:
  explicit Random(uint64_t seed) : generator_(seed) {}

  uint64_t draw_bits() { return generator_(); }
  /// Both bounds are inclusive.
  int draw_integer(int minimum, int maximum) {
    return minimum + generator_() % (maximum - minimum + 1);
  }
  double draw_fraction() { return (generator_() >> 11) * 0x1p-53; }
  bool draw_chance(double probability) { return probability > 0 && draw_fraction() < probability; }
  /// Log-uniform, so that every order of magnitude is equally likely.
  Duration draw_duration(Duration minimum, Duration maximum) {
    const double ratio = static_cast<double>(maximum.count()) / minimum.count();
    return Duration(static_cast<int64_t>(minimum.count() * std::pow(ratio, draw_fraction())));
  }
  template <typename Range>
  auto& draw_element(Range& range) {
    return range[generator_() % std::size(range)];
  }
  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return values.begin()[generator_() % values.size()];
  }

 private:
  std::mt19937_64 generator_;
};

/// Ends a run at its first violation.
struct Violation {
  /// The promise and the way in which it was broken, such as "P3 reordered".
  std::string kind;
  std::string detail;
};

class Scheduler {
 public:
  Scheduler(uint64_t seed, bool is_tracing) : random(seed), is_tracing_(is_tracing) {}

  Instant now() const { return now_; }
  void run_after(Duration delay, std::function<void()> action) {
    run_at(now_ + delay, std::move(action));
  }
  /// Actions for the same instant run in the order of these calls.
  void run_at(Instant time, std::function<void()> action) {
    events_.push_back({std::max(time, now_), event_count_++, std::move(action)});
    std::ranges::push_heap(events_, is_later);
  }

  void advance(Duration duration) {
    const Instant end = now_ + duration;
    while (!events_.empty() && events_.front().time <= end) {
      std::ranges::pop_heap(events_, is_later);
      const Event event = std::move(events_.back());
      events_.pop_back();
      now_ = event.time;
      digest_ = (digest_ ^ now_.count()) * 0x100000001B3;
      event.action();
    }
    now_ = end;
  }

  /// Two runs with the same digest ran their events at the same times.
  uint64_t get_digest() const { return digest_; }
  uint64_t get_event_count() const { return event_count_; }

  bool is_tracing() const { return is_tracing_; }
  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) {
      fmt::print("{:.6f} {}\n", to_seconds(now_),
                 fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  template <typename... Arguments>
  [[noreturn]] void fail(std::string_view kind, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) const {
    throw Violation{std::string(kind),
                    fmt::format("at {:.6f}: {}", to_seconds(now_),
                                fmt::format(format, std::forward<Arguments>(arguments)...))};
  }

  Random random;
  /// Totals that show what the runs covered. The keys are string literals.
  std::map<std::string_view, uint64_t> statistics;

 private:
  struct Event {
    Instant time;
    uint64_t sequence;
    std::function<void()> action;
  };
  static constexpr auto is_later = [](const Event& left, const Event& right) {
    return std::tie(left.time, left.sequence) > std::tie(right.time, right.sequence);
  };

  Instant now_{};
  std::vector<Event> events_;
  uint64_t event_count_ = 0;
  uint64_t digest_ = 0;
  bool is_tracing_;
};

}  // namespace overlay::simulation

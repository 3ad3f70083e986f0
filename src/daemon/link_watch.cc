#include "daemon/link_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "bridge/steering.h"

namespace overlay::daemon {
namespace {

/// Continuous changes take at most a fifth of the control thread.
constexpr int kPauseFactor = 4;

}  // namespace

LinkWatch::LinkWatch(EventLoop& loop, io::tap::PersistentIsolation isolation, Task follow_devices,
                     Task on_rules_written)
    : follow_devices_(std::move(follow_devices)),
      on_rules_written_(std::move(on_rules_written)),
      isolation_(std::move(isolation)),
      timer_(loop, [this] { check_links(); }),
      watch_(loop.watch_descriptor(
          links_.get_descriptor(), [this] { schedule_check(); }, io::Poller::Trigger::kEdge)) {}

void LinkWatch::schedule_check() {
  if (!timer_.is_pending()) {
    const protocol::Time now = get_monotonic_time();
    timer_.start(std::max(next_check_time_, now) - now);
  }
}

void LinkWatch::check_links() {
  const protocol::Time start_time = get_monotonic_time();
  update_isolation();
  const protocol::Time end_time = get_monotonic_time();
  next_check_time_ = end_time + kPauseFactor * (end_time - start_time);
}

bool LinkWatch::is_host_adopted() const {
  return std::ranges::any_of(links_.get_links(), [](const auto& entry) {
    return entry.second.name == bridge::kSegmenterInputName;
  });
}

void LinkWatch::update_isolation() {
  try {
    if (links_.refresh_links()) {
      follow_devices_();
    }
    if (isolation_.update_tables(links_) || is_host_adopted()) {
      on_rules_written_();
    }
    error_.clear();
  } catch (const std::runtime_error& error) {
    if (std::exchange(error_, error.what()) != error.what()) {
      spdlog::error("cannot isolate the guests on bridges: {}", error_);
    }
  }
}

}  // namespace overlay::daemon

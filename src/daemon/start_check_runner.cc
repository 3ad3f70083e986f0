#include "daemon/start_check_runner.h"

namespace overlay::daemon {

StartCheckRunner::StartCheckRunner(const io::UplinkConfig& uplink_config,
                                   const datapath::EngineConfig& config,
                                   const schema::TableUpdate& snapshot,
                                   datapath::TableSource source, EventLoop& loop, Task on_polled)
    : on_polled_(std::move(on_polled)),
      uplinks_(io::create_uplinks(uplink_config)),
      poll_timer_(loop, [this] { poll_uplinks(); }) {
  std::vector<datapath::Uplink*> uplinks;
  for (const auto& uplink : uplinks_) {
    uplink->start(loop.get_poller(), {.on_readable = [this] { poll_timer_.start({}); }});
    uplinks.push_back(uplink.get());
  }
  datapath::Clock& clock = *this;
  check_.emplace(config, clock, uplinks, snapshot, source);
  poll_timer_.start({});
}

StartCheckRunner::~StartCheckRunner() { release_uplinks(); }

std::vector<std::unique_ptr<io::Uplink>> StartCheckRunner::release_uplinks() {
  check_.reset();
  for (const auto& uplink : uplinks_) {
    uplink->stop();
  }
  return std::exchange(uplinks_, {});
}

// Also after the check has ended: a packet left in a socket would outlive its lifetime.
void StartCheckRunner::poll_uplinks() {
  std::ranges::for_each(uplinks_, &io::Uplink::disable_notifications);
  check_->poll_uplinks();
  if (!std::ranges::all_of(uplinks_, &io::Uplink::enable_notifications)) {
    poll_timer_.start({});
  } else if (const protocol::Time deadline = check_->get_next_deadline();
             deadline != protocol::kNever && !poll_timer_.is_pending()) {
    poll_timer_.start(deadline - now());
  }
  on_polled_();
}

}  // namespace overlay::daemon

#include "daemon/membership/start_check_runner.h"

#include <spdlog/spdlog.h>

#include "daemon/format_names.h"

namespace overlay::daemon {
namespace {

io::UplinkConfig add_formats(io::UplinkConfig config, wire::FormatSet formats) {
  config.formats |= formats;
  return config;
}

}  // namespace

StartCheckRunner::StartCheckRunner(const io::UplinkConfig& uplink_config,
                                   const datapath::EngineConfig& config,
                                   const schema::TableUpdate& snapshot,
                                   const datapath::StartCheck::Options& options, EventLoop& loop,
                                   Task on_polled)
    : uplink_config_(uplink_config),
      leaving_formats_(options.leaving_formats),
      on_polled_(std::move(on_polled)),
      uplinks_(io::create_uplinks(add_formats(uplink_config, options.leaving_formats))),
      poll_timer_(loop, [this] { poll_uplinks(); }) {
  std::vector<datapath::Uplink*> uplinks;
  for (const auto& uplink : uplinks_) {
    uplink->start(loop.get_poller(), {.on_readable = [this] { poll_timer_.start({}); }});
    uplinks.push_back(uplink.get());
  }
  datapath::Clock& clock = *this;
  check_.emplace(config, clock, uplinks, snapshot, options);
  poll_timer_.start({});
}

StartCheckRunner::~StartCheckRunner() { stop_uplinks(); }

void StartCheckRunner::apply_tables(const schema::TableUpdate& snapshot) {
  check_.value().apply_tables(snapshot);
  poll_timer_.start({});
}

void StartCheckRunner::stop_uplinks() {
  check_.reset();
  for (const auto& uplink : uplinks_) {
    uplink->stop();
  }
}

std::vector<std::unique_ptr<io::Uplink>> StartCheckRunner::release_uplinks() {
  stop_uplinks();
  std::vector<std::unique_ptr<io::Uplink>> uplinks = std::exchange(uplinks_, {});
  if (leaving_formats_ == 0) {
    return uplinks;
  }
  // As in a handover, so that the links stay connected.
  std::vector<io::ExportedDevice> devices(uplinks.size());
  std::ranges::transform(uplinks, devices.begin(), &io::Uplink::export_device);
  std::vector<std::unique_ptr<io::Uplink>> imported =
      io::import_uplinks(uplink_config_, std::move(devices));
  for (size_t index = 0; index < uplinks.size(); ++index) {
    imported[index]->import_position(uplinks[index]->export_position());
  }
  return imported;
}

// Also after the check has ended: a packet left in a socket would outlive its lifetime.
void StartCheckRunner::poll_uplinks() {
  std::ranges::for_each(uplinks_, &io::Uplink::disable_notifications);
  datapath::StartCheck& check = check_.value();
  const bool had_left_formats = check.has_left_formats();
  check.poll_uplinks();
  if (!had_left_formats && check.has_left_formats()) {
    spdlog::info("no peer holds a lease for {} any more",
                 fmt::join(get_format_names(leaving_formats_), ", "));
  }
  if (!std::ranges::all_of(uplinks_, &io::Uplink::enable_notifications)) {
    poll_timer_.start({});
  } else if (const protocol::Time deadline = check.get_next_deadline();
             deadline != protocol::kNever && !poll_timer_.is_pending()) {
    poll_timer_.start(deadline - now());
  }
  on_polled_();
}

}  // namespace overlay::daemon

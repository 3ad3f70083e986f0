// Runs a datapath::StartCheck on the control thread, with the uplinks that the workers get later.
#pragma once

#include "daemon/data_plane.h"
#include "daemon/event_loop.h"
#include "daemon/membership/start_sequence.h"
#include "datapath/membership/start_check.h"

namespace overlay::daemon {

class StartCheckRunner final : private datapath::Clock {
 public:
  /// Opens the uplinks. `on_polled` follows every poll, and may destroy the runner only through a
  /// posted task.
  StartCheckRunner(const io::UplinkConfig& uplink_config, const datapath::EngineConfig& config,
                   const schema::TableUpdate& snapshot,
                   const datapath::StartCheck::Options& options, EventLoop& loop, Task on_polled);
  ~StartCheckRunner() override;

  const datapath::StartCheck& get_check() const { return check_.value(); }
  const io::Uplink& get_first_uplink() const { return *uplinks_.front(); }
  StartSequence::CheckResult get_result() const {
    return {.has_left_formats = leaving_formats_ != 0 && get_check().has_left_formats(),
            .are_tables_confirmed = get_check().are_tables_confirmed()};
  }
  void set_control_keys(const std::vector<wire::ControlKey>& keys) {
    check_.value().set_control_keys(keys);
  }
  void apply_tables(const schema::TableUpdate& snapshot);
  /// Returns the uplinks, stopped and with the build's formats. Destroy the runner afterwards.
  std::vector<std::unique_ptr<io::Uplink>> release_uplinks();

 private:
  protocol::Time now() override { return get_monotonic_time(); }
  void poll_uplinks();
  void stop_uplinks();

  const io::UplinkConfig& uplink_config_;
  const wire::FormatSet leaving_formats_;
  const Task on_polled_;
  std::vector<std::unique_ptr<io::Uplink>> uplinks_;
  std::optional<datapath::StartCheck> check_;
  EventLoop::Timer poll_timer_;
};

}  // namespace overlay::daemon

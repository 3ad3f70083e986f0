#include "adopt/agent.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <random>

#include "adopt/adoption.h"
#include "adopt/boot_gate.h"
#include "adopt/refusal_error.h"
#include "bridge/adoption_record.h"
#include "bridge/port_vlans.h"
#include "common/system_error.h"
#include "wire/format.h"

namespace overlay::adopt {
namespace {

/// Creating a guest's devices is a burst of changes, and each check lists all devices.
constexpr auto kDeviceChangeDelay = std::chrono::milliseconds(100);

/// A wave changes the records of hundreds of hosts, one at a time. No move waits for those, so
/// their passes over the entries begin this many times the last pass's duration after it, or with
/// the next check.
constexpr int kHostPassPauseFactor = 50;

bool has_only_other_hosts(const schema::ControllerMessage& message, const std::string& host_name) {
  const schema::TableUpdate& update = message.tables();
  return !message.has_resumption() && !update.is_snapshot() && update.networks().empty() &&
         update.removed_networks().empty() && update.vms().empty() &&
         update.removed_vms().empty() &&
         std::ranges::count(update.hosts(), host_name, &schema::Host::name) == 0;
}

void set_revisions(schema::HostStatus& status, uint64_t revision) {
  status.set_applied_revision(revision);
  status.set_saved_revision(revision);
  status.set_settled_revision(revision);
}

/// Includes the loopback address, because an empty list is that of release 0.5.0, and is accepted.
std::vector<uint32_t> list_machine_addresses() {
  std::vector<uint32_t> addresses = {INADDR_LOOPBACK};
  for (const Link& link : Netlink().list_links()) {
    std::ranges::copy(link.addresses, std::back_inserter(addresses));
  }
  return addresses;
}

/// Returns if another attempt or replica may succeed.
void check_close_status(const grpc::Status& status) {
  switch (status.error_code()) {
    case grpc::NOT_FOUND:
      throw common::InputError(status.error_message());
    case grpc::PERMISSION_DENIED:
    case grpc::FAILED_PRECONDITION:
    case grpc::DATA_LOSS:
      throw RefusalError(status.error_message());
    case grpc::INVALID_ARGUMENT:
    case grpc::UNIMPLEMENTED:
      throw std::runtime_error(fmt::format("{}; a controller must run release " OVERLAY_VERSION
                                           " or later",
                                           status.error_message()));
    default:
      return;
  }
}

}  // namespace

std::set<uint32_t> list_device_vnis() {
  std::set<uint32_t> vnis;
  for (const Link& link : Netlink().list_links()) {
    std::ranges::copy(bridge::list_tunnel_vnis(link), std::inserter(vnis, vnis.end()));
  }
  return vnis;
}

Agent::Agent(std::string host_name, daemon::ControllerConfig controller, SyncOptions options,
             schema::AgentMode mode, const std::optional<PortWatchOptions>& port_options)
    : host_name_(std::move(host_name)),
      controller_(std::move(controller)),
      options_(options),
      mode_(mode),
      incarnation_(std::random_device()()),
      announced_vnis_(list_device_vnis()),
      machine_addresses_(list_machine_addresses()),
      event_descriptor_(
          common::check_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")),
      client_(controller_, make_hello(),
              {.on_joined = [](const std::string&) {},
               .on_message =
                   [this](schema::ControllerMessage message) { push_event(std::move(message)); },
               .on_closed =
                   [this](const std::string& endpoint, const grpc::Status& status) {
                     push_event(grpc::Status(status.error_code(),
                                             endpoint + ": " + status.error_message()));
                   }}) {
  if (port_options) {
    port_watch_.emplace(host_name_, *port_options);
    runtime_directory_ = port_options->runtime_directory;
  }
}

schema::Hello Agent::make_hello() {
  schema::Hello hello;
  hello.set_api_version(1);
  hello.set_agent_mode(mode_);
  hello.set_host_name(host_name_);
  hello.set_incarnation(incarnation_);
  hello.set_software_version(OVERLAY_VERSION);
  hello.set_generation(wire::kGeneration);
  hello.set_table_revision(tables_.get_revision());
  hello.mutable_saved_assignment()->set_generation(wire::kGeneration);
  hello.mutable_saved_assignment()->set_revision_history_id(history_id_);
  for (const uint32_t vni : announced_vnis_) {
    hello.add_networks()->set_vni(vni);
  }
  hello.mutable_machine_addresses()->Assign(machine_addresses_.begin(), machine_addresses_.end());
  hello.set_can_resume(true);
  tables_.add_held_ports(hello);
  for (const auto& [vni, network] : tables_.get_networks()) {
    if (!network.name().empty()) {
      schema::Network& entry = *hello.add_networks();
      entry.set_vni(vni);
      entry.set_name(network.name());
    }
  }
  return hello;
}

void Agent::push_event(Event event) {
  const std::scoped_lock lock(mutex_);
  events_.push_back(std::move(event));
  eventfd_write(event_descriptor_.get(), 1);
}

void Agent::wait_for_events(Clock::time_point deadline, bool follows_devices) {
  const std::array<int, 2> hypervisors =
      port_watch_ ? port_watch_->get_descriptors() : std::array{-1, -1};
  std::array<pollfd, 5> descriptors = {{{event_descriptor_.get(), POLLIN, 0},
                                        {link_monitor_.get_descriptor(), POLLIN, 0},
                                        {fdb_monitor_.get_descriptor(), POLLIN, 0},
                                        {hypervisors[0], POLLIN, 0},
                                        {hypervisors[1], POLLIN, 0}}};
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  poll(descriptors.data(), follows_devices ? descriptors.size() : 1,
       static_cast<int>(std::clamp<int64_t>(timeout.count(), 0, INT_MAX)));
}

bool Agent::apply_events() {
  std::unique_lock lock(mutex_);
  eventfd_t count = 0;
  eventfd_read(event_descriptor_.get(), &count);
  const std::vector<Event> events = std::exchange(events_, {});
  lock.unlock();

  bool has_changed = false;
  for (const Event& event : events) {
    if (const auto* status = std::get_if<grpc::Status>(&event)) {
      are_tables_current_ = is_stream_stale_ = false;
      close_status_ = *status;
      // After a boot, the host's address can appear later than the agent.
      if (status->error_code() == grpc::FAILED_PRECONDITION) {
        machine_addresses_ = list_machine_addresses();
        client_.set_hello(make_hello());
      }
      if (port_watch_) {
        port_watch_->on_stream_closed();
      }
      if (status->ok()) {
        break;
      }
      continue;
    }
    const auto& message = std::get<schema::ControllerMessage>(event);
    if (message.has_resumption() && (message.resumption().revision() != tables_.get_revision() ||
                                     message.resumption().history_id() != history_id_)) {
      is_stream_stale_ = true;
      client_.close_stream();
    }
    if (is_stream_stale_) {
      continue;
    }
    if (message.has_assignment()) {
      history_id_ = message.assignment().revision_history_id();
    }
    if (message.command().has_adoption()) {
      start_command(message.command());
    }
    if (port_watch_ && message.has_port_answer()) {
      port_watch_->on_answer(message.port_answer());
    }
    if (!message.has_tables()) {
      continue;
    }
    if (port_watch_) {
      port_watch_->on_tables(message.tables());
    }
    update_tables(message);
    pass_time_ =
        std::min(pass_time_, are_tables_current_ && has_only_other_hosts(message, host_name_)
                                 ? next_host_pass_time_
                                 : Clock::now());
    has_changed = are_tables_current_ = true;
    close_status_.reset();
  }
  if (has_changed) {
    client_.set_hello(make_hello());
  }
  return has_changed && are_tables_current_;
}

void Agent::update_tables(const schema::ControllerMessage& message) {
  schema::TableUpdate update = message.tables();
  if (message.has_resumption()) {
    // The stream's first tables list again those that still exist.
    for (const auto& [vni, network] : tables_.get_networks()) {
      if (network.name().empty()) {
        update.add_removed_networks(vni);
      }
    }
    tables_.apply_resumption(std::move(update));
  } else {
    tables_.apply_update(update);
  }
  if (message.has_resumption() || message.tables().is_snapshot()) {
    known_vnis_.clear();
  }
  for (const auto& [vni, network] : tables_.get_networks()) {
    known_vnis_.insert(vni);
  }
}

std::optional<SyncResult> Agent::apply_tables() {
  schema::TableUpdate tables = tables_.make_snapshot();
  for (const uint32_t vni : known_vnis_) {
    if (!tables_.get_networks().contains(vni)) {
      tables.add_networks()->set_vni(vni);
    }
  }
  HostView view = build_host_view(tables, host_name_);
  removed_addresses_.update_view(view);
  watched_macs_.clear();
  for (const auto& [vni, network] : view.networks_by_vni) {
    watched_macs_.insert(network.arriving_macs.begin(), network.arriving_macs.end());
    for (const auto& [mac, address] : network.next_address_by_mac) {
      watched_macs_.insert(mac);
    }
    watched_macs_.insert(network.awaiting_macs.begin(), network.awaiting_macs.end());
  }
  // After a reboot, the guests would send past overlayd until it has adopted the host again.
  const bool awaits_daemon =
      view.is_managed && mode_ == schema::AGENT_MODE_CONTINUOUS && !is_daemon_owner();
  std::optional<SyncResult> result =
      awaits_daemon ? SyncResult{.acknowledges_moves = false} : sync_.apply_view(view);
  if (!result || result->is_postponed) {
    return result;
  }
  set_revisions(status_, tables.revision());
  status_.set_acknowledged_revision(result->acknowledges_moves ? tables.revision() : 0);
  status_.set_error(result->error);
  status_.clear_moves();
  for (const auto& [vni, mac] : result->arrived_vms) {
    schema::MoveReport& report = *status_.add_moves();
    report.mutable_vm()->set_vni(vni);
    report.mutable_vm()->set_mac(mac);
    report.set_progress(schema::MOVE_PROGRESS_ARRIVED);
  }
  return result;
}

bool Agent::has_new_vni() const {
  return std::ranges::any_of(list_device_vnis(), [&](uint32_t vni) {
    return !known_vnis_.contains(vni) && !announced_vnis_.contains(vni);
  });
}

void Agent::run_once(Clock::duration timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  while (true) {
    wait_for_events(deadline, /*follows_devices=*/false);
    if (apply_events()) {
      if (!apply_tables() || options_.is_dry_run) {
        break;
      }
      send_status(/*is_forced=*/true);
    } else if (close_status_ && close_status_->ok() && status_.applied_revision() != 0) {
      break;
    } else if (close_status_) {
      check_close_status(*close_status_);
    }
    if (Clock::now() >= deadline) {
      throw std::runtime_error(fmt::format(
          "no controller {} within the timeout{}",
          status_.applied_revision() != 0 ? "stored the acknowledgement" : "sent the tables",
          close_status_ ? ": " + close_status_->error_message() : ""));
    }
  }
  if (!status_.error().empty()) {
    throw std::runtime_error(status_.error());
  }
}

void Agent::send_status(bool is_forced) {
  schema::HostMessage message;
  schema::HostStatus& status = *message.mutable_status() = status_;
  if (runner_) {
    status.set_is_adopted(runner_->is_adopted());
  }
  if (const std::string error = runner_ ? runner_->get_error() : ""; !error.empty()) {
    status.set_error(error);
  } else if (status.error().empty() && !port_error_.empty()) {
    // A device's name can have any bytes, and protobuf takes only UTF-8.
    status.set_error(absl::StrReplaceAll(absl::CHexEscape(port_error_), {{"\\'", "'"}}));
    status.set_is_error_nonblocking(true);
  }
  if (is_forced || status.SerializeAsString() != sent_status_.SerializeAsString()) {
    sent_status_ = status;
    client_.send_message(std::move(message));
  }
}

void Agent::follow_owner(bool is_adopted) {
  // A host that was added as managed adopts itself, without the take-over that enables the gate.
  is_adopted = is_adopted && port_watch_ && bridge::find_linked_state_directory(runtime_directory_);
  if (!std::exchange(was_adopted_, is_adopted) && is_adopted) {
    set_boot_gate_enabled(runtime_directory_, true);
  }
}

bool Agent::update_entries() {
  if (runner_) {
    runner_->refresh_owner();
  }
  try {
    // This check spares an adopted host the view of its tables.
    const std::optional<SyncResult> result = is_daemon_owner() ? std::nullopt : apply_tables();
    follow_owner(/*is_adopted=*/!result);
    if (!result) {
      status_.Clear();
      set_revisions(status_, tables_.get_revision());
      watched_macs_.clear();
      return false;
    }
    if (result->is_postponed) {
      check_time_ = std::min(check_time_, Clock::now() + kDeviceChangeDelay);
    }
  } catch (const std::runtime_error& error) {
    status_.set_error(error.what());
  }
  return true;
}

void Agent::accept_commands(std::vector<std::string> arguments) {
  runner_.emplace(std::move(arguments), [this](schema::CommandResult result) {
    schema::HostMessage message;
    *message.mutable_result() = std::move(result);
    client_.send_message(std::move(message));
    // The status has the runner's error.
    push_event(schema::ControllerMessage());
  });
}

void Agent::start_command(const schema::Command& command) {
  if (runner_) {
    return runner_->add_command(command);
  }
  schema::HostMessage message;
  message.mutable_result()->set_id(command.id());
  message.mutable_result()->set_error("it runs `overlay-adopt sync`; run `overlay-adopt agent`");
  client_.send_message(std::move(message));
}

void Agent::update_ports() {
  try {
    if (std::optional<schema::PortReport> report = port_watch_->update_report(tables_)) {
      schema::HostMessage message;
      *message.mutable_port_report() = *std::move(report);
      client_.send_message(std::move(message));
    }
    port_error_ = port_watch_->describe_problems();
  } catch (const std::runtime_error& error) {
    port_error_ = fmt::format("cannot report the ports: {}", error.what());
    check_time_ = std::min(check_time_, Clock::now() + kDeviceChangeDelay);
  }
}

void Agent::run_continuously(Clock::duration check_interval,
                             std::function<void()> on_first_tables) {
  check_time_ = Clock::now() + check_interval;
  std::string logged_error;
  while (true) {
    constexpr Clock::time_point kNever = Clock::time_point::max();
    wait_for_events(std::min({check_time_, are_tables_current_ ? pass_time_ : kNever,
                              port_watch_ ? port_watch_->get_deadline() : kNever}),
                    /*follows_devices=*/true);
    apply_events();
    const bool is_pass_due = are_tables_current_ && Clock::now() >= pass_time_;
    const bool have_links_changed = link_monitor_.consume_changes();
    const FdbChanges fdb_changes = fdb_monitor_.consume_changes();
    if (have_links_changed) {
      check_time_ = std::min(check_time_, Clock::now() + kDeviceChangeDelay);
    }
    const bool is_check_due = Clock::now() >= check_time_;
    if (is_check_due) {
      check_time_ = Clock::now() + check_interval;
    }
    if (port_watch_) {
      if (is_check_due) {
        port_watch_->on_periodic_check();
      }
      if (have_links_changed ||
          fdb_changes.includes_any_port(port_watch_->get_silent_ifindexes())) {
        port_watch_->on_ports_changed();
      }
      update_ports();
    }
    if (are_tables_current_ &&
        (is_pass_due || is_check_due || fdb_changes.includes_any_mac(watched_macs_))) {
      const Clock::time_point start_time = Clock::now();
      if (!update_entries() && !port_watch_) {
        return;
      }
      pass_time_ = kNever;
      next_host_pass_time_ = Clock::now() + kHostPassPauseFactor * (Clock::now() - start_time);
      if (on_first_tables) {
        std::exchange(on_first_tables, nullptr)();
      }
      // A port brings its network into the tables, and a new stream would delay its report.
      if (is_check_due && !(port_watch_ && port_watch_->is_enabled()) && has_new_vni()) {
        announced_vnis_ = list_device_vnis();
        client_.set_hello(make_hello());
        client_.close_stream();
      }
    } else if (is_check_due && !port_watch_ && is_daemon_owner()) {
      return;
    }
    if (are_tables_current_) {
      send_status(/*is_forced=*/is_pass_due);
    }
    const bool has_failed = close_status_ && close_status_->error_code() != grpc::CANCELLED;
    const std::string& error = has_failed ? close_status_->error_message() : sent_status_.error();
    if (std::exchange(logged_error, error) != error && !error.empty()) {
      spdlog::error("{}", error);
    }
  }
}

}  // namespace overlay::adopt

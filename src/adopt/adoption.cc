#include "adopt/adoption.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_bridge.h>
#include <linux/if_link.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "adopt/daemon_client.h"
#include "adopt/fdb_sync.h"
#include "adopt/preconditions.h"
#include "adopt/previous_classifier.h"
#include "bridge/port_binder.h"
#include "common/system_error.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;
using bridge::AdoptionRecord;

constexpr auto kDeviceTimeout = 10s;
constexpr auto kDevicePollInterval = 10ms;

template <typename Predicate, typename Describe>
void wait_until(Predicate predicate, Describe describe) {
  for (const auto deadline = std::chrono::steady_clock::now() + kDeviceTimeout; !predicate();) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("timeout after {} s waiting until {}", kDeviceTimeout.count(), describe()));
    }
    std::this_thread::sleep_for(kDevicePollInterval);
  }
}

/// The child process of an owner change inherits the lock, so a second command also waits for it.
common::FileDescriptor acquire_lock(const std::filesystem::path& runtime_directory) {
  std::filesystem::create_directories(runtime_directory);
  const auto path = runtime_directory / "adopt.lock";
  auto lock = common::check_descriptor(open(path.c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600),
                                       "open " + path.string());
  common::check_system_call(flock(lock.get(), LOCK_EX), "lock " + path.string());
  return lock;
}

class Adoption {
 public:
  Adoption(const HostView& view, const AdoptionOptions& options)
      : view_(view),
        options_(options),
        lock_(acquire_lock(options.runtime_directory)),
        links_(netlink_.list_links()),
        networks_(read_vxlan_networks(netlink_, links_)),
        steering_(Steering::find_classifier()),
        previous_(PreviousClassifier::find_attached(links_)) {
    get_address_holder(links_, view.address);
  }

  std::optional<OwnerChangeResult> take_over_host() {
    const bool is_adopted = steering_ && steering_->get_owner() == bridge::kOwnerDaemon;
    AdoptionRecord record = select_record();
    const std::vector<int> uplinks = find_uplinks(record);
    LiveDaemon daemon = connect_to_live_daemon(options_.runtime_directory, view_.address);
    if (!is_adopted) {
      check_problems(list_take_over_problems({.netlink = netlink_,
                                              .view = view_,
                                              .links = links_,
                                              .underlay_mtu = daemon.underlay_mtu,
                                              .has_dscp_classes = daemon.has_dscp_classes,
                                              .ignored_macs = options_.ignored_macs},
                                             networks_));
    }
    Steering& steering = steering_ ? *steering_
                                   : steering_.emplace(Steering::install_classifier(
                                         netlink_, {record.hook_type, view_.address,
                                                    daemon.receive_port, bridge::kOwnerKernel}));
    record.hook_type = static_cast<bridge::HookType>(steering.get_state().hook_type);
    steering.get_state().is_being_removed = false;
    steering.get_state().receive_port = daemon.receive_port;
    if (!is_adopted && previous_ && previous_->is_active()) {
      steering.set_owner(bridge::kOwnerPreviousClassifier);
    }
    for (const int ifindex : uplinks) {
      steering.attach_uplink(ifindex);
    }

    std::optional<OwnerChangeResult> result;
    if (!is_adopted) {
      wait_for_ports(daemon);
      result = give_traffic_to_daemon(steering, daemon);
    }
    if (previous_) {
      previous_->deactivate();
      PreviousClassifier::detach_from_devices(links_);
    }
    bridge::save_adoption_record(options_.runtime_directory, record);
    for (const std::string& problem : daemon.bind_ports()) {
      spdlog::warn("{}", problem);
    }
    options_.set_managed(true);
    return result;
  }

  std::optional<OwnerChangeResult> hand_back_host() {
    if (previous_) {
      throw RefusalError("release 0.2.0 adopted this host; run take-over first");
    }
    check_problems(list_hand_back_problems(view_, networks_));
    options_.set_managed(false);
    std::optional<OwnerChangeResult> result;
    if (steering_ && steering_->get_owner() == bridge::kOwnerDaemon) {
      // The kernel's entries have not followed the VMs since the take-over.
      apply_fdb_changes(netlink_, plan_fdb_changes(view_, networks_).changes);
      result = run_owner_change(
          *steering_, {.new_owner = bridge::kOwnerKernel,
                       .flush_old_owner = std::bind_front(&Adoption::flush_old_owner, this)});
    }
    bridge::remove_adoption_record(options_.runtime_directory);
    if (steering_) {
      steering_->get_state().is_being_removed = true;
      wait_for_port_update();
      remove_further_entries(netlink_, *steering_);
      restore_tunnel_mtus(netlink_, *steering_);
    }
    Steering::remove_classifier(netlink_);
    return result;
  }

 private:
  void check_problems(const std::vector<std::string>& problems) const {
    if (!problems.empty() && !options_.is_forced) {
      throw RefusalError(fmt::format("the host would behave differently (--force proceeds):\n  {}",
                                     fmt::join(problems, "\n  ")));
    }
    for (const std::string& problem : problems) {
      spdlog::warn("{}", problem);
    }
  }

  /// A repeated command keeps the uplinks of the first.
  AdoptionRecord select_record() const {
    AdoptionRecord record = options_.record;
    if (const auto saved = bridge::load_adoption_record(options_.runtime_directory);
        saved && record.uplink_names.empty()) {
      record.uplink_names = saved->uplink_names;
    }
    if (previous_) {
      record.hook_type = previous_->get_hook_type();
    }
    return record;
  }

  std::vector<int> find_uplinks(const AdoptionRecord& record) const {
    std::vector<std::string> problems;
    std::vector<int> uplinks = record.find_uplinks(links_, view_.address, problems);
    if (!problems.empty()) {
      throw RefusalError(problems.front());
    }
    return uplinks;
  }

  /// overlayd's tables can be behind the inventory that the checks have read.
  void wait_for_ports(LiveDaemon& daemon) const {
    std::vector<std::string> problems;
    wait_until([&] { return (problems = daemon.bind_ports()).empty() || options_.is_forced; },
               [&] { return fmt::format("the ports are ready: {}", fmt::join(problems, "; ")); });
  }

  /// An update that overlayd began before `is_being_removed` was set can still attach devices.
  /// Updates and requests run on one thread, so any reply means that the update has ended.
  void wait_for_port_update() const {
    try {
      if (is_daemon_running(options_.runtime_directory)) {
        read_daemon_status(options_.runtime_directory);
      }
    } catch (const std::runtime_error& error) {
      const std::string message = fmt::format(
          "the kernel has the traffic, but overlayd may attach the classifier again: {}",
          error.what());
      if (!options_.is_forced) {
        throw std::runtime_error(message + "; retry (--force proceeds)");
      }
      spdlog::warn("{}", message);
    }
  }

  bool flush_old_owner(std::chrono::milliseconds timeout) const {
    return flush_daemon(options_.runtime_directory, timeout) || options_.is_forced;
  }

  OwnerChangeResult give_traffic_to_daemon(Steering& steering, const LiveDaemon& daemon) {
    OwnerChange change{.new_owner = bridge::kOwnerDaemon,
                       .flush_old_owner = [](auto) { return true; },
                       .is_new_owner_running = [&] { return daemon.is_running(); }};
    if (previous_ && steering.get_owner() == bridge::kOwnerPreviousClassifier) {
      // That release sets the VXLAN devices down, and sends local frames through overlayd.
      set_vxlan_devices_up();
      change.flush_old_owner = std::bind_front(&Adoption::flush_old_owner, this);
      change.on_owner_changed = [&previous = *previous_] { previous.deactivate(); };
    }
    return run_owner_change(steering, change);
  }

  void set_vxlan_devices_up() {
    for (const VxlanNetwork& network : networks_) {
      netlink_.set_link_up(network.vxlan_device.ifindex, true);
    }
    wait_until(
        [&] {
          return std::ranges::all_of(
              bridge::find_vxlan_networks(netlink_.list_links(), {}), [](const auto& network) {
                return !network.bridge.is_up || network.vxlan_device.port_settings.get_integer(
                                                    IFLA_BRPORT_STATE) == BR_STATE_FORWARDING;
              });
        },
        [] { return "the bridges forward to their VXLAN devices"; });
  }

  OwnerChangeResult run_owner_change(Steering& steering, OwnerChange change) {
    change.host_address = view_.address;
    change.peers = view_.list_peers();
    change.is_forced = options_.is_forced;
    change.path_delay_spread = std::chrono::microseconds(options_.path_delay_spread_us);
    steering.get_state().holds_at_guest_ports =
        steering.get_owner() == bridge::kOwnerPreviousClassifier;
    return change_owner(netlink_, steering, change);
  }

  const HostView& view_;
  const AdoptionOptions& options_;
  common::FileDescriptor lock_;
  Netlink netlink_;
  std::vector<Link> links_;
  std::vector<VxlanNetwork> networks_;
  std::optional<Steering> steering_;
  std::optional<PreviousClassifier> previous_;
};

}  // namespace

std::optional<OwnerChangeResult> take_over_host(const HostView& view,
                                                const AdoptionOptions& options) {
  return Adoption(view, options).take_over_host();
}

std::optional<OwnerChangeResult> hand_back_host(const HostView& view,
                                                const AdoptionOptions& options) {
  return Adoption(view, options).hand_back_host();
}

}  // namespace overlay::adopt

#include "adopt/adoption.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <thread>

#include "adopt/daemon_client.h"
#include "adopt/fdb_sync.h"
#include "adopt/gro.h"
#include "adopt/preconditions.h"
#include "common/address.h"
#include "common/relay_name.h"
#include "common/system_error.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;

constexpr auto kDeviceTimeout = 10s;
constexpr auto kDevicePollInterval = 10ms;
/// Takes the burst that the gate releases while overlayd waits for a lease or for the CPU.
constexpr uint32_t kRelayQueuePackets = 16384;

template <typename Predicate>
void wait_until(Predicate predicate, std::string_view description) {
  for (const auto deadline = std::chrono::steady_clock::now() + kDeviceTimeout; !predicate();) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("timeout after {} s waiting until {}", kDeviceTimeout.count(), description));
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
        networks_(find_stock_networks(links_, netlink_.list_fdb_entries())),
        uplinks_(select_uplinks()),
        steering_(Steering::find_attached(links_)) {}

  std::optional<OwnerChangeResult> take_over_host() {
    const bool is_adopted = steering_ && steering_->get_owner() == kOwnerDaemon;
    if (!is_adopted) {
      check_problems(list_take_over_problems(view_, networks_));
    }
    const LiveDaemon daemon = connect_to_live_daemon(options_.runtime_directory, view_.address);
    Steering& steering =
        steering_ ? *steering_ : steering_.emplace(Steering::load_program(options_.ingress_hook));
    steering.get_state().host_address = htonl(view_.address);
    steering.get_state().receive_port = htons(daemon.receive_port);
    attach_devices(steering);

    std::optional<OwnerChangeResult> result;
    if (!is_adopted) {
      suspend_gro(uplinks_, steering.get_state());
      result =
          run_owner_change(steering, {.new_owner = kOwnerDaemon,
                                      .flush_old_owner = [](auto) { return true; },
                                      .is_new_owner_running = [&] { return daemon.is_running(); }});
    }
    set_vxlan_devices_up(false);
    restore_gro(steering.get_state());
    options_.set_managed(true);
    return result;
  }

  std::optional<OwnerChangeResult> hand_back_host() {
    check_problems(list_hand_back_problems(view_, networks_));
    options_.set_managed(false);
    if (!steering_) {
      return std::nullopt;
    }
    Steering& steering = *steering_;
    std::optional<OwnerChangeResult> result;
    if (steering.get_owner() == kOwnerDaemon) {
      suspend_gro(uplinks_, steering.get_state());
      prepare_kernel_path();
      result = run_owner_change(
          steering, {.new_owner = kOwnerKernel, .flush_old_owner = [this](auto timeout) {
                       return flush_daemon(options_.runtime_directory, timeout) ||
                              options_.is_forced;
                     }});
    }
    restore_gro(steering.get_state());
    for (const Link& link : links_) {
      detach_classifier(link.ifindex);
    }
    return result;
  }

 private:
  void check_problems(const std::vector<std::string>& problems) const {
    if (!problems.empty() && !options_.is_forced) {
      throw RefusalError(fmt::format("traffic would be cut off (--force proceeds):\n  {}",
                                     fmt::join(problems, "\n  ")));
    }
    for (const std::string& problem : problems) {
      spdlog::warn("{}", problem);
    }
  }

  std::vector<Link> select_uplinks() const {
    const Link& holder = get_address_holder(links_, view_.address);
    if (options_.uplink_names.empty()) {
      if (holder.name == "lo") {
        throw RefusalError(common::format_ipv4(view_.address) +
                           " is on lo; name each device that receives VXLAN with --uplink");
      }
      return {holder};
    }
    std::vector<Link> uplinks;
    for (const std::string& name : options_.uplink_names) {
      const auto link = std::ranges::find(links_, name, &Link::name);
      if (link == links_.end()) {
        throw RefusalError(fmt::format("--uplink {}: no such device", name));
      }
      uplinks.push_back(*link);
    }
    return uplinks;
  }

  /// A relay has a carrier while overlayd holds its descriptor.
  Link wait_for_relay(const std::string& interface) {
    const std::string name = common::get_relay_name(interface);
    const auto is_open_relay = [&](const Link& link) {
      return link.name == name && link.has_carrier;
    };
    wait_until(
        [&] {
          if (std::ranges::none_of(links_, is_open_relay)) {
            links_ = netlink_.list_links();
          }
          return std::ranges::any_of(links_, is_open_relay);
        },
        fmt::format("overlayd opens {}, the relay of {}", name, interface));
    return *std::ranges::find_if(links_, is_open_relay);
  }

  void attach_devices(Steering& steering) {
    steering.remove_stale_devices(links_);
    for (const Link& uplink : uplinks_) {
      steering.attach_uplink(uplink.ifindex);
    }
    for (const auto& [vni, network] : view_.networks_by_vni) {
      for (const LocalVm& vm : network.local_vms) {
        const auto port = std::ranges::find(links_, vm.interface, &Link::name);
        if (port == links_.end()) {
          continue;
        }
        const int guest_ifindex = port->ifindex;
        const Link relay = wait_for_relay(vm.interface);
        if (relay.queue_length < kRelayQueuePackets) {
          netlink_.set_queue_length(relay.ifindex, kRelayQueuePackets);
        }
        steering.attach_guest(guest_ifindex, relay.ifindex);
      }
    }
  }

  void set_vxlan_devices_up(bool is_up) {
    for (const StockNetwork& network : networks_) {
      netlink_.set_link_up(network.vxlan_device.ifindex, is_up);
    }
  }

  /// The kernel's entries have not followed the VMs since the take-over.
  void prepare_kernel_path() {
    set_vxlan_devices_up(true);
    apply_fdb_changes(netlink_, plan_fdb_changes(view_, networks_).changes);
    for (const StockNetwork& network : networks_) {
      if (network.bridge.is_up) {
        wait_until([&] { return netlink_.is_port_forwarding(network.vxlan_device.ifindex); },
                   fmt::format("bridge {} forwards to {}", network.bridge.name,
                               network.vxlan_device.name));
      }
    }
  }

  OwnerChangeResult run_owner_change(Steering& steering, OwnerChange change) {
    change.host_address = view_.address;
    change.peers = view_.list_peers();
    change.path_delay_spread = std::chrono::microseconds(options_.path_delay_spread_us);
    return change_owner(netlink_, steering, change);
  }

  const HostView& view_;
  const AdoptionOptions& options_;
  common::FileDescriptor lock_;
  Netlink netlink_;
  std::vector<Link> links_;
  std::vector<StockNetwork> networks_;
  std::vector<Link> uplinks_;
  std::optional<Steering> steering_;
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

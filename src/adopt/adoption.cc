#include "adopt/adoption.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_link.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/un.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "adopt/boot_gate.h"
#include "adopt/daemon_client.h"
#include "adopt/fdb_sync.h"
#include "adopt/preconditions.h"
#include "adopt/uplink_check.h"
#include "adopt/vxlan_port.h"
#include "bridge/packet_hold.h"
#include "bridge/port_binder.h"
#include "common/file.h"
#include "common/system_error.h"
#include "common/unix_socket.h"
#include "daemon/handover/keeper_protocol.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

namespace fs = std::filesystem;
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

/// The adoption record is written after the owner has changed, which is too late to refuse.
void check_writable(const fs::path& state_directory) {
  const fs::path path = state_directory / "adoption.probe";
  try {
    common::write_file_atomically(path, "\n");
    fs::remove(path);
  } catch (const std::system_error& error) {
    throw RefusalError(fmt::format("cannot save the adoption record: {}", error.what()));
  }
}

void refuse_obsolete_classifier() {
  if (const std::optional<std::string> problem = bridge::find_obsolete_classifier()) {
    throw RefusalError(*problem);
  }
}

/// Excludes the other take-overs and hand-backs of this network namespace, to which the name of an
/// abstract socket belongs.
common::FileDescriptor acquire_command_lock() {
  auto lock =
      common::check_descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket");
  const sockaddr_un address = {.sun_family = AF_UNIX, .sun_path = "\0overlay-adopt"};
  int result = 0;
  while ((result = bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address)) <
             0 &&
         errno == EADDRINUSE) {
    std::this_thread::sleep_for(kDevicePollInterval);
  }
  common::check_system_call(result, "exclude the other commands of the network namespace");
  return lock;
}

class Adoption {
 public:
  Adoption(const HostView& view, const AdoptionOptions& options)
      : view_(view),
        options_(options),
        command_lock_(acquire_command_lock()),
        links_(netlink_.list_links()),
        steering_(Steering::find_classifier()) {
    refuse_obsolete_classifier();
    get_address_holder(links_, view.address);
    // A managed host already forwards on the fleet's port.
    wire::set_vxlan_port(view.is_managed ? wire::resolve_vxlan_port(view.vxlan_port)
                                         : select_vxlan_port(view, links_));
    // overlayd finishes the change of a command that was killed.
    if (steering_ && has_packet_hold(*steering_)) {
      wait_for_owner_change(make_change_options());
    }
  }

  std::optional<OwnerChangeResult> take_over_host() {
    const bool is_adopted = steering_ && steering_->get_owner() == bridge::kOwnerDaemon;
    networks_ = read_vxlan_networks(netlink_, links_);
    if (const uint16_t port = wire::get_vxlan_port();
        port != wire::kKernelFormatInfo.udp_port && !options_.is_dry_run) {
      if (view_.vxlan_port == 0) {
        options_.set_vxlan_port(port);
      }
      wait_for_vxlan_port(options_.paths.runtime_directory, port);
    }
    LiveDaemon daemon = connect_to_live_daemon(options_.paths.runtime_directory, view_.address);
    const fs::path state_directory = get_state_directory();
    const std::optional<AdoptionRecord> saved_record =
        bridge::load_adoption_record(state_directory);
    const AdoptionRecord record = select_record(saved_record);
    const std::vector<int> uplinks = find_uplinks(record);
    std::vector<std::string> problems = list_uplink_problems(view_, links_, uplinks);
    if (!is_adopted) {
      check_tunnel_ports();
      std::ranges::move(list_take_over_problems(make_context(daemon), networks_),
                        std::back_inserter(problems));
    }
    check_problems(problems);
    options_.check_manageable();
    check_writable(state_directory);
    if (options_.is_dry_run) {
      return std::nullopt;
    }

    try {
      Steering& steering = prepare_classifier(record, uplinks, daemon);
      if (saved_record) {
        // overlayd attaches no port while it cannot read the file.
        bridge::save_adoption_record(state_directory, record);
      }
      if (steering.get_owner() == bridge::kOwnerKernel) {
        check_problems(list_delivery_problems(view_, daemon, options_.list_echo_hosts));
      }
      if (!is_adopted) {
        mark_silent_ports(netlink_, view_, links_, networks_);
        wait_for_ports(daemon);
        common::FileDescriptor entry_lock;
        // The kernel serves a port that has appeared meanwhile, and a VM that is new on
        // another host. overlayd applies no tables while it binds the ports.
        give_traffic_to_daemon(daemon.channel, make_change_options(), [&] {
          wait_for_ports(daemon);
          options_.wait_for_tables();
          entry_lock = acquire_entry_lock();
        });
      }
    } catch (const std::runtime_error&) {
      if (!saved_record && !(steering_ && steering_->get_owner() == bridge::kOwnerDaemon)) {
        undo_preparation();
      }
      throw;
    }
    bridge::save_adoption_record(state_directory, record);
    for (const std::string& problem : daemon.bind_ports()) {
      spdlog::warn("{}", problem);
    }
    // No peer can get a Geneve lease before the host is managed.
    set_boot_gate_enabled(options_.paths.runtime_directory, true);
    try {
      options_.set_managed(true);
    } catch (const RefusalError&) {
      if (!is_adopted && !view_.is_managed) {
        undo_take_over(state_directory);
      }
      throw;
    }
    return is_adopted ? std::nullopt : std::optional(wait_for_owner_change(make_change_options()));
  }

  std::optional<OwnerChangeResult> hand_back_host() {
    common::FileDescriptor entry_lock = acquire_entry_lock();
    networks_ = read_usable_networks(netlink_, links_);
    std::vector<std::string> problems = list_hand_back_problems(view_, networks_);
    std::optional<fs::path> state_directory;
    try {
      state_directory = get_state_directory();
    } catch (const RefusalError& error) {
      if (view_.is_managed) {
        problems.push_back(fmt::format("overlayd may adopt the host again: {}", error.what()));
      }
    }
    check_problems(problems);
    close_kept_sockets();
    options_.set_managed(false);
    return return_to_kernel(std::move(entry_lock), state_directory);
  }

 private:
  /// The host must be unmanaged.
  std::optional<OwnerChangeResult> return_to_kernel(
      common::FileDescriptor entry_lock, const std::optional<fs::path>& state_directory) {
    const bool is_owned_by_daemon = steering_ && steering_->get_owner() == bridge::kOwnerDaemon;
    const bool was_adopted = is_owned_by_daemon || view_.is_managed;
    std::optional<OwnerChangeResult> result;
    if (steering_ && is_owned_by_daemon) {
      OwnerChangeOptions change_options = make_change_options();
      change_options.absent_peers = list_absent_peers();
      remove_learned_tunnel_entries();
      write_tunnel_entries();
      // overlayd has followed the VMs that have moved meanwhile. Toward their old hosts, the
      // kernel's frames would be overtaken by those that follow the agent's next update.
      give_traffic_to_kernel(*steering_, change_options, [this] {
        refresh_view();
        write_tunnel_entries();
      });
      result = wait_for_owner_change(make_change_options());
    }
    if (state_directory) {
      bridge::remove_adoption_record(*state_directory);
    }
    restore_devices();
    if (was_adopted) {
      remove_unlisted_entries();
    }
    synchronize_entries(netlink_, view_, /*is_forced=*/false);
    // Each program takes an RCU grace period, and the agent must follow the VMs meanwhile.
    entry_lock = {};
    Steering::remove_classifier(netlink_);
    // An overlayd that started before the record was removed has installed a new classifier.
    if (is_daemon_owner()) {
      throw std::runtime_error("overlayd has started meanwhile and has the traffic; retry");
    }
    set_boot_gate_enabled(options_.paths.runtime_directory, false);
    return result;
  }

  /// The permission has ended since check_manageable(), as with an abort of the host's rollout.
  void undo_take_over(const fs::path& state_directory) {
    try {
      wait_for_owner_change(make_change_options());
      common::FileDescriptor entry_lock = acquire_entry_lock();
      links_ = netlink_.list_links();
      return_to_kernel(std::move(entry_lock), state_directory);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format(
          "the host may not become managed, and its hand-back has failed: {}", error.what()));
    }
  }

  std::set<uint32_t> list_absent_peers() const {
    try {
      return options_.skips_absent_peers ? options_.list_absent_hosts() : std::set<uint32_t>();
    } catch (const std::runtime_error& error) {
      spdlog::warn("cannot list the absent hosts: {}", error.what());
      return {};
    }
  }

  /// While overlayd is down, its device keeper holds its sockets. Peers would hold their frames
  /// for the kernel until the Geneve port is unreachable.
  void close_kept_sockets() const {
    try {
      const common::FileDescriptor keeper =
          common::connect_unix(options_.paths.runtime_directory / daemon::kKeeperSocketName,
                               SOCK_SEQPACKET | SOCK_NONBLOCK);
      daemon::send_keeper_message(keeper.get(), daemon::kStartRequest);
    } catch (const std::system_error& error) {
      spdlog::debug("no device keeper runs: {}", error.what());
    }
  }

  void check_problems(const std::vector<std::string>& problems) const {
    if (!problems.empty() && !options_.is_forced) {
      throw RefusalError(fmt::format("the host would behave differently (--force proceeds):\n  {}",
                                     fmt::join(problems, "\n  ")));
    }
    for (const std::string& problem : problems) {
      spdlog::warn("{}", problem);
    }
  }

  /// overlayd would block these devices and their guests, so --force does not apply.
  void check_tunnel_ports() const {
    if (const auto problems = list_vm_port_problems(view_, links_); !problems.empty()) {
      throw RefusalError(fmt::format("the host's VMs would be cut off, even with --force:\n  {}",
                                     fmt::join(problems, "\n  ")));
    }
  }

  fs::path get_state_directory() const {
    if (const auto directory = find_state_directory(options_.paths)) {
      return *directory;
    }
    throw RefusalError(fmt::format("{} does not exist; pass overlayd's configuration as --config",
                                   options_.paths.config_file.string()));
  }

  /// A repeated command keeps the uplinks of the first.
  AdoptionRecord select_record(const std::optional<AdoptionRecord>& saved_record) const {
    AdoptionRecord record = options_.record;
    if (saved_record) {
      record.bridge_names = saved_record->bridge_names;
      record.foreign_bridge_names = saved_record->foreign_bridge_names;
    }
    if (record.uplink_names.empty() && saved_record) {
      record.uplink_names = saved_record->uplink_names;
    }
    if (steering_) {
      record.hook_type = static_cast<bridge::HookType>(steering_->get_state().hook_type);
    }
    return record;
  }

  TakeOverContext make_context(const LiveDaemon& daemon) {
    return {.netlink = netlink_,
            .view = view_,
            .links = links_,
            .underlay_mtu = daemon.underlay_mtu,
            .has_dscp_classes = daemon.has_dscp_classes,
            .ignored_macs = options_.ignored_macs};
  }

  /// Leaves the traffic with its present owner.
  Steering& prepare_classifier(const AdoptionRecord& record, std::span<const int> uplinks,
                               LiveDaemon& daemon) {
    Steering& steering = steering_ ? *steering_
                                   : steering_.emplace(Steering::install_classifier(
                                         netlink_, {record.hook_type, view_.address,
                                                    daemon.receive_port, bridge::kOwnerKernel}));
    steering.get_state().is_being_removed = false;
    steering.get_state().host_address = view_.address;
    steering.get_state().vxlan_port = wire::get_vxlan_port();
    steering.get_state().receive_port = daemon.receive_port;
    if (record.hook_type == bridge::HookType::kClsact &&
        steering.get_owner() == bridge::kOwnerKernel) {
      prepare_clsact_hooks(uplinks, daemon);
    }
    for (const int ifindex : uplinks) {
      steering.attach_uplink(ifindex);
    }
    return steering;
  }

  void prepare_clsact_hooks(std::span<const int> uplinks, LiveDaemon& daemon) {
    std::vector<int> ifindexes(uplinks.begin(), uplinks.end());
    for (const VxlanNetwork& network : networks_) {
      ifindexes.push_back(network.vxlan_device.ifindex);
      std::ranges::transform(network.guest_ports, std::back_inserter(ifindexes), &Link::ifindex);
    }
    add_clsact_qdiscs(daemon.channel, ifindexes, options_.is_forced);
  }

  /// The caller reports the failure that has caused this, so a further one is only logged.
  void undo_preparation() {
    try {
      restore_devices();
      Steering::remove_classifier(netlink_);
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
    }
  }

  /// Undoes overlayd's changes, except for the attached programs.
  void restore_devices() {
    if (steering_) {
      steering_->get_state().is_being_removed = true;
      wait_for_port_update();
      remove_further_entries(netlink_, *steering_);
      restore_tunnel_mtus(netlink_, *steering_);
    }
  }

  /// The host is unmanaged already, so the hand-back goes on without a controller.
  void refresh_view() {
    try {
      view_ = options_.read_view();
    } catch (const std::runtime_error& error) {
      spdlog::warn("the forwarding entries may miss the latest moves: {}", error.what());
    }
  }

  /// The VXLAN devices' entries have not followed the VMs since overlayd became the owner.
  void remove_learned_tunnel_entries() {
    for (const VxlanNetwork& network : read_usable_networks(netlink_, links_)) {
      for (const FdbEntry& entry : network.fdb_entries) {
        // On a device that does not learn, such an entry is a routing daemon's.
        if (entry.remote_address && entry.kind == FdbEntry::Kind::kLearned &&
            network.vxlan_device.settings.get_integer(IFLA_VXLAN_LEARNING) != 0) {
          netlink_.remove_fdb_entry(entry);
        }
      }
    }
  }

  /// The new entries are not sticky, because overlayd may remain the owner.
  void write_tunnel_entries() {
    std::vector<FdbChange> changes = plan_fdb_changes(view_, read_usable_networks(netlink_, links_))
                                         .list_changes(/*removes_foreign_entries=*/false);
    std::erase_if(changes, [&](const FdbChange& change) {
      return change.action == FdbChange::Action::kRemove &&
             !bridge::find_link(links_, change.entry.ifindex)->vxlan;
    });
    for (FdbChange& change : changes) {
      change.entry.is_movable |= bridge::find_link(links_, change.entry.ifindex)->vxlan.has_value();
    }
    apply_fdb_changes(netlink_, changes);
  }

  /// The bridges have learned the sources of overlayd's own frames and of removed VMs, for which a
  /// take-over would refuse the host.
  void remove_unlisted_entries() {
    for (const VxlanNetwork& network : read_usable_networks(netlink_, links_)) {
      const NetworkView& addresses = view_.get_network(network.vni);
      for (const FdbEntry& entry : network.fdb_entries) {
        if (entry.ifindex != network.vxlan_device.ifindex || entry.remote_address ||
            entry.kind != FdbEntry::Kind::kLearned || !addresses.gateway_hosts.empty() ||
            addresses.listed_macs.contains(entry.mac)) {
          continue;
        }
        try {
          netlink_.remove_fdb_entry(entry);
        } catch (const std::runtime_error& error) {
          // The entry can expire or move meanwhile.
          spdlog::debug("{}", error.what());
        }
      }
    }
  }

  std::vector<int> find_uplinks(const AdoptionRecord& record) const {
    if (record.uplink_names.empty() &&
        !bridge::can_receive_packets(get_address_holder(links_, view_.address), links_)) {
      std::set<uint32_t> peers = view_.fleet_addresses;
      peers.erase(view_.address);
      if (std::vector<int> uplinks = bridge::list_routed_uplinks(links_, peers); !uplinks.empty()) {
        return uplinks;
      }
    }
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
      if (is_daemon_running(options_.paths.runtime_directory)) {
        read_daemon_status(options_.paths.runtime_directory);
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

  OwnerChangeOptions make_change_options() const {
    return {.runtime_directory = options_.paths.runtime_directory,
            .host_address = view_.address,
            .peers = view_.list_peers(),
            .path_delay_spread =
                options_.path_delay_spread_us
                    ? std::optional(std::chrono::microseconds(*options_.path_delay_spread_us))
                    : std::nullopt,
            .is_forced = options_.is_forced};
  }

  HostView view_;
  const AdoptionOptions& options_;
  common::FileDescriptor command_lock_;
  Netlink netlink_;
  std::vector<Link> links_;
  std::vector<VxlanNetwork> networks_;
  std::optional<Steering> steering_;
};

}  // namespace

common::FileDescriptor acquire_entry_lock(bool is_blocking) {
  // Every process of a network namespace opens the same inode, whatever its runtime directory.
  auto lock = common::check_descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC),
                                       "open the network namespace");
  const int result = flock(lock.get(), is_blocking ? LOCK_EX : LOCK_EX | LOCK_NB);
  if (result < 0 && errno == EWOULDBLOCK) {
    return {};
  }
  common::check_system_call(result, "lock the network namespace");
  return lock;
}

bool is_daemon_owner() {
  refuse_obsolete_classifier();
  const std::optional<Steering> steering = Steering::find_classifier();
  return steering && steering->get_owner() == bridge::kOwnerDaemon;
}

std::optional<OwnerChangeResult> take_over_host(const HostView& view,
                                                const AdoptionOptions& options) {
  return Adoption(view, options).take_over_host();
}

std::optional<OwnerChangeResult> hand_back_host(const HostView& view,
                                                const AdoptionOptions& options) {
  return Adoption(view, options).hand_back_host();
}

}  // namespace overlay::adopt

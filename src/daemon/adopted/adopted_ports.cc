#include "daemon/adopted/adopted_ports.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <atomic>

#include "bridge/port_marks.h"
#include "bridge/uplink_offloads.h"
#include "protocol/stage.h"
#include "wire/udp_port.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

/// While a guest's next frame may identify its port.
constexpr protocol::Duration kEvidencePollInterval = 20ms;
constexpr protocol::Duration kRetryInterval = 200ms;
/// For the changes that cause no link event, such as a detached program or a flushed entry.
constexpr protocol::Duration kVerificationInterval = 1s;
/// In each interval, besides the uplinks and the segmenter. A network with one guest has four.
constexpr size_t kVerifiedDeviceCount = 48;
constexpr size_t kMaxReportedProblemCount = 16;

bridge::GuestLocation get_location(const schema::Vm& vm, wire::Ipv4Address address) {
  if (vm.host_address() == address) {
    return bridge::kLocal;
  }
  return vm.next_host_address() == address ? bridge::kArriving : bridge::kRemote;
}

std::multiset<uint64_t> list_macs(const TableSet& tables, uint32_t vni) {
  std::multiset<uint64_t> macs;
  const auto& vms = tables.get_vms();
  for (auto vm = vms.lower_bound({vni, 0}); vm != vms.end() && vm->first.first == vni; ++vm) {
    macs.insert(vm->second.mac());
    macs.insert(vm->second.extra_macs().begin(), vm->second.extra_macs().end());
  }
  return macs;
}

/// The tables lack the uplinks of a host that release 0.4.0 has adopted, or that an inventory file
/// has restored. If the device with the host's `address` receives nothing, the routes to the other
/// hosts replace them.
std::vector<int> select_uplinks(const bridge::AdoptionRecord& record,
                                std::span<const bridge::Link> links, wire::Ipv4Address address,
                                const TableSet& tables, std::vector<std::string>& problems) {
  const bridge::Link* holder = bridge::find_address_holder(links, address);
  if (!record.uplink_names.empty() || holder == nullptr ||
      bridge::can_receive_packets(*holder, links)) {
    return record.find_uplinks(links, address, problems);
  }
  std::set<uint32_t> peers;
  for (const auto& [key, vm] : tables.get_vms()) {
    peers.insert({vm.host_address(), vm.next_host_address()});
  }
  peers.erase(0);
  peers.erase(address);
  std::vector<int> ifindexes = bridge::list_routed_uplinks(links, peers);
  if (ifindexes.empty() && !peers.empty()) {
    problems.push_back(fmt::format(
        "{} receives no packets, and no Ethernet device has a route to another host; name each "
        "device that receives VXLAN with `overlay-adopt take-over --uplink`",
        holder->name));
  }
  return ifindexes;
}

/// The packets that miss the classifier reach overlayd, but it cannot split those that GRO has
/// merged.
void attach_late_uplinks(bridge::Steering& steering, std::span<const bridge::Link> links,
                         const bridge::SocketRedirect& redirect) {
  const std::map<int, bridge::SteeringDevice> devices = steering.list_devices();
  for (const int ifindex : redirect.list_unclassified_devices()) {
    const bridge::Link* link = find_link(links, ifindex);
    if (link == nullptr || link->name == "lo" || devices.contains(ifindex)) {
      continue;
    }
    if (link->mac == 0) {
      bridge::turn_off_gro(*link);
      continue;
    }
    spdlog::info("VXLAN arrives on {}, which is now an uplink", link->name);
    steering.attach_uplink(ifindex);
  }
}

void attach_shapers(bridge::Steering& steering, std::span<const bridge::Link> links) {
  for (const auto& [ifindex, device] : steering.list_devices()) {
    if (device.role == bridge::kRoleShaper && find_link(links, ifindex) == nullptr) {
      steering.forget_device(ifindex);
    }
  }
  for (const bridge::Link& link : links) {
    if (link.kind == "ifb" && link.master_ifindex == 0) {
      steering.attach_device(link.ifindex, {.role = bridge::kRoleShaper});
    }
  }
}

}  // namespace

AdoptedPorts::Classifier::Classifier(bridge::Steering steering, AdoptedPorts& owner)
    : steering(std::move(steering)),
      leaving_guests(owner.loop_, owner.host_, netlink, owner.config_.runtime_directory,
                     owner.is_paused_),
      shared_addresses(owner.loop_, netlink, this->steering),
      watch(owner.loop_.watch_descriptor(links.get_descriptor(), [this, &owner] {
        links.read_notifications();
        owner.needs_update_ = true;
        owner.timer_.start({});
      })) {}

AdoptedPorts::AdoptedPorts(const Config& config, EventLoop& loop, HostResources& host,
                           std::function<bool()> is_paused)
    : config_(config),
      loop_(loop),
      host_(host),
      is_paused_(std::move(is_paused)),
      timer_(loop, [this] { handle_timer(); }),
      verification_timer_(loop, [this] { verify_kernel_state(); }) {
  // A host that is not live yet needs the classifier on its uplinks in order to hear its peers.
  needs_update_ = true;
  timer_.start({});
  verification_timer_.start(kVerificationInterval);
}

void AdoptedPorts::set_uplink(const io::Uplink& uplink) {
  vxlan_socket_ = uplink.get_vxlan_socket();
  invalidate_all_networks();
  try {
    if (needs_classifier_) {
      open_classifier();
    }
    update_redirect();
    share_fast_path_maps();
  } catch (const std::runtime_error&) {
    // The pending or periodic update_ports() fails in the same way, and reports it.
    invalidate_host_devices();
  }
}

void AdoptedPorts::update_redirect() {
  if (!classifier_ || vxlan_socket_ < 0) {
    redirect_.reset();
  } else if (!redirect_ ||
             !redirect_->sockets.has_arguments(classifier_->steering, vxlan_socket_)) {
    bridge::SocketRedirect sockets(classifier_->steering, vxlan_socket_);
    io::Poller::Watch watch = loop_.watch_descriptor(sockets.get_descriptor(), [this] {
      redirect_->sockets.discard_notifications();
      invalidate_host_devices();
      needs_update_ = true;
      timer_.start({});
    });
    redirect_ = std::make_unique<Redirect>(Redirect{std::move(sockets), std::move(watch)});
  }
}

void AdoptedPorts::open_classifier() {
  load_record();
  const auto* uplink = std::get_if<io::UdpUplinkConfig>(&config_.uplink.device);
  std::optional<bridge::Steering> steering;
  bool is_new = false;
  // With the fleet's port, no kernel VXLAN device can be up. A build without VXLAN needs no other,
  // but must still keep VXLAN packets from those devices.
  uint16_t receive_port =
      uplink != nullptr ? uplink->get_vxlan_receive_port() : wire::get_vxlan_port();
  if (uplink != nullptr && receive_port == wire::get_vxlan_port() && (record_ || should_adopt()) &&
      !wire::has_format(config_.uplink.formats, wire::kOldFormat)) {
    constexpr uint16_t kDiscardPort = 9;
    receive_port = kDiscardPort;
  }
  if (receive_port != wire::get_vxlan_port()) {
    steering = bridge::Steering::find_classifier();
    is_new = !steering && (record_ || should_adopt());
    if (is_new) {
      spdlog::info("adopting the host again");
      if (const schema::Adoption* adoption = record_ ? nullptr : find_stored_adoption()) {
        record_ = {
            .uplink_names = {adoption->uplink_names().begin(), adoption->uplink_names().end()},
            .hook_type =
                adoption->uses_clsact() ? bridge::HookType::kClsact : bridge::HookType::kTcx};
      }
      bridge::Netlink netlink;
      steering = bridge::Steering::install_classifier(
          netlink, {record_.value_or(bridge::AdoptionRecord()).hook_type, config_.uplink.address,
                    receive_port, bridge::kOwnerDaemon});
    }
  }
  if (classifier_ && classifier_->new_port_hold) {
    host_.inherited_port_hold = classifier_->new_port_hold->export_state();
  }
  classifier_.reset();
  if (steering) {
    steering->get_state().host_address = config_.uplink.address;
    steering->get_state().receive_port = receive_port;
    classifier_ = std::make_unique<Classifier>(*std::move(steering), *this);
    classifier_->is_new = is_new;
    if (record_) {
      classifier_->binder.get_other_bridges().import_bridge_names(record_->foreign_bridge_names);
    }
    if (record_ && is_new) {
      for (const auto& [vni, name] : record_->bridge_names) {
        classifier_->binder.invalidate_network(vni);
      }
    }
  }
  if (!classifier_) {
    redirect_.reset();
  }
  needs_classifier_ = false;
  needs_record_ = true;
}

/// No failure here may keep the classifier from being opened.
void AdoptedPorts::load_record() {
  record_.reset();
  try {
    record_ = bridge::load_adoption_record(config_.state_directory);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read the adoption record: {}", error.what());
  }
  try {
    bridge::link_adoption_record(config_.runtime_directory, config_.state_directory);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot link the adoption record: {}", error.what());
  }
}

bool AdoptedPorts::is_managed() const {
  return host_.data_plane && !host_.state.get_tables().is_unmanaged(config_.uplink.address);
}

bool AdoptedPorts::needs_redirect() const {
  const auto* uplink = std::get_if<io::UdpUplinkConfig>(&config_.uplink.device);
  const std::optional<schema::Assignment>& assignment = host_.state.get_assignment();
  return uplink != nullptr && uplink->shares_vxlan_port() && assignment &&
         wire::has_format(
             protocol::kStageInfo.at(assignment->stage()).accepted_formats & config_.uplink.formats,
             wire::kOldFormat) &&
         is_managed() && !host_.data_plane->get_ports().get_entries().empty();
}

std::vector<std::string> AdoptedPorts::list_adopted_vms() const {
  std::vector<std::string> names;
  if (is_managed()) {
    for (const auto& [key, entry] : host_.data_plane->get_ports().get_entries()) {
      if (entry.vm.port_type() == schema::PORT_TYPE_ADOPTED) {
        names.push_back(entry.vm.name());
      }
    }
  }
  return names;
}

const schema::Adoption* AdoptedPorts::find_stored_adoption() const {
  return host_.state.get_tables().find_adoption(config_.uplink.address);
}

bool AdoptedPorts::should_adopt() const {
  // Saved tables may predate a hand-back during which overlayd was stopped.
  return host_.state.has_rejoined() && !has_seen_hand_back_ &&
         ((is_managed() && find_stored_adoption() != nullptr) || !list_adopted_vms().empty());
}

/// take-over saves the record before the host becomes managed, and hand-back removes it after the
/// kernel has become the owner.
void AdoptedPorts::restore_record(Classifier& classifier) {
  if (classifier.steering.get_owner() != bridge::kOwnerDaemon || !is_managed()) {
    return;
  }
  const std::optional<bridge::AdoptionRecord> previous_record = record_;
  load_record();
  if (record_) {
    return;
  }
  bridge::AdoptionRecord record = {
      .hook_type = static_cast<bridge::HookType>(classifier.steering.get_state().hook_type)};
  const bridge::Link* holder =
      bridge::find_address_holder(classifier.links.get_index().get_links(), config_.uplink.address);
  bool has_other_uplink = false;
  for (const auto& [ifindex, device] : classifier.steering.list_devices()) {
    if (const bridge::Link* link = classifier.links.get_index().find_link(ifindex);
        link != nullptr && device.role == bridge::kRoleUplink) {
      record.uplink_names.push_back(link->name);
      has_other_uplink |= link != holder;
    }
  }
  // A new classifier has only the uplinks whose routes exist so far.
  if (!has_other_uplink || classifier.is_new) {
    record.uplink_names.clear();
  }
  record_ = previous_record.value_or(record);
  bridge::save_adoption_record(config_.state_directory, *record_);
}

void AdoptedPorts::save_bridge_names(Classifier& classifier) {
  if (!record_ || classifier.steering.get_owner() != bridge::kOwnerDaemon) {
    return;
  }
  std::map<uint32_t, std::string> bound_names = classifier.binder.take_bridge_names();
  // JSON takes only UTF-8, and a device's name can have any bytes.
  std::erase_if(bound_names, [](const auto& entry) {
    return !std::ranges::all_of(entry.second, absl::ascii_isascii);
  });
  if (std::ranges::all_of(bound_names, [&](const auto& entry) {
        const auto saved = record_->bridge_names.find(entry.first);
        return saved != record_->bridge_names.end() && saved->second == entry.second;
      })) {
    return;
  }
  std::set<std::string> taken_names;
  for (const auto& [vni, name] : bound_names) {
    taken_names.insert(name);
  }
  std::map<uint32_t, std::string> names = std::move(bound_names);
  for (const auto& [vni, name] : record_->bridge_names) {
    if (!taken_names.contains(name)) {
      names.try_emplace(vni, name);
    }
  }
  record_->bridge_names = names;
  // overlay-adopt may have changed the file since `record_` was read.
  if (auto record = bridge::load_adoption_record(config_.state_directory)) {
    record->bridge_names = std::move(names);
    bridge::save_adoption_record(config_.state_directory, *record);
  }
}

void AdoptedPorts::update_record(Classifier& classifier) {
  try {
    if (std::exchange(needs_record_, false)) {
      classifier.record_problem.clear();
      restore_record(classifier);
    }
    save_bridge_names(classifier);
  } catch (const std::runtime_error& error) {
    classifier.record_problem = fmt::format("cannot save the adoption record: {}", error.what());
    // The binder then reports the names again.
    classifier.binder.invalidate_all_groups();
  }
}

void AdoptedPorts::invalidate_host_devices() {
  if (classifier_) {
    classifier_->checked_owner.reset();
  }
}

void AdoptedPorts::invalidate_networks(const schema::TableUpdate& update) {
  if (!classifier_ || update.is_snapshot()) {
    return invalidate_all_networks();
  }
  bridge::PortBinder& binder = classifier_->binder;
  for (const schema::Network& network : update.networks()) {
    binder.invalidate_network(network.vni());
  }
  for (const uint32_t vni : update.removed_networks()) {
    binder.invalidate_network(vni);
  }
  for (const schema::Vm& vm : update.vms()) {
    binder.invalidate_network(vm.vni());
  }
  for (const schema::VmKey& vm : update.removed_vms()) {
    binder.invalidate_network(vm.vni());
  }
}

void AdoptedPorts::invalidate_all_networks() {
  if (classifier_) {
    classifier_->has_all_networks = false;
  }
}

void AdoptedPorts::refresh_links(Classifier& classifier) {
  // Without tables, the classifier knows the fleet's port, and this process does not.
  if (const uint16_t port = wire::get_vxlan_port();
      host_.state.get_tables().is_loaded() &&
      std::exchange(classifier.steering.get_state().vxlan_port, port) != port) {
    classifier.binder.invalidate_all_devices();
  }
  const bridge::LinkCache::Changes changes = classifier.links.refresh_links();
  bool has_host_device = changes.has_host_device;
  for (const int ifindex : changes.ifindexes) {
    classifier.binder.invalidate_device(ifindex);
    has_host_device |= classifier.host_ifindexes.contains(ifindex);
  }
  if (classifier.fast_path) {
    classifier.fast_path->get_fast_path().invalidate_devices(changes);
  }
  if (const bridge::SteeringOwner owner = classifier.steering.get_owner();
      std::exchange(classifier.checked_owner, owner) != owner || has_host_device) {
    check_host_devices(classifier);
  }
}

void AdoptedPorts::check_host_devices(Classifier& classifier) {
  const std::span<const bridge::Link> links = classifier.links.get_index().get_links();
  if (classifier.fast_path) {
    classifier.fast_path->get_fast_path().invalidate_host_devices();
  }
  classifier.host_problems.clear();
  // None of these may keep the guests' ports from being bound.
  const auto record_failure = [&](std::string_view operation, const auto& step) {
    try {
      step();
    } catch (const std::runtime_error& error) {
      classifier.host_problems.push_back(fmt::format("cannot {}: {}", operation, error.what()));
    }
  };
  bridge::Steering& steering = classifier.steering;
  record_failure("update the classifier", [&] {
    // First, because the programs of release 0.4.0 need no redirect.
    update_redirect();
    if (!bridge::FastPath::has_maps(steering)) {
      classifier.binder.invalidate_all_devices();
    }
    steering.update_programs(classifier.netlink);
  });
  record_failure("restore the segmenter",
                 [&] { steering.restore_segmenter(classifier.netlink, links); });
  record_failure("attach the uplinks", [&] { attach_uplinks(classifier); });
  classifier.host_ifindexes.clear();
  record_failure("turn off rx-gro-list", [&] {
    for (const auto& [ifindex, device] : steering.list_devices()) {
      const bridge::Link* link = classifier.links.get_index().find_link(ifindex);
      if (link != nullptr && device.role == bridge::kRoleUplink) {
        for (const bridge::Link* receiver : bridge::list_receiving_devices(links, *link)) {
          classifier.host_ifindexes.insert(receiver->ifindex);
        }
        bridge::turn_off_gro_lists(links, *link);
      } else if (link != nullptr && device.role == bridge::kRoleSegmenter) {
        classifier.host_ifindexes.insert({ifindex, link->parent_ifindex});
      }
    }
  });
  record_failure("attach the ifb devices", [&] { attach_shapers(steering, links); });
  if (!classifier.has_movable_entries && steering.get_owner() == bridge::kOwnerDaemon) {
    record_failure("change the forwarding entries", [&] {
      bridge::make_tunnel_entries_movable(classifier.netlink, links);
      classifier.has_movable_entries = true;
    });
  }
}

std::set<int> AdoptedPorts::list_uplinks(const Classifier& classifier,
                                         std::vector<std::string>& problems) const {
  const bridge::LinkIndex& links = classifier.links.get_index();
  std::set<int> ifindexes;
  for (const bridge::SteeringSlot& slot : classifier.steering.get_slots().subspan(
           bridge::kFirstUplinkSlot, bridge::kFirstGuestSlot - bridge::kFirstUplinkSlot)) {
    const auto ifindex = static_cast<int>(slot.ifindex);
    if (const auto device =
            links.find_link(ifindex) ? classifier.steering.find_device(ifindex) : std::nullopt;
        device && device->role == bridge::kRoleUplink) {
      ifindexes.insert(ifindex);
    }
  }
  // Without a record, take-over has chosen the uplinks, or a new classifier has none yet.
  if (record_ || (ifindexes.empty() && classifier.steering.get_owner() == bridge::kOwnerDaemon)) {
    const std::vector<int> current =
        select_uplinks(record_ ? *record_ : bridge::AdoptionRecord(), links.get_links(),
                       config_.uplink.address, host_.state.get_tables(), problems);
    ifindexes.insert(current.begin(), current.end());
  }
  return ifindexes;
}

void AdoptedPorts::attach_uplinks(Classifier& classifier) {
  bridge::Steering& steering = classifier.steering;
  for (const int ifindex : list_uplinks(classifier, classifier.host_problems)) {
    steering.attach_uplink(ifindex);
  }
  if (redirect_) {
    attach_late_uplinks(steering, classifier.links.get_index().get_links(), redirect_->sockets);
  }
}

std::optional<bridge::AdoptedNetwork> AdoptedPorts::read_network(Classifier& classifier,
                                                                 uint32_t vni) const {
  const TableSet& tables = host_.state.get_tables();
  const bridge::LinkIndex& links = classifier.links.get_index();
  const auto& ports = host_.data_plane->get_ports().get_entries();
  auto& relays = classifier.relay_ifindexes;
  for (auto relay = relays.lower_bound({vni, 0});
       relay != relays.end() && relay->first.vni == vni;) {
    relay = ports.contains(relay->first) ? std::next(relay) : relays.erase(relay);
  }
  const auto get_relay_name = [&](datapath::VmKey key, const io::Port& port) {
    if (const bridge::Link* relay = links.find_link(relays[key])) {
      return relay->name;
    }
    std::string name = port.get_interface_name();
    const std::vector<int> ifindexes = links.list_devices_with_name(name);
    relays[key] = ifindexes.empty() ? 0 : ifindexes.front();
    return name;
  };
  const auto network = tables.get_networks().find(vni);
  std::optional<bridge::AdoptedNetwork> adopted;
  for (auto port = ports.lower_bound({vni, 0}); port != ports.end() && port->first.vni == vni;
       ++port) {
    const auto& [key, entry] = *port;
    const auto vm = tables.get_vms().find({key.vni, key.mac});
    if (entry.vm.port_type() != schema::PORT_TYPE_ADOPTED || vm == tables.get_vms().end() ||
        network == tables.get_networks().end()) {
      continue;
    }
    if (!adopted) {
      adopted.emplace().policy = policy::Policy(network->second);
      if (record_ && record_->bridge_names.contains(key.vni)) {
        adopted->bridge_name = record_->bridge_names.at(key.vni);
      }
    }
    adopted->vms_by_mac[key.mac] = {
        .interface = vm->second.interface(),
        .relay_name = get_relay_name(key, *entry.port),
        .location = get_location(vm->second, config_.uplink.address),
        .is_armed = vm->second.next_host_address() != 0,
        .tags = {vm->second.tags().begin(), vm->second.tags().end()},
        .tag_hash = bridge::hash_domain_tags(vm->second, network->second),
        .extra_macs = {vm->second.extra_macs().begin(), vm->second.extra_macs().end()},
        .is_gateway = vm->second.is_gateway(),
        .connections = vm->second.is_reported()
                           ? host_.data_plane->get_shared_state().connection_tables.find(key)
                           : nullptr};
    if ((vm->second.is_gateway() || !vm->second.extra_macs().empty()) &&
        adopted->listed_macs.empty()) {
      adopted->listed_macs = list_macs(tables, key.vni);
    }
  }
  return adopted;
}

std::optional<std::string> AdoptedPorts::prepare_new_port_hold(Classifier& classifier) {
  auto inherited_state = std::exchange(host_.inherited_port_hold, std::nullopt);
  try {
    // Also while the kernel has the traffic, because a port can be unidentified at the take-over.
    if (!classifier.new_port_hold) {
      classifier.new_port_hold =
          inherited_state
              ? std::make_shared<bridge::NewPortHold>(classifier.steering,
                                                      *std::move(inherited_state))
              : std::make_shared<bridge::NewPortHold>(classifier.netlink, classifier.steering);
      host_.new_port_hold = classifier.new_port_hold;
    }
    classifier.new_port_hold->prepare_slots(classifier.links.get_index());
    // check_host_devices() has emptied the set.
    if (classifier.host_ifindexes.insert(classifier.new_port_hold->get_ifindex()).second) {
      classifier.new_port_hold->attach_device();
    }
    return std::nullopt;
  } catch (const std::runtime_error& error) {
    // If the device was deleted, the next call creates another.
    classifier.new_port_hold.reset();
    return fmt::format("cannot hold the frames of new ports: {}", error.what());
  }
}

void AdoptedPorts::bind_ports(Classifier& classifier,
                              std::span<const bridge::FdbEntry> fdb_entries) {
  std::vector<std::string> problems = classifier.host_problems;
  bridge::PortBinder& binder = classifier.binder;
  const bridge::LinkIndex& links = classifier.links.get_index();
  bridge::DeviceSet bound;
  binder.get_other_bridges().set_vms_known(host_.data_plane != nullptr);
  // A restarted process leaves the ports as they are until it knows its VMs.
  if (host_.data_plane) {
    if (std::optional<std::string> problem = prepare_new_port_hold(classifier)) {
      problems.push_back(*std::move(problem));
    }
    // Last, because these frames can show a guest's arrival, for which its port needs a long queue.
    const absl::Cleanup release = [&] {
      if (classifier.new_port_hold) {
        classifier.new_port_hold->release_frames(links);
      }
    };
    if (!std::exchange(classifier.has_all_networks, true)) {
      load_guest_directory();
      binder.set_guest_directory(host_.data_plane->get_ports().get_guests());
      binder.invalidate_all_groups();
      for (const auto& [key, entry] : host_.data_plane->get_ports().get_entries()) {
        binder.invalidate_network(key.vni);
      }
    }
    bound = binder.bind_changed_ports(
        links, [&](uint32_t vni) { return read_network(classifier, vni); }, fdb_entries);
    if (binder.take_slot_changes()) {
      publish_slots();
      classifier.shared_addresses.set_addresses(binder.get_addresses(),
                                                host_.data_plane->get_address_owners());
    }
    std::ranges::move(binder.list_problems(), std::back_inserter(problems));
    std::ranges::move(
        classifier.leaving_guests.follow_tables(classifier.steering, links, bound.ifindexes),
        std::back_inserter(problems));
  } else if (classifier.is_new) {
    // After a reboot, no guest may send before its rules are known, even if its bridge has no VXLAN
    // device yet.
    binder.bind_changed_ports(links, [&](uint32_t vni) {
      std::optional<bridge::AdoptedNetwork> network;
      if (record_ && record_->bridge_names.contains(vni)) {
        network.emplace().bridge_name = record_->bridge_names.at(vni);
      }
      return network;
    });
    // Without VMs, every port would be named as one that matches none.
    if (binder.has_failure()) {
      std::ranges::move(binder.list_problems(), std::back_inserter(problems));
    }
  }
  update_fast_path(classifier, bound.ifindexes);
  if (classifier.fast_path && classifier.steering.get_owner() == bridge::kOwnerDaemon) {
    std::ranges::copy(classifier.fast_path->get_fast_path().list_problems(),
                      std::back_inserter(problems));
  }
  update_record(classifier);
  if (!classifier.record_problem.empty()) {
    problems.push_back(classifier.record_problem);
  }
  set_problems(std::move(problems));
}

void AdoptedPorts::update_fast_path(Classifier& classifier, const std::set<int>& bound_ifindexes) {
  if (!host_.data_plane || !bridge::FastPath::has_maps(classifier.steering)) {
    return;
  }
  const bridge::FastPath::Settings settings = {{config_.uplink.address, wire::get_vxlan_port()},
                                               config_.uplink.worker_count,
                                               config_.uses_fast_path,
                                               config_.dscp_classes.get_values()};
  if (!classifier.fast_path || classifier.fast_path->get_fast_path().get_settings() != settings) {
    classifier.fast_path.emplace(loop_, classifier.steering, classifier.netlink,
                                 classifier.links.get_index(), settings, [this](const auto& mtus) {
                                   if (host_.data_plane && !is_paused_()) {
                                     host_.data_plane->set_route_mtus(mtus);
                                   }
                                 });
  }
  classifier.fast_path->get_fast_path().invalidate_ports(bound_ifindexes);
  classifier.fast_path->get_fast_path().set_captured_vms(captured_vms_);
  classifier.fast_path->follow_tables(host_.state.get_tables());
}

void AdoptedPorts::set_captured_vms(const std::vector<datapath::VmKey>& vms) {
  captured_vms_.clear();
  for (const datapath::VmKey& vm : vms) {
    captured_vms_.insert({vm.mac, vm.vni, 0});
  }
  if (classifier_) {
    update_ports();
  }
}

std::optional<bridge::FastPathStatus> AdoptedPorts::get_fast_path_status() const {
  if (!classifier_ || !classifier_->fast_path ||
      classifier_->steering.get_owner() != bridge::kOwnerDaemon) {
    return std::nullopt;
  }
  return classifier_->fast_path->get_fast_path().get_status();
}

void AdoptedPorts::share_fast_path_maps() {
  receive_lease_.follow_classifier(classifier_ ? &classifier_->steering : nullptr);
  if (host_.data_plane) {
    host_.data_plane->set_transmit_tables(classifier_ ? classifier_->steering.get_transmit_tables()
                                                      : nullptr);
  }
}

void AdoptedPorts::publish_slots() {
  share_fast_path_maps();
  load_guest_directory();
}

void AdoptedPorts::load_guest_directory() {
  if (host_.data_plane) {
    host_.data_plane->get_ports().get_guests().load_slots(
        classifier_ ? &classifier_->steering : nullptr,
        classifier_ ? classifier_->binder.get_addresses() : bridge::AddressMap(),
        [this, &loop = loop_] { loop.post_task([this] { update_ports(); }); });
  }
}

void AdoptedPorts::update_ports() {
  needs_update_ = true;
  if (is_paused_()) {
    timer_.start(kRetryInterval);
    return;
  }
  try {
    has_seen_hand_back_ &= !host_.state.get_tables().is_unmanaged(config_.uplink.address);
    if (needs_classifier_ || (!classifier_ && should_adopt())) {
      open_classifier();
    }
    if (classifier_ && std::atomic_ref(classifier_->steering.get_state().is_being_removed).load()) {
      has_seen_hand_back_ = !host_.state.get_tables().is_unmanaged(config_.uplink.address);
      classifier_.reset();
      redirect_.reset();
      publish_slots();
    }
    if (classifier_) {
      // First, because the kernel is still delivering by the tables of an earlier process.
      receive_lease_.follow_classifier(&classifier_->steering);
      refresh_links(*classifier_);
      bind_ports(*classifier_, {});
    } else {
      host_.inherited_port_hold.reset();
      host_.inherited_guest_queues.clear();
      if (host_.data_plane) {
        for (const auto& [key, entry] : host_.data_plane->get_ports().get_entries()) {
          entry.port->set_guest_queues({});
        }
      }
      set_problems({});
    }
    needs_update_ = false;
    if (classifier_ && classifier_->binder.is_waiting_for_frames()) {
      timer_.start(kEvidencePollInterval);
    }
  } catch (const std::runtime_error& error) {
    set_problems({fmt::format("cannot attach the adopted ports: {}", error.what())});
    timer_.start(kRetryInterval);
  }
}

void AdoptedPorts::handle_timer() {
  if (needs_update_ || (classifier_ && classifier_->binder.has_new_evidence())) {
    update_ports();
  } else if (classifier_ && classifier_->binder.is_waiting_for_frames()) {
    timer_.start(kEvidencePollInterval);
  }
}

void AdoptedPorts::verify_kernel_state() {
  verification_timer_.start(kVerificationInterval);
  if (!classifier_ && failed_vms_.empty() && !needs_redirect()) {
    return;
  }
  try {
    if (classifier_ && !is_paused_()) {
      needs_record_ = true;
      classifier_->binder.invalidate_failed_groups();
      if (classifier_->fast_path) {
        classifier_->fast_path->get_fast_path().invalidate_failed_devices();
      }
      // The uplinks can follow from the routes.
      std::vector<std::string> problems = classifier_->host_problems;
      if (!std::ranges::includes(classifier_->host_ifindexes,
                                 list_uplinks(*classifier_, problems)) ||
          !problems.empty()) {
        invalidate_host_devices();
      }
      if (!verifier_.is_busy() && !needs_update_) {
        verifier_.start_check(select_devices_to_verify(*classifier_));
      }
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot verify the devices: {}", error.what());
  }
  update_ports();
}

std::vector<bridge::ExpectedDevice> AdoptedPorts::select_devices_to_verify(
    Classifier& classifier) const {
  const bridge::LinkIndex& links = classifier.links.get_index();
  std::set<int> ifindexes = classifier.host_ifindexes;
  for (size_t count = std::min(kVerifiedDeviceCount, links.get_links().size()); count != 0;
       --count) {
    classifier.last_verified_ifindex =
        links.get_next_link(classifier.last_verified_ifindex).ifindex;
    ifindexes.insert(classifier.last_verified_ifindex);
  }
  std::vector<bridge::ExpectedDevice> devices;
  for (const int ifindex : ifindexes) {
    const bridge::Link* link = links.find_link(ifindex);
    if (link == nullptr) {
      continue;
    }
    bridge::ExpectedDevice& expected = devices.emplace_back(bridge::ExpectedDevice{*link});
    if (const auto device = classifier.steering.find_device(ifindex)) {
      expected.sites = bridge::list_program_sites(device->role);
      if (device->role == bridge::kRoleGuest) {
        expected.static_macs = classifier.binder.list_static_macs(device->slot);
      }
    }
    if (classifier.fast_path) {
      classifier.fast_path->get_fast_path().add_expected_state(expected);
    }
  }
  if (classifier.fast_path) {
    classifier.fast_path->get_fast_path().append_expected_programs(links, devices);
  }
  return devices;
}

void AdoptedPorts::on_devices_verified(const bridge::DeviceCheckResult& result) {
  segmenter_drop_count_ = result.segmenter_drop_count.value_or(segmenter_drop_count_);
  if (classifier_ && !result.changed_ifindexes.empty()) {
    for (const int ifindex : result.changed_ifindexes) {
      classifier_->links.invalidate_link(ifindex);
    }
    update_ports();
  }
}

std::vector<std::string> AdoptedPorts::reload_classifier() {
  if (is_paused_() || !host_.data_plane) {
    throw std::runtime_error("the host is not live, or a handover is under way");
  }
  needs_classifier_ = needs_update_ = true;
  timer_.start({});
  open_classifier();
  if (!classifier_) {
    throw std::runtime_error(
        fmt::format("expected a classifier, a udp uplink and a vxlan_receive_port other than {}",
                    wire::get_vxlan_port()));
  }
  refresh_links(*classifier_);
  // Afterwards the bridges' entries are no evidence: they follow from the ports' identities.
  const bool is_adopted = classifier_->steering.get_owner() == bridge::kOwnerDaemon;
  if (classifier_->steering.get_owner() == bridge::kOwnerKernel) {
    host_.data_plane->get_address_owners().clear_owners();
  }
  bind_ports(*classifier_, is_adopted ? std::vector<bridge::FdbEntry>()
                                      : classifier_->netlink.list_fdb_entries());
  // take-over waits for the others to end before it changes the owner.
  return {problems_.begin(), problems_.end() - (failed_vms_.empty() ? 0 : 1)};
}

void AdoptedPorts::set_problems(std::vector<std::string> problems) {
  const bool is_served = classifier_ && classifier_->steering.get_owner() == bridge::kOwnerDaemon;
  failed_vms_ = is_served ? std::vector<std::string>() : list_adopted_vms();
  if (!failed_vms_.empty()) {
    problems.push_back(fmt::format(
        "the host is managed, but no classifier gives overlayd the frames of its {} adopted VMs, "
        "such as '{}'; run `overlay-adopt take-over`",
        failed_vms_.size(), failed_vms_.front()));
  } else if (!is_served && !classifier_ && needs_redirect()) {
    problems.push_back(fmt::format(
        "the host is managed, but no classifier redirects UDP port {} to its vxlan_receive_port; "
        "run `overlay-adopt take-over`",
        wire::get_vxlan_port()));
  }
  for (const std::string& problem : problems) {
    if (std::ranges::count(problems_, problem) == 0) {
      spdlog::warn("{}", problem);
    }
  }
  problems_ = std::move(problems);
}

std::string AdoptedPorts::get_error() const {
  const size_t count = std::min(problems_.size(), kMaxReportedProblemCount);
  return fmt::format(
      "{}{}", fmt::join(std::span(problems_).first(count), "; "),
      count < problems_.size() ? fmt::format("; and {} more", problems_.size() - count) : "");
}

bool AdoptedPorts::has_new_kernel_frames() {
  if (!classifier_ || !classifier_->fast_path) {
    return false;
  }
  const bridge::FastPathCounts counts = classifier_->fast_path->get_fast_path().get_counts();
  return !std::ranges::equal(std::exchange(kernel_frame_counts_, counts).counts, counts.counts);
}

void AdoptedPorts::add_counters(CounterMap& counters) const {
  if (!classifier_) {
    return;
  }
  for (const auto& [counter, name] : {std::pair{bridge::kSpoofedSource, "drop_spoofed_source"},
                                      {bridge::kDeniedByRules, "drop_policy"},
                                      {bridge::kNoPort, "drop_no_adopted_port"}}) {
    counters[name] +=
        std::atomic_ref(classifier_->steering.get_state().drop_counts[counter]).load();
  }
  counters["drop_kernel_decapsulated"] += classifier_->steering.get_kernel_frame_count();
  if (classifier_->fast_path) {
    counters["drop_unsafe_fragment"] +=
        classifier_->fast_path->get_fast_path().get_fragment_drop_count();
    counters["drop_marked"] += classifier_->fast_path->get_fast_path().get_mark_drop_count();
    const bridge::FastPathCounts frames = classifier_->fast_path->get_fast_path().get_counts();
    for (size_t index = 0; index < bridge::kFastPathCounterCount; ++index) {
      counters[bridge::kFastPathCounterNames[index]] += frames.counts[index];
    }
  }
  counters["drop_segmenter"] += segmenter_drop_count_;
}

}  // namespace overlay::daemon

#include "daemon/adopted_ports.h"

#include <spdlog/spdlog.h>

#include <atomic>

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

/// While a guest's next frame may identify its port.
constexpr protocol::Duration kEvidencePollInterval = 20ms;
constexpr protocol::Duration kRetryInterval = 200ms;

bridge::GuestLocation get_location(const schema::Vm& vm, wire::Ipv4Address address) {
  if (vm.host_address() == address) {
    return bridge::kResident;
  }
  return vm.next_host_address() == address ? bridge::kArriving : bridge::kAway;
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

}  // namespace

AdoptedPorts::Classifier::Classifier(bridge::Steering steering, AdoptedPorts& owner)
    : steering(std::move(steering)),
      leaving_guests(owner.loop_, owner.host_, netlink),
      watch(owner.loop_.watch_descriptor(monitor.get_descriptor(), [this, &owner] {
        owner.needs_links_ |= monitor.consume_changes();
        owner.needs_update_ = true;
        owner.timer_.start({});
      })) {}

AdoptedPorts::AdoptedPorts(const Config& config, EventLoop& loop, const HostResources& host,
                           std::function<bool()> is_paused)
    : config_(config),
      loop_(loop),
      host_(host),
      is_paused_(std::move(is_paused)),
      timer_(loop, [this] { handle_timer(); }) {
  // A host that is not live yet needs the classifier on its uplinks in order to hear its peers.
  needs_update_ = true;
  timer_.start({});
}

void AdoptedPorts::open_classifier() {
  classifier_.reset();
  bridge::link_adoption_record(config_.runtime_directory, config_.state_directory);
  record_ = bridge::load_adoption_record(config_.runtime_directory);
  const auto* uplink = std::get_if<io::UdpUplinkConfig>(&config_.uplink.device);
  // With the standard port, no kernel VXLAN device can be up.
  if (uplink != nullptr && uplink->vxlan_receive_port != bridge::kVxlanUdpPort) {
    std::optional<bridge::Steering> steering = bridge::Steering::find_classifier();
    if (!steering && record_) {
      spdlog::info("adopting the host again");
      bridge::Netlink netlink;
      steering = bridge::Steering::install_classifier(
          netlink, {record_->hook_type, config_.uplink.address, uplink->vxlan_receive_port,
                    bridge::kOwnerDaemon});
    }
    if (steering) {
      steering->get_state().receive_port = uplink->vxlan_receive_port;
      classifier_ = std::make_unique<Classifier>(*std::move(steering), *this);
    }
  }
  needs_classifier_ = false;
  needs_links_ = true;
}

void AdoptedPorts::refresh_links(Classifier& classifier) {
  needs_links_ |= classifier.monitor.consume_changes();
  if (!needs_links_) {
    return;
  }
  classifier.links = classifier.netlink.list_links();
  classifier.uplink_problems.clear();
  if (record_) {
    for (const int ifindex : record_->find_uplinks(classifier.links, config_.uplink.address,
                                                   classifier.uplink_problems)) {
      classifier.steering.attach_uplink(ifindex);
    }
  }
  needs_links_ = false;
}

bridge::AdoptedNetworks AdoptedPorts::collect_networks() const {
  bridge::AdoptedNetworks networks;
  const TableSet& tables = host_.state.get_tables();
  for (const auto& [key, entry] : host_.data_plane->get_ports().get_entries()) {
    const auto vm = tables.get_vms().find({key.vni, key.mac});
    const auto network = tables.get_networks().find(key.vni);
    if (entry.vm.port_type() != schema::PORT_TYPE_ADOPTED || vm == tables.get_vms().end() ||
        network == tables.get_networks().end()) {
      continue;
    }
    const auto [adopted, is_new] = networks.try_emplace(key.vni);
    if (is_new) {
      adopted->second.policy = datapath::Policy(network->second);
    }
    adopted->second.vms_by_mac[key.mac] = {
        .interface = vm->second.interface(),
        .location = get_location(vm->second, config_.uplink.address),
        .is_armed = vm->second.next_host_address() != 0,
        .tags = {vm->second.tags().begin(), vm->second.tags().end()},
        .extra_macs = {vm->second.extra_macs().begin(), vm->second.extra_macs().end()},
        .is_gateway = vm->second.is_gateway()};
    if ((vm->second.is_gateway() || !vm->second.extra_macs().empty()) &&
        adopted->second.listed_macs.empty()) {
      adopted->second.listed_macs = list_macs(tables, key.vni);
    }
  }
  return networks;
}

void AdoptedPorts::bind_ports(Classifier& classifier,
                              std::span<const bridge::FdbEntry> fdb_entries) {
  std::vector<std::string> problems = classifier.uplink_problems;
  // A restarted process leaves the ports as they are until it knows its VMs.
  if (host_.data_plane) {
    std::ranges::move(
        classifier.binder.bind_ports(classifier.links, collect_networks(), fdb_entries),
        std::back_inserter(problems));
    publish_slots();
    std::ranges::move(
        classifier.leaving_guests.follow_tables(classifier.steering, classifier.links),
        std::back_inserter(problems));
  }
  set_problems(std::move(problems));
}

void AdoptedPorts::publish_slots() {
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
    if (needs_classifier_) {
      open_classifier();
    }
    if (classifier_ && std::atomic_ref(classifier_->steering.get_state().is_being_removed).load()) {
      classifier_.reset();
      publish_slots();
    }
    if (classifier_) {
      refresh_links(*classifier_);
      bind_ports(*classifier_, {});
    } else {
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
                    bridge::kVxlanUdpPort));
  }
  refresh_links(*classifier_);
  // Afterwards the bridges' entries are no evidence: they follow from the ports' identities.
  const bool is_adopted = classifier_->steering.get_owner() == bridge::kOwnerDaemon;
  bind_ports(*classifier_, is_adopted ? std::vector<bridge::FdbEntry>()
                                      : classifier_->netlink.list_fdb_entries());
  return problems_;
}

void AdoptedPorts::set_problems(std::vector<std::string> problems) {
  for (const std::string& problem : problems) {
    if (std::ranges::count(problems_, problem) == 0) {
      spdlog::warn("{}", problem);
    }
  }
  problems_ = std::move(problems);
}

std::string AdoptedPorts::get_error() const { return problems_.empty() ? "" : problems_.front(); }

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
}

}  // namespace overlay::daemon

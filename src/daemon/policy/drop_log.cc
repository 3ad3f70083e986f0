#include "daemon/policy/drop_log.h"

#include <arpa/inet.h>
#include <spdlog/spdlog.h>

#include "common/address.h"
#include "daemon/policy/policy_store.h"
#include "schema/rule.h"
#include "schema/rule_text.h"

namespace overlay::daemon {
namespace {

/// For each collection, over all networks.
constexpr size_t kMaxLineCount = 20;
/// For each network, so that no tenant displaces another's.
constexpr size_t kMaxKeptFrameCount = 64;
constexpr size_t kMaxFormerNetworkCount = 1024;

std::string describe_flow(const policy::DropSample& sample) {
  const policy::Packet& packet = sample.packet;
  const bool is_ipv6 = packet.ether_type == wire::kEtherTypeIpv6;
  if (!is_ipv6 && packet.ether_type != wire::kEtherTypeIpv4) {
    return packet.ether_type == wire::kEtherTypeArp
               ? "arp"
               : fmt::format("ethertype 0x{:04x}", packet.ether_type);
  }
  const auto format_address = [&](size_t index) {
    std::array<char, INET6_ADDRSTRLEN> text = {};
    return std::string(::inet_ntop(is_ipv6 ? AF_INET6 : AF_INET,
                                   &sample.addresses.at(index * (is_ipv6 ? 16 : 4)), text.data(),
                                   text.size()));
  };
  const uint32_t service_class = policy::get_service_class(packet.service);
  if (service_class >= policy::kUnknownPortClass) {
    return fmt::format(
        "{}, {}", schema::describe_flow({}, format_address(0), 0, format_address(1), 0),
        packet.fragment == policy::FragmentKind::kLater ? "fragment" : "unreadable header");
  }
  return schema::describe_flow(service_class, format_address(0), packet.source_port,
                               format_address(1), packet.service & UINT16_MAX);
}

schema::DeniedFrame make_denied_frame(const policy::DropEvent& event) {
  schema::DeniedFrame frame;
  frame.set_unix_time_ms(std::chrono::system_clock::now().time_since_epoch() /
                         std::chrono::milliseconds(1));
  frame.set_vni(event.vni);
  frame.set_source_mac(event.sample.source_mac);
  frame.set_destination_mac(event.sample.destination_mac);
  frame.set_rule_id(event.rule_id);
  frame.set_is_audited(event.is_audited);
  frame.set_flow(describe_flow(event.sample));
  return frame;
}

void log_frame(const schema::DeniedFrame& frame, const TableSet& tables) {
  const auto get_vm_name = [&](uint64_t mac) {
    const auto vm = tables.get_vms().find({frame.vni(), mac});
    return vm != tables.get_vms().end() ? vm->second.name() : common::format_mac(mac);
  };
  const schema::Network& network = tables.get_networks().at(frame.vni());
  std::string cause = frame.rule_id() == schema::kDefaultRuleId
                          ? "default"
                          : "rule " + schema::format_rule_id(frame.rule_id());
  if (const auto rule = std::ranges::find(network.rules(), frame.rule_id(), schema::get_rule_id);
      rule != network.rules().end()) {
    cause +=
        fmt::format(" ({})", rule->name().empty() ? schema::describe_rule(*rule) : rule->name());
  }
  spdlog::info("network {}: {} {} from VM {} to VM {} by {}", network.name(),
               frame.is_audited() ? "would drop" : "dropped", frame.flow(),
               get_vm_name(frame.source_mac()), get_vm_name(frame.destination_mac()), cause);
}

}  // namespace

void DropLog::collect_retired_counts() {
  auto results = host_.data_plane->get_shared_state().retired_rules.take_results();
  host_.data_plane->get_policies().take_retired_counts(results.counts);
  for (const auto& [key, count] : results.counts) {
    networks_[key.first].retired_counts[key.second] += count;
  }
  retired_events_.insert(retired_events_.end(), results.events.begin(), results.events.end());
}

void DropLog::follow_tables() {
  const TableSet& tables = host_.state.get_tables();
  // A VNI is quarantined for over a second, so its next network starts without frames.
  for (auto entry = networks_.begin(); entry != networks_.end();) {
    auto& [vni, network] = *entry;
    const auto listed = tables.get_networks().find(vni);
    if (listed == tables.get_networks().end()) {
      if (!network.frames.empty() || !network.retired_counts.empty()) {
        former_networks_.emplace_back(vni, std::move(network));
      }
      entry = networks_.erase(entry);
      continue;
    }
    std::erase_if(network.retired_counts, [&](const auto& count) {
      return count.first != policy::get_default_count_id(listed->second.default_deny()) &&
             std::ranges::count(listed->second.rules(), count.first, schema::get_rule_id) == 0;
    });
    ++entry;
  }
  for (const auto& [vni, network] : tables.get_networks()) {
    networks_[vni].revision = tables.get_revision();
  }
  while (former_networks_.size() > kMaxFormerNetworkCount) {
    former_networks_.pop_front();
  }
}

void DropLog::collect_frames() {
  const TableSet& tables = host_.state.get_tables();
  collect_retired_counts();
  std::vector<policy::DropEvent> events = std::exchange(retired_events_, {});
  std::ranges::copy(host_.data_plane->take_drop_events(), std::back_inserter(events));
  std::vector<schema::DeniedFrame> frames;
  for (const policy::DropEvent& event : events) {
    std::deque<schema::DeniedFrame>& kept_frames = networks_[event.vni].frames;
    kept_frames.push_back(make_denied_frame(event));
    if (tables.get_networks().contains(event.vni)) {
      frames.push_back(kept_frames.back());
    }
    if (kept_frames.size() > kMaxKeptFrameCount) {
      kept_frames.pop_front();
    }
  }
  follow_tables();
  // A random choice gives every network lines.
  std::vector<schema::DeniedFrame> logged_frames;
  std::ranges::sample(frames, std::back_inserter(logged_frames), kMaxLineCount, generator_);
  for (const schema::DeniedFrame& frame : logged_frames) {
    log_frame(frame, tables);
  }
  if (frames.size() > logged_frames.size()) {
    spdlog::info("{} further denied flows are not logged", frames.size() - logged_frames.size());
  }
}

std::vector<std::pair<uint32_t, const DropLog::Network*>> DropLog::select_networks(
    const schema::RuleCommand& command) const {
  std::vector<std::pair<uint32_t, const Network*>> selected;
  for (const auto& [vni, network] : former_networks_) {
    if (vni == command.vni() && command.added_revision() != 0 &&
        network.revision >= command.added_revision()) {
      selected.emplace_back(vni, &network);
    }
  }
  for (const auto& [vni, network] : networks_) {
    if (command.vni() == 0 || vni == command.vni()) {
      selected.emplace_back(vni, &network);
    }
  }
  return selected;
}

schema::RuleReport DropLog::make_report(const schema::RuleCommand& command) {
  schema::RuleReport report;
  if (command.lists_denied_frames()) {
    for (const auto& [vni, network] : select_networks(command)) {
      report.mutable_denied_frames()->Add(network->frames.begin(), network->frames.end());
    }
    return report;
  }
  collect_retired_counts();
  const auto& listed_networks = host_.state.get_tables().get_networks();
  policy::RuleCounts counts;
  if (command.vni() == 0 || listed_networks.contains(command.vni())) {
    counts = host_.data_plane->collect_rule_counters();
  }
  for (const auto& [vni, network] : select_networks(command)) {
    for (const auto& [rule_id, count] : network->retired_counts) {
      counts[{vni, rule_id}] += count;
    }
  }
  for (const auto& [key, frame_count] : counts) {
    const auto [vni, rule_id] = key;
    const auto listed = listed_networks.find(vni);
    const bool is_default_deny =
        listed != listed_networks.end() ? listed->second.default_deny() : command.is_default_deny();
    if ((command.vni() == 0 || vni == command.vni()) &&
        rule_id != policy::get_default_count_id(!is_default_deny)) {
      schema::RuleCounter& counter = *report.add_counters();
      counter.set_vni(vni);
      counter.set_rule_id(rule_id == policy::get_default_count_id(is_default_deny)
                              ? schema::kDefaultRuleId
                              : rule_id);
      counter.set_frame_count(frame_count);
    }
  }
  return report;
}

}  // namespace overlay::daemon

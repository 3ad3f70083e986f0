#include "daemon/policy/drop_log.h"

#include <arpa/inet.h>
#include <spdlog/spdlog.h>

#include "common/address.h"
#include "schema/rule.h"
#include "schema/rule_text.h"

namespace overlay::daemon {
namespace {

/// For each collection, over all networks.
constexpr size_t kMaxLineCount = 20;
/// For each network, so that no tenant displaces another's.
constexpr size_t kMaxKeptFrameCount = 64;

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

void DropLog::collect_frames() {
  const TableSet& tables = host_.state.get_tables();
  // A VNI is quarantined for over a second, so its next network starts without frames.
  std::erase_if(frames_,
                [&](const auto& entry) { return !tables.get_networks().contains(entry.first); });
  std::vector<schema::DeniedFrame> frames;
  for (const policy::DropEvent& event : host_.data_plane->take_drop_events()) {
    if (tables.get_networks().contains(event.vni)) {
      std::deque<schema::DeniedFrame>& kept_frames = frames_[event.vni];
      frames.push_back(kept_frames.emplace_back(make_denied_frame(event)));
      if (kept_frames.size() > kMaxKeptFrameCount) {
        kept_frames.pop_front();
      }
    }
  }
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

schema::RuleReport DropLog::list_frames(uint32_t vni) const {
  schema::RuleReport report;
  for (const auto& [network_vni, frames] : frames_) {
    if (vni == 0 || vni == network_vni) {
      report.mutable_denied_frames()->Add(frames.begin(), frames.end());
    }
  }
  return report;
}

}  // namespace overlay::daemon

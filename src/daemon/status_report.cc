#include "daemon/status_report.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <nlohmann/json.hpp>

#include "daemon/format_names.h"
#include "daemon/policy/policy_store.h"
#include "schema/rule.h"
#include "schema/rule_text.h"

namespace overlay::daemon {
namespace {

using Json = nlohmann::ordered_json;

Json describe_assignment(const schema::Assignment& assignment) {
  return {{"epoch", assignment.epoch()},
          {"stage", get_stage_info(assignment).name},
          {"finalized", assignment.finalized()}};
}

constexpr std::array kPortPathNames = {"slow", "bridged", "bypass"};
constexpr std::array kReceivePathNames = {"slow", "stack", "direct"};
constexpr size_t kMaxListedPeerCount = 16;

/// Returns null for a VM without an adopted port.
const bridge::Selection<bridge::FastPathMode>* find_port_path(
    const std::optional<bridge::FastPathStatus>& fast_path, datapath::VmKey vm) {
  const bridge::AddressKey key = {vm.mac, vm.vni, 0};
  return fast_path && fast_path->ports.contains(key) ? &fast_path->ports.at(key) : nullptr;
}

Json describe_fast_path(const bridge::FastPathStatus& status) {
  const auto describe_reception = [](const bridge::Selection<bridge::ReceiveMode>& selection) {
    return Json{{"path", kReceivePathNames.at(selection.mode)}, {"reason", selection.reason}};
  };
  Json slow_peers = Json::object();
  for (const auto& [address, reason] : status.slow_peers) {
    if (slow_peers.size() < kMaxListedPeerCount) {
      slow_peers[common::format_ipv4(address)] = reason;
    }
  }
  return {{"receive_vxlan", describe_reception(status.vxlan_receive)},
          {"receive_geneve", describe_reception(status.geneve_receive)},
          {"peer_count", status.peer_count},
          {"slow_peer_count", status.slow_peers.size()},
          {"slow_peers", slow_peers}};
}

Json describe_ports(DataPlane& data_plane, const std::optional<bridge::FastPathStatus>& fast_path) {
  static constexpr std::array kTypeNames = {"vhost-user", "tap", "adopted"};
  static constexpr std::array kGuestStateNames = {"unknown", "attached", "detached"};
  Json result = Json::array();
  VmCounterMap counters = data_plane.collect_vm_counters();
  const auto connection_usage = data_plane.get_policies().get_connection_usage();
  for (const auto& [key, entry] : data_plane.get_ports().get_entries()) {
    result.push_back(
        {{"vm", entry.vm.name()},
         {"vni", key.vni},
         {"mac", common::format_mac(key.mac)},
         {"type", kTypeNames.at(entry.vm.port_type())},
         {"worker", entry.worker_index},
         {"guest", kGuestStateNames.at(static_cast<size_t>(entry.port->get_guest_state()))}});
    if (const auto* selection = find_port_path(fast_path, key)) {
      result.back()["path"] = kPortPathNames.at(selection->mode);
      result.back()["path_reason"] = selection->reason;
    }
    for (size_t index = 0; index < datapath::kVmCounterCount; ++index) {
      result.back()[std::string(datapath::kVmCounterInfo[index].name)] = counters[key][index];
    }
    if (const auto usage = connection_usage.find(key); usage != connection_usage.end()) {
      result.back()["connections"] = usage->second.connection_count;
      result.back()["refused_connections"] = usage->second.refused_count;
    }
  }
  return result;
}

struct RuleStatus {
  std::string network;
  std::string id;
  std::string name;
  std::string summary;
  uint64_t frame_count;
};

/// Each network with rules has them in order, and then its default.
std::vector<RuleStatus> list_rules(const HostResources& host) {
  const policy::RuleCounts counts = host.data_plane->collect_rule_counters();
  std::vector<RuleStatus> rules;
  for (const auto& [vni, network] : host.state.get_tables().get_networks()) {
    std::set<uint32_t> listed_ids;
    const auto add_rule = [&, vni = vni, &network = network](uint32_t id, const std::string& name,
                                                             std::string summary) {
      const auto count = counts.find(
          {vni, id == schema::kDefaultRuleId ? policy::get_default_count_id(network.default_deny())
                                             : id});
      // Of two equal rules, only the first decides.
      if (listed_ids.insert(id).second) {
        rules.push_back({network.name(), schema::format_rule_id(id), name, std::move(summary),
                         count != counts.end() ? count->second : 0});
      }
    };
    for (const schema::Rule& rule : network.rules()) {
      add_rule(schema::get_rule_id(rule), rule.name(), schema::describe_rule(rule));
    }
    if (!network.rules().empty() || network.default_deny()) {
      add_rule(schema::kDefaultRuleId, "", schema::describe_default(network.default_deny()));
    }
  }
  return rules;
}

Json describe_rules(const HostResources& host) {
  Json result = Json::array();
  for (const RuleStatus& rule : list_rules(host)) {
    result.push_back({{"network", rule.network},
                      {"id", rule.id},
                      {"name", rule.name},
                      {"frames", rule.frame_count},
                      {"rule", rule.summary}});
  }
  return result;
}

Json describe_peers(const std::vector<schema::PeerReport>& peers) {
  Json result = Json::array();
  for (const schema::PeerReport& peer : peers) {
    result.push_back({{"address", common::format_ipv4(peer.address())},
                      {"active_formats", get_format_names(peer.active_formats())},
                      {"is_fallback", peer.is_fallback()},
                      {"min_path_mtu", peer.min_path_mtu()}});
  }
  return result;
}

std::string format_value(const Json& value) {
  if (!value.is_structured()) {
    return value.is_string() ? value.get<std::string>() : value.dump();
  }
  std::vector<std::string> parts;
  for (const auto& item : value.items()) {
    parts.push_back((value.is_object() ? item.key() + "=" : "") + format_value(item.value()));
  }
  return fmt::to_string(fmt::join(parts, value.is_object() ? " " : ","));
}

class MetricList {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void add_family(const std::string& name, std::string_view help,
                  prometheus::MetricType type = prometheus::MetricType::Gauge) {
    families_.push_back({"overlayd_" + name, std::string(help), type, {}});
  }

  /// Adds to the last family.
  void add_sample(double value, Labels labels = {}) {
    prometheus::ClientMetric& metric = families_.back().metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = value;
  }

  void add_gauge(const std::string& name, std::string_view help, double value, Labels labels = {}) {
    add_family(name, help);
    add_sample(value, std::move(labels));
  }

  std::string serialize_families() const {
    return prometheus::TextSerializer().Serialize(families_);
  }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void add_counter_metrics(const CounterMap& counters, MetricList& metrics) {
  constexpr std::string_view kDropPrefix = "drop_";
  metrics.add_family("drops_total", "Dropped frames and packets, by reason",
                     prometheus::MetricType::Counter);
  for (const auto& [name, value] : counters) {
    if (name.starts_with(kDropPrefix)) {
      metrics.add_sample(value, {{"reason", name.substr(kDropPrefix.size())}});
    }
  }
  for (const auto& [name, value] : counters) {
    if (!name.starts_with(kDropPrefix)) {
      const auto* info =
          std::ranges::find(datapath::kCounterInfo, name, &datapath::CounterInfo::name);
      metrics.add_family(name + "_total",
                         info != datapath::kCounterInfo.end()
                             ? info->description
                             : "A counter of the ports or the uplink",
                         prometheus::MetricType::Counter);
      metrics.add_sample(value);
    }
  }
}

void add_vm_metrics(DataPlane& data_plane, MetricList& metrics) {
  VmCounterMap counters = data_plane.collect_vm_counters();
  for (size_t index = 0; index < datapath::kVmCounterCount; ++index) {
    const auto& [name, description] = datapath::kVmCounterInfo[index];
    metrics.add_family(fmt::format("vm_{}_total", name), description,
                       prometheus::MetricType::Counter);
    for (const auto& [key, entry] : data_plane.get_ports().get_entries()) {
      metrics.add_sample(counters[key][index],
                         {{"vm", entry.vm.name()}, {"vni", std::to_string(key.vni)}});
    }
  }
}

void add_rule_metrics(const HostResources& host, MetricList& metrics) {
  metrics.add_family("rule_frames_total", "Frames for this host's VMs that each rule has decided",
                     prometheus::MetricType::Counter);
  for (const RuleStatus& rule : list_rules(host)) {
    metrics.add_sample(
        rule.frame_count,
        {{"network", rule.network}, {"id", rule.id}, {"name", rule.name}, {"rule", rule.summary}});
  }
  const auto connection_usage = host.data_plane->get_policies().get_connection_usage();
  const auto add_samples = [&](auto field) {
    for (const auto& [key, entry] : host.data_plane->get_ports().get_entries()) {
      if (const auto usage = connection_usage.find(key); usage != connection_usage.end()) {
        metrics.add_sample(usage->second.*field,
                           {{"vm", entry.vm.name()}, {"vni", std::to_string(key.vni)}});
      }
    }
  };
  metrics.add_family("vm_connections",
                     "Open connections that the VM has opened in a stateful network");
  add_samples(&ConnectionUsage::connection_count);
  metrics.add_family("vm_refused_connections_total",
                     "Packets whose connection did not fit the VM's table",
                     prometheus::MetricType::Counter);
  add_samples(&ConnectionUsage::refused_count);
}

void add_fast_path_metrics(DataPlane& data_plane,
                           const std::optional<bridge::FastPathStatus>& status,
                           MetricList& metrics) {
  if (!status) {
    return;
  }
  metrics.add_family("receive_path", "1 for the path of each format's packets from the uplinks");
  for (const auto& [format, selection] :
       {std::pair("vxlan", status->vxlan_receive), {"geneve", status->geneve_receive}}) {
    metrics.add_sample(1, {{"format", format},
                           {"path", kReceivePathNames.at(selection.mode)},
                           {"reason", replace_invalid_utf8(selection.reason)}});
  }
  metrics.add_gauge("slow_peers", "Peers to which a route, filter or policy makes overlayd send",
                    status->slow_peers.size());
  metrics.add_family("vm_path", "1 for the path of each adopted VM's frames");
  for (const auto& [key, entry] : data_plane.get_ports().get_entries()) {
    if (const auto* selection = find_port_path(status, key)) {
      metrics.add_sample(1, {{"vm", entry.vm.name()},
                             {"vni", std::to_string(key.vni)},
                             {"path", kPortPathNames.at(selection->mode)},
                             {"reason", replace_invalid_utf8(selection->reason)}});
    }
  }
}

void add_peer_metrics(const std::vector<schema::PeerReport>& peers, MetricList& metrics) {
  metrics.add_family("active_peers", "Peers that were recently sent tenant frames, by format");
  for (const wire::Format format : wire::kFormats) {
    metrics.add_sample(std::ranges::count_if(peers,
                                             [&](const schema::PeerReport& peer) {
                                               return has_format(peer.active_formats(), format);
                                             }),
                       {{"format", std::string(wire::kFormatInfo[format].name)}});
  }
  metrics.add_gauge("fallback_peers", "Peers that do not answer in the preferred format",
                    std::ranges::count_if(peers, &schema::PeerReport::is_fallback));
}

}  // namespace

std::string replace_invalid_utf8(const std::string& text) {
  return Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::replace));
}

std::string format_status_json(const StatusSources& sources) {
  const auto& [config, host, status, controller_endpoint, collect_counters, fast_path] = sources;
  const auto& assignment = host.state.get_assignment();
  const auto* udp_config = std::get_if<io::UdpUplinkConfig>(&config.uplink.device);
  DataPlane* data_plane = host.data_plane.get();
  const Json document = {
      {"name", config.name},
      {"address", common::format_ipv4(config.uplink.address)},
      {"pid", ::getpid()},
      {"version", OVERLAY_VERSION},
      {"formats", get_format_names(config.uplink.formats)},
      {"vxlan_receive_port",
       udp_config != nullptr ? udp_config->get_vxlan_receive_port() : wire::get_vxlan_port()},
      {"vxlan_port", wire::get_vxlan_port()},
      {"underlay_mtu", config.underlay_mtu},
      {"dscp_classes", config.dscp_classes.get_values()},
      {"offers_port_offloads", assignment && assignment->offers_port_offloads()},
      {"is_live", data_plane != nullptr},
      {"is_connected", !controller_endpoint.empty()},
      {"controller", controller_endpoint},
      {"assignment", assignment ? describe_assignment(*assignment) : Json()},
      {"confirmed_assignment", status.has_confirmed_assignment()
                                   ? describe_assignment(status.confirmed_assignment())
                                   : Json()},
      {"open_formats", get_format_names(status.open_formats())},
      {"applied_revision", status.applied_revision()},
      {"saved_revision", status.saved_revision()},
      {"error", status.error()},
      {"fast_path", fast_path ? describe_fast_path(*fast_path) : Json()},
      {"ports", data_plane != nullptr ? describe_ports(*data_plane, fast_path) : Json::array()},
      {"rules", data_plane != nullptr ? describe_rules(host) : Json::array()},
      {"peers",
       data_plane != nullptr ? describe_peers(data_plane->summarize_peers()) : Json::array()},
      {"counters", data_plane != nullptr ? collect_counters() : CounterMap()}};
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string format_saved_state_json(const std::optional<SavedState>& saved) {
  const schema::TableUpdate& tables =
      saved ? saved->tables : schema::TableUpdate::default_instance();
  return Json{{"assignment", saved ? describe_assignment(saved->assignment) : Json()},
              {"revision", tables.revision()},
              {"host_count", tables.hosts_size()},
              {"network_count", tables.networks_size()},
              {"vm_count", tables.vms_size()}}
      .dump();
}

std::string format_status_text(const std::string& status_json) {
  const Json document = Json::parse(status_json);
  std::string text;
  for (const auto& [key, value] : document.items()) {
    const bool has_names = value.is_object() && (key == "counters" || key == "fast_path");
    if (!has_names && key != "ports" && key != "rules" && key != "peers") {
      text += fmt::format("{:<22}{}\n", key, format_value(value));
      continue;
    }
    text += key + "\n";
    for (const auto& [name, element] : value.items()) {
      if (!has_names) {
        text += fmt::format("  {}\n", format_value(element));
      } else if (element != 0 && !element.empty()) {
        text += fmt::format("  {:<28}{}\n", name, format_value(element));
      }
    }
  }
  return text;
}

std::string format_metrics(const StatusSources& sources) {
  const auto& [config, host, status, controller_endpoint, collect_counters, fast_path] = sources;
  MetricList metrics;
  metrics.add_gauge(
      "build_info", "The host's name and build", 1,
      {{"host", config.name},
       {"version", OVERLAY_VERSION},
       {"formats", fmt::to_string(fmt::join(get_format_names(config.uplink.formats), ","))}});
  metrics.add_gauge("live", "1 if the host forwards", host.data_plane != nullptr);
  metrics.add_gauge("controller_connected", "1 if the host has a controller",
                    !controller_endpoint.empty());
  metrics.add_gauge("assignment_confirmed", "1 if the assigned stage is saved and in effect",
                    status.has_confirmed_assignment());
  metrics.add_gauge("error", "1 if the state cannot be saved or a port cannot be created",
                    !status.error().empty());
  metrics.add_gauge("applied_revision", "The table revision in effect", status.applied_revision());
  metrics.add_gauge("saved_revision", "The table revision on disk", status.saved_revision());
  if (const auto& assignment = host.state.get_assignment()) {
    metrics.add_family("stage", "1 for the assigned stage");
    for (const protocol::StageInfo& stage : protocol::kStageInfo) {
      metrics.add_sample(&stage == &get_stage_info(*assignment),
                         {{"stage", std::string(stage.name)}});
    }
  }
  if (host.data_plane) {
    metrics.add_gauge("ports", "VM ports", host.data_plane->get_ports().get_entries().size());
    add_vm_metrics(*host.data_plane, metrics);
    add_rule_metrics(host, metrics);
    add_fast_path_metrics(*host.data_plane, fast_path, metrics);
    add_peer_metrics(host.data_plane->summarize_peers(), metrics);
    add_counter_metrics(sources.collect_counters(), metrics);
  }
  return metrics.serialize_families();
}

}  // namespace overlay::daemon

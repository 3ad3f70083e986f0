#include "lab/traffic/plan.h"

#include "common/address.h"
#include "common/file.h"
#include "lab/traffic/workload.h"

namespace overlay::traffic {
namespace {

constexpr int kPlanVersion = 1;
constexpr uint32_t kDefaultUnderlayMtu = 1600;

template <typename Parser>
auto parse_address(const Json& text, Parser parse) {
  const auto address = parse(text.get<std::string>());
  if (!address) {
    throw common::InputError(fmt::format("{} is not a valid address", text.dump()));
  }
  return *address;
}

std::optional<uint32_t> find_tag(const Json& rule, const char* key) {
  return rule.contains(key) && !rule[key].is_null() ? std::optional(rule[key].get<uint32_t>())
                                                    : std::nullopt;
}

void add_host(Plan& plan, const Json& host) {
  reject_unknown_keys(host, "a host", {"name", "address", "underlay_mtu"});
  plan.host_names.add_name(host.at("name"));
  plan.hosts.push_back({host.at("name"), parse_address(host.at("address"), common::parse_ipv4),
                        host.value("underlay_mtu", plan.underlay_mtu)});
}

void add_network(Plan& plan, const Json& network) {
  reject_unknown_keys(network, "a network",
                      {"name", "vni", "rules", "default_deny", "omit_tags_to_fit", "loss_repair"});
  std::vector<Rule> rules;
  for (const Json& rule : network.value("rules", Json::array())) {
    reject_unknown_keys(rule, "a rule", {"source_tag", "destination_tag", "allow"});
    rules.push_back(
        {find_tag(rule, "source_tag"), find_tag(rule, "destination_tag"), rule.at("allow")});
  }
  plan.network_names.add_name(network.at("name"));
  plan.networks.push_back({network.at("name"), network.at("vni"), std::move(rules),
                           network.value("default_deny", false),
                           network.value("omit_tags_to_fit", false),
                           network.value("loss_repair", false)});
}

void add_vm(Plan& plan, const Json& vm) {
  reject_unknown_keys(vm, "a VM",
                      {"name", "network", "host", "mac", "ip", "tags", "present", "background"});
  const uint32_t network = plan.network_names.get_index(vm.at("network"));
  plan.networks[network].vms.push_back(plan.vms.size());
  plan.vm_names.add_name(vm.at("name"));
  plan.vms.push_back({vm.at("name"), network, plan.host_names.get_index(vm.at("host")),
                      parse_address(vm.at("mac"), common::parse_mac),
                      parse_address(vm.at("ip"), common::parse_ipv4), vm.value("tags", Tags()),
                      vm.value("present", true), vm.value("background", true)});
}

}  // namespace

void NameIndex::add_name(const std::string& name) {
  if (!indexes_.emplace(name, indexes_.size()).second) {
    throw common::InputError(fmt::format("{} '{}' is defined twice", object_name_, name));
  }
}

uint32_t NameIndex::get_index(const Json& name) const {
  const auto entry = indexes_.find(name.get<std::string>());
  if (entry == indexes_.end()) {
    throw common::InputError(fmt::format("{} {} is not in the plan", object_name_, name.dump()));
  }
  return entry->second;
}

Plan parse_plan(const Json& document) {
  reject_unknown_keys(document, "the plan",
                      {"version", "seed", "duration_s", "underlay_mtu", "latency_sample_limit",
                       "hosts", "networks", "vms", "background", "streams"});
  if (document.at("version") != kPlanVersion) {
    throw common::InputError(fmt::format("version is {}, but only {} is supported",
                                         document["version"].dump(), kPlanVersion));
  }
  Plan plan;
  plan.seed = document.value("seed", uint64_t{0});
  plan.underlay_mtu = document.value("underlay_mtu", kDefaultUnderlayMtu);
  for (const Json& host : document.at("hosts")) {
    add_host(plan, host);
  }
  for (const Json& network : document.at("networks")) {
    add_network(plan, network);
  }
  for (const Json& vm : document.at("vms")) {
    add_vm(plan, vm);
  }
  expand_workload(plan, document);
  for (const Channel& channel : plan.channels) {
    plan.digest = mix_bits(plan.digest + channel.seed + channel.source_vm) + channel.destination_vm;
  }
  return plan;
}

Plan load_plan(const std::filesystem::path& path) {
  try {
    return parse_plan(Json::parse(common::read_file(path)));
  } catch (const std::exception& error) {
    throw common::InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace overlay::traffic

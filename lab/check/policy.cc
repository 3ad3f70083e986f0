#include "lab/check/policy.h"

namespace overlay::check {
namespace {

bool matches_tag(const std::optional<uint32_t>& tag, const Tags& tags) {
  return !tag || std::ranges::find(tags, *tag) != tags.end();
}

bool is_allowed(const traffic::Network& network, const Tags& source, const Tags& destination) {
  for (const traffic::Rule& rule : network.rules) {
    if (matches_tag(rule.source_tag, source) && matches_tag(rule.destination_tag, destination)) {
      return rule.is_allowed;
    }
  }
  return !network.is_default_deny;
}

bool may_be_unmanaged(const Run& run, const HostList& hosts, const Interval& interval) {
  return std::ranges::any_of(
      hosts, [&](uint32_t host) { return run.history.may_be_unmanaged(host, interval); });
}

}  // namespace

Verdicts get_verdicts(const Run& run, const Channel& channel, uint32_t receiver,
                      const Interval& interval) {
  const uint32_t network_index = run.plan.vms[channel.source_vm].network;
  const traffic::Network& network = run.plan.networks[network_index];
  if (run.plan.vms[receiver].network != network_index) {
    return {.may_deny = true};
  }
  const HostList source_hosts = run.history.find_hosts(channel.source_vm, interval);
  if (channel.kind == traffic::FrameKind::kSpoofed) {
    return {.may_allow = may_be_unmanaged(run, source_hosts, interval), .may_deny = true};
  }
  if (network.rules.empty() && !network.is_default_deny) {
    return {.may_allow = true};
  }
  HostList hosts = run.history.find_hosts(receiver, interval);
  // An unmanaged host enforces no rules.
  Verdicts verdicts = {.may_allow = may_be_unmanaged(run, hosts, interval)};
  hosts.insert(hosts.end(), source_hosts.begin(), source_hosts.end());
  for (const Tags* source : run.history.find_tags(channel.source_vm, hosts, interval)) {
    for (const Tags* destination : run.history.find_tags(receiver, hosts, interval)) {
      (is_allowed(network, *source, *destination) ? verdicts.may_allow : verdicts.may_deny) = true;
    }
  }
  return verdicts;
}

}  // namespace overlay::check

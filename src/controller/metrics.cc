#include "controller/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "controller/status.h"
#include "controller/transport/path_evidence.h"
#include "datapath/counters.h"

namespace overlay::controller {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  /// A name that ends in _total is a counter, and any other a gauge.
  void add_sample(const std::string& name, std::string_view help, double value,
                  Labels labels = {}) {
    const auto [index, is_new] = indexes_.try_emplace(name, families_.size());
    if (is_new) {
      families_.push_back({"overlay_" + name, std::string(help),
                           name.ends_with("_total") ? prometheus::MetricType::Counter
                                                    : prometheus::MetricType::Gauge});
    }
    prometheus::ClientMetric& metric = families_[index->second].metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = value;
  }

  std::string format() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string, size_t> indexes_;
};

void add_fleet_metrics(const api::FleetStatus& status, MetricSet& metrics) {
  metrics.add_sample("inventory_revision", "Revision of the inventory", status.revision());
  metrics.add_sample("inventory_stale", "1 if tables are withheld after a restore",
                     status.is_inventory_stale());
  metrics.add_sample("networks", "Networks in the inventory", status.network_count());
  metrics.add_sample("vms", "VMs in the inventory", status.vm_count());
  metrics.add_sample("moving_vms", "VMs with two locations", status.moving_vms_size());
  metrics.add_sample("quarantined_vnis", "VNIs that cannot be reused yet",
                     status.quarantined_vnis_size());
  metrics.add_sample("connected_agents", "Hosts whose agent is connected",
                     std::ranges::count_if(status.hosts(), &api::HostState::is_agent_connected));
  metrics.add_sample("finalized", "1 after finalize", status.is_finalized());
  for (const char* state : {"none", "running", "paused", "aborted", "completed"}) {
    metrics.add_sample("rollout_state", "1 for the state of the rollout in waves",
                       status.rollout().state() == state, {{"state", state}});
  }
  for (const std::string& cause : std::vector<std::string>{"unmanaged", "old_release"}) {
    const auto warning = std::ranges::find(status.rule_warnings(), cause, &api::RuleWarning::cause);
    metrics.add_sample("hosts_with_unenforced_rules",
                       "Hosts that do not enforce some rules as they are written, up to 1,000",
                       warning != status.rule_warnings().end() ? warning->hosts_size() : 0,
                       {{"cause", cause}});
  }
  std::map<std::string, size_t> host_counts = {{"unconfirmed", 0}, {"unmanaged", 0}};
  for (const protocol::StageInfo& stage : protocol::kStageInfo) {
    host_counts[std::string(stage.name)];
  }
  for (const api::HostState& host : status.hosts()) {
    const std::string stage = host.is_confirmed() ? host.confirmed_stage() : "unconfirmed";
    ++host_counts[host.is_managed() ? stage : "unmanaged"];
  }
  for (const auto& [stage, count] : host_counts) {
    metrics.add_sample("hosts", "Hosts by the stage that they have confirmed", count,
                       {{"stage", stage}});
  }
  for (const std::string& reason : std::vector<std::string>{
           "absent", "unconfirmed", "error", "lacks_" + get_format_name(wire::kNewFormat),
           "unmanaged", "needs_readback", "checking_paths", "blocked_path", "unreachable"}) {
    metrics.add_sample("blocking_hosts", "Hosts that the rollout is waiting for",
                       std::ranges::count(status.blockers(), reason, &api::Blocker::reason),
                       {{"reason", reason}});
  }
}

void add_path_metrics(const api::FleetStatus& status, MetricSet& metrics) {
  // By symptom, scope, rack and host. Single pairs are summed, to bound the number of series.
  std::map<std::array<std::string, 4>, uint64_t> pair_counts;
  for (const std::string_view symptom : kSymptomNames) {
    pair_counts[{std::string(symptom), "other"}];
  }
  for (const api::PathFinding& finding : status.path_findings()) {
    std::array<std::string, 4> key = {finding.symptom(), "other"};
    if (finding.scope() != "pair") {
      key = {finding.symptom(), finding.scope(), finding.rack(),
             finding.hosts_size() == 1 ? finding.hosts(0) : ""};
    }
    pair_counts[key] += finding.pair_count();
  }
  for (const auto& [key, count] : pair_counts) {
    metrics.add_sample(
        "failing_pairs", "Host pairs with traffic that fail, by the end that they share", count,
        {{"symptom", key[0]}, {"scope", key[1]}, {"rack", key[2]}, {"host", key[3]}});
  }
}

void add_host_metrics(const api::HostState& host, const schema::HostCounters* report,
                      MetricSet& metrics) {
  const prometheus::ClientMetric::Label host_label = {"host", host.name()};
  metrics.add_sample("host_connected", "1 if the managed host is connected to a controller",
                     host.is_connected(), {host_label});
  metrics.add_sample("host_error", "1 if the host reports an error, such as a blocked port",
                     !host.error().empty(), {host_label});
  if (report == nullptr) {
    return;
  }
  metrics.add_sample("host_fallback_peers",
                     "Peers toward which the host uses the old format instead of the new",
                     report->fallback_count(), {host_label});
  metrics.add_sample("host_unreachable_peers", "Peers toward which the host loses every frame",
                     report->unreachable_count(), {host_label});
  metrics.add_sample("host_bad_paths", "Underlay paths that the host finds dead, narrow or slow",
                     report->bad_path_count(), {host_label});
  // Reports omit zeros, but increase() needs the sample before a counter's first event.
  std::map<std::string, uint64_t> counters(report->counters().begin(), report->counters().end());
  for (const datapath::CounterInfo& counter : datapath::kCounterInfo) {
    counters.try_emplace(std::string(counter.name));
  }
  constexpr std::string_view kDropPrefix = "drop_";
  for (const auto& [name, value] : counters) {
    if (name.starts_with(kDropPrefix)) {
      metrics.add_sample("host_drops_total", "Frames and packets dropped, by reason", value,
                         {host_label, {"reason", name.substr(kDropPrefix.size())}});
    } else {
      metrics.add_sample("host_events_total", "Datapath events other than drops", value,
                         {host_label, {"event", name}});
    }
  }
}

}  // namespace

std::string format_metrics(const Replica& replica) {
  const api::FleetStatus status = make_status(replica);
  MetricSet metrics;
  metrics.add_sample("controller_commits_total", "Decisions that this replica committed",
                     replica.get_commit_count());
  metrics.add_sample("controller_conflicts_total",
                     "Decisions that this replica made again because another one committed first",
                     replica.get_conflict_count());
  metrics.add_sample("store_available", "1 if etcd accepts the reads and writes of this replica",
                     status.is_store_available());
  // The last known state would mask what the other replicas report.
  if (!status.is_store_available()) {
    return metrics.format();
  }
  add_fleet_metrics(status, metrics);
  add_path_metrics(status, metrics);
  const auto counters = replica.get_directory().get_counters();
  for (const api::HostState& host : status.hosts()) {
    if (host.is_managed()) {
      const auto report = counters.find(host.name());
      add_host_metrics(host, report != counters.end() ? report->second.get() : nullptr, metrics);
    }
  }
  return metrics.format();
}

}  // namespace overlay::controller

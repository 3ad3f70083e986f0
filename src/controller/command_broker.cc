#include "controller/command_broker.h"

#include <absl/random/random.h>
#include <fmt/format.h>

namespace overlay::controller {
namespace {

const std::string kCommandKeyPrefix = "command/";
const std::string kResultKeyPrefix = "result/";

constexpr auto kPresencePollInterval = std::chrono::milliseconds(100);

/// A host lists the paths of every lane, whichever it has probed.
schema::ProbeSummary summarize_probe(const schema::PeerReport& peer, uint32_t lane_count) {
  schema::ProbeSummary summary;
  summary.set_address(peer.address());
  summary.mutable_path_mtus()->Resize(wire::kFormatCount, 0);
  std::map<uint32_t, wire::FormatSet> answering_formats_by_worker;
  for (const schema::PathReport& path : peer.paths()) {
    if (path.format() >= wire::kFormatCount || path.lane() % wire::kLaneCount >= lane_count) {
      continue;
    }
    wire::FormatSet& formats = answering_formats_by_worker[path.lane() / wire::kLaneCount];
    if (path.path_mtu() == 0) {
      summary.add_silent_paths(path.lane() * wire::kFormatCount + path.format());
      continue;
    }
    formats |= wire::to_set(static_cast<wire::Format>(path.format()));
    uint32_t& mtu = summary.mutable_path_mtus()->at(static_cast<int>(path.format()));
    mtu = mtu == 0 ? path.path_mtu() : std::min(mtu, path.path_mtu());
  }
  std::ranges::sort(*summary.mutable_silent_paths());
  wire::FormatSet passing_formats = answering_formats_by_worker.empty() ? 0 : wire::kAllFormats;
  for (const auto& [worker, formats] : answering_formats_by_worker) {
    passing_formats &= formats;
  }
  summary.set_blocked_formats(wire::kAllFormats & ~passing_formats);
  return summary;
}

/// Whether the host still has the connection that it had in `before`.
bool has_same_connection(const Presence& before, const Presence& now, const std::string& name) {
  return before.contains(name) && now.contains(name) &&
         before.get_members().at(name).host.join_order() ==
             now.get_members().at(name).host.join_order();
}

}  // namespace

std::map<std::string, schema::RemoteResult> CommandBroker::run_commands(
    const std::map<std::string, schema::Command>& commands_by_host, Clock::duration timeout) {
  absl::BitGen generator;
  std::map<std::string, std::string> hosts_by_id;
  store::EphemeralStore::Values values;
  const Clock::time_point deadline = Clock::now() + timeout;
  const std::shared_ptr<const Presence> first_presence = directory_.get_presence();
  std::unique_lock lock(mutex_);
  for (const auto& [host_name, command] : commands_by_host) {
    schema::RemoteCommand remote;
    remote.set_host_name(host_name);
    (*remote.mutable_command() = command).set_id(absl::Uniform<uint64_t>(generator));
    const std::string id = std::to_string(remote.command().id());
    values[kCommandKeyPrefix + id] = remote.SerializeAsString();
    hosts_by_id[id] = host_name;
    awaited_results_[id];
  }
  set_values_(std::exchange(values, {}));
  const auto is_finished = [&] {
    return is_cancelled_ || std::ranges::all_of(hosts_by_id, [&](const auto& entry) {
             return awaited_results_[entry.first].has_value();
           });
  };
  while (!has_result_.wait_for(lock, kPresencePollInterval, is_finished) &&
         Clock::now() < deadline) {
    const std::shared_ptr<const Presence> presence = directory_.get_presence();
    for (const auto& [id, host_name] : hosts_by_id) {
      if (!awaited_results_[id] && !has_same_connection(*first_presence, *presence, host_name)) {
        awaited_results_[id].emplace().set_error("its connection ended");
      }
    }
  }

  schema::RemoteResult timeout_result;
  timeout_result.set_error(
      fmt::format("no answer within {} s", std::chrono::duration<double>(timeout).count()));
  std::map<std::string, schema::RemoteResult> results;
  for (const auto& [id, host_name] : hosts_by_id) {
    results[host_name] = std::move(awaited_results_.extract(id).mapped()).value_or(timeout_result);
    values[kCommandKeyPrefix + id] = std::nullopt;
  }
  set_values_(values);
  if (is_cancelled_) {
    throw store::StoreUnavailable("the controller is stopping");
  }
  return results;
}

void CommandBroker::cancel_commands() {
  const std::scoped_lock lock(mutex_);
  is_cancelled_ = true;
  has_result_.notify_all();
}

void CommandBroker::apply_updates(const std::vector<store::EphemeralStore::Update>& updates,
                                  bool is_snapshot) {
  const std::scoped_lock lock(mutex_);
  std::set<std::string> withdrawn_ids;
  if (is_snapshot) {
    for (const auto& [id, command] : forwarded_commands_) {
      withdrawn_ids.insert(id);
    }
  }
  for (const store::EphemeralStore::Update& update : updates) {
    const std::string id = update.key.substr(update.key.find('/') + 1);
    if (update.key.starts_with(kCommandKeyPrefix) && update.value) {
      withdrawn_ids.erase(id);
      forward_command(id, *update.value);
    } else if (update.key.starts_with(kCommandKeyPrefix)) {
      withdrawn_ids.insert(id);
    } else if (update.key.starts_with(kResultKeyPrefix) && update.value &&
               awaited_results_.contains(id)) {
      awaited_results_[id].emplace().ParseFromString(*update.value);
      has_result_.notify_all();
    }
  }
  for (const std::string& id : withdrawn_ids) {
    if (forwarded_commands_.erase(id) != 0) {
      set_values_({{kResultKeyPrefix + id, std::nullopt}});
    }
  }
}

void CommandBroker::forward_command(const std::string& id, const std::string& value) {
  schema::RemoteCommand remote;
  const auto stream = remote.ParseFromString(value) ? find_stream_(remote.host_name()) : nullptr;
  const uint32_t lane_count = remote.command().probe().lane_count();
  const ForwardedCommand command = {remote.host_name(),
                                    lane_count != 0 ? lane_count : uint32_t{wire::kLaneCount}};
  if (stream != nullptr && forwarded_commands_.emplace(id, command).second) {
    schema::ControllerMessage message;
    *message.mutable_command() = remote.command();
    stream->send(std::move(message));
  }
}

void CommandBroker::on_command_result(const std::string& host_name, schema::CommandResult result) {
  const std::string id = std::to_string(result.id());
  std::unique_lock lock(mutex_);
  const auto command = forwarded_commands_.find(id);
  if (command == forwarded_commands_.end() || command->second.host_name != host_name) {
    return;
  }
  const uint32_t lane_count = command->second.probed_lane_count;
  lock.unlock();
  schema::RemoteResult remote;
  remote.set_error(result.error());
  for (const schema::PeerReport& peer : result.peers()) {
    *remote.add_probes() = summarize_probe(peer, lane_count);
  }
  *remote.mutable_reachability() = std::move(*result.mutable_reachability());
  *remote.mutable_trace() = std::move(*result.mutable_trace());
  if (const size_t size = remote.ByteSizeLong(); size > store::kMaxValueSize / 2) {
    remote.Clear();
    remote.set_error(fmt::format("the result of {} bytes is too large", size));
  }
  lock.lock();
  if (forwarded_commands_.contains(id)) {
    set_values_({{kResultKeyPrefix + id, remote.SerializeAsString()}});
  }
}

}  // namespace overlay::controller

#include "controller/command_broker.h"

#include <absl/random/random.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace overlay::controller {
namespace {

const std::string kCommandKeyPrefix = "command/";
const std::string kResultKeyPrefix = "result/";
const std::string kEmptyResultsKeyPrefix = "empty-results/";
/// Bounds the size of a value.
constexpr int kMaxFurtherHostCount = 1023;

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
  std::map<uint64_t, std::string> hosts_by_id;
  std::deque<schema::RemoteCommand> remote_commands;
  absl::flat_hash_map<std::string, schema::RemoteCommand*> remote_commands_by_content;
  for (const auto& [host_name, command] : commands_by_host) {
    schema::RemoteCommand*& remote = remote_commands_by_content[command.SerializeAsString()];
    // EmptyResults cannot hold the results of the other kinds.
    if (remote != nullptr && (command.has_reachability() || command.has_rules()) &&
        remote->further_host_names_size() < kMaxFurtherHostCount) {
      remote->add_further_host_names(host_name);
    } else {
      remote = &remote_commands.emplace_back();
      remote->set_host_name(host_name);
      (*remote->mutable_command() = command).set_id(absl::Uniform<uint64_t>(generator) / 2);
    }
    hosts_by_id[remote->command().id() + remote->further_host_names_size()] = host_name;
  }
  Values values;
  for (const schema::RemoteCommand& remote : remote_commands) {
    values[kCommandKeyPrefix + std::to_string(remote.command().id())] = remote.SerializeAsString();
  }
  const Clock::time_point deadline = Clock::now() + timeout;
  const std::shared_ptr<const Presence> first_presence = directory_.get_presence();
  std::unique_lock lock(mutex_);
  for (const auto& [id, host_name] : hosts_by_id) {
    awaited_results_[id];
  }
  set_values_(values);
  const auto is_finished = [&] {
    return is_cancelled_ || std::ranges::all_of(hosts_by_id, [&](const auto& entry) {
             return awaited_results_[entry.first].has_value();
           });
  };
  std::string store_error;
  while (!has_result_.wait_for(lock, kPresencePollInterval, is_finished)) {
    store_error = get_write_error_();
    if (!store_error.empty() || Clock::now() >= deadline) {
      break;
    }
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
  }
  for (auto& [key, value] : values) {
    value.reset();
  }
  set_values_(values);
  if (is_cancelled_) {
    throw store::StoreUnavailable("the controller is stopping");
  }
  if (!store_error.empty()) {
    throw store::StoreUnavailable(store_error);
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
  std::set<uint64_t> withdrawn_ids;
  if (is_snapshot) {
    for (const auto& [id, results] : empty_results_) {
      withdrawn_ids.insert(id);
    }
  }
  for (const store::EphemeralStore::Update& update : updates) {
    uint64_t id = 0;
    if (!absl::SimpleAtoi(update.key.substr(update.key.find('/') + 1), &id)) {
      continue;
    }
    if (update.key.starts_with(kCommandKeyPrefix) && update.value) {
      withdrawn_ids.erase(id);
      forward_command(*update.value);
    } else if (update.key.starts_with(kCommandKeyPrefix)) {
      withdrawn_ids.insert(id);
    } else if (update.key.starts_with(kResultKeyPrefix) && update.value) {
      set_result(id, *update.value);
    } else if (schema::EmptyResults results; update.key.starts_with(kEmptyResultsKeyPrefix) &&
                                             update.value &&
                                             results.ParseFromString(*update.value)) {
      for (const uint32_t offset : results.id_offsets()) {
        set_result(id + offset, {});
      }
    }
  }
  for (const uint64_t id : withdrawn_ids) {
    withdraw_command(id);
  }
}

void CommandBroker::set_result(uint64_t id, const std::string& value) {
  if (const auto entry = awaited_results_.find(id); entry != awaited_results_.end()) {
    entry->second.emplace().ParseFromString(value);
    has_result_.notify_all();
  }
}

void CommandBroker::forward_command(const std::string& value) {
  schema::RemoteCommand remote;
  if (!remote.ParseFromString(value)) {
    return;
  }
  const uint64_t first_id = remote.command().id();
  const uint32_t lane_count = remote.command().probe().lane_count();
  for (int offset = 0; offset <= remote.further_host_names_size(); ++offset) {
    const ForwardedCommand command = {
        offset == 0 ? remote.host_name() : remote.further_host_names(offset - 1),
        lane_count != 0 ? lane_count : uint32_t{wire::kLaneCount}, first_id};
    const auto stream = find_stream_(command.host_name);
    if (stream != nullptr && forwarded_commands_.emplace(first_id + offset, command).second) {
      empty_results_.try_emplace(first_id);
      schema::ControllerMessage message;
      (*message.mutable_command() = remote.command()).set_id(first_id + offset);
      stream->send(std::move(message));
    }
  }
}

void CommandBroker::withdraw_command(uint64_t first_id) {
  if (empty_results_.erase(first_id) == 0) {
    return;
  }
  Values values = {{kEmptyResultsKeyPrefix + std::to_string(first_id), std::nullopt}};
  for (auto entry = forwarded_commands_.lower_bound(first_id);
       entry != forwarded_commands_.end() && entry->second.first_id == first_id;
       entry = forwarded_commands_.erase(entry)) {
    values[kResultKeyPrefix + std::to_string(entry->first)] = std::nullopt;
  }
  set_values_(values);
}

void CommandBroker::on_command_result(const std::string& host_name, schema::CommandResult result) {
  const uint64_t id = result.id();
  std::unique_lock lock(mutex_);
  const auto command = forwarded_commands_.find(id);
  if (command == forwarded_commands_.end() || command->second.host_name != host_name) {
    return;
  }
  const uint32_t lane_count = command->second.probed_lane_count;
  const uint64_t first_id = command->second.first_id;
  if (id != first_id && result.error().empty() && result.reachability().ByteSizeLong() == 0 &&
      result.rules().ByteSizeLong() == 0) {
    schema::EmptyResults& results = empty_results_[first_id];
    results.add_id_offsets(id - first_id);
    forwarded_commands_.erase(command);
    return set_values_(
        {{kEmptyResultsKeyPrefix + std::to_string(first_id), results.SerializeAsString()}});
  }
  lock.unlock();
  schema::RemoteResult remote;
  remote.set_error(result.error());
  for (const schema::PeerReport& peer : result.peers()) {
    *remote.add_probes() = summarize_probe(peer, lane_count);
  }
  *remote.mutable_reachability() = std::move(*result.mutable_reachability());
  *remote.mutable_rules() = std::move(*result.mutable_rules());
  *remote.mutable_trace() = std::move(*result.mutable_trace());
  if (const size_t size = remote.ByteSizeLong(); size > store::kMaxValueSize / 2) {
    remote.Clear();
    remote.set_error(fmt::format("the result of {} bytes is too large", size));
  }
  lock.lock();
  if (forwarded_commands_.contains(id)) {
    set_values_({{kResultKeyPrefix + std::to_string(id), remote.SerializeAsString()}});
  }
}

}  // namespace overlay::controller

#include "controller/membership/host_sessions.h"

#include <spdlog/spdlog.h>

#include "controller/membership/host_admission.h"
#include "inventory/validation.h"
#include "protocol/generation.h"
#include "protocol/migration/move_steps.h"

namespace overlay::controller {
namespace {

/// etcd's cost is mostly per key, so few shards are cheaper although each write is larger.
constexpr size_t kShardCount = 8;
/// Ticks are counted, not timed, so that a pause of this replica is not blamed on the host.
constexpr uint32_t kTickMs = 100;
constexpr uint32_t kDefaultMaxSilenceMs = 7000;
constexpr size_t kMaxErrorLength = 300;
/// The pause after the updates that only tell a witness of another host's revision, for each one.
/// There can be four for each affected host, and no change waits for them.
constexpr auto kWitnessPausePerHost = std::chrono::microseconds(500);
constexpr Clock::duration kMaxWitnessPause = std::chrono::milliseconds(500);
/// Each host may list this many, and a shard lists kMaxFurtherFailedVmCount more.
constexpr int kMaxFailedVmCount = 64;
constexpr size_t kMaxFurtherFailedVmCount = 2048;
constexpr size_t kMaxUrgentTelemetryKeyCount = 16;
/// This many hosts of each replica receive a revision that changes no connected host's tables.
constexpr size_t kRevisionHolderCount = 4;

size_t select_shard(const std::string& host_name) {
  return std::hash<std::string>()(host_name) % kShardCount;
}

/// Does not split a UTF-8 sequence, because protobuf refuses invalid strings.
std::string truncate_text(const std::string& text, size_t max_length) {
  size_t length = std::min(text.size(), max_length);
  while (length < text.size() && length > 0 && (text[length] & 0xC0) == 0x80) {
    --length;
  }
  return text.substr(0, length);
}

/// False if the host was removed, or another of its processes has joined since.
bool is_current_process(const FleetState& state, const schema::Hello& hello) {
  if (is_agent(hello)) {
    return state.inventory.find_host(hello.host_name()) != nullptr;
  }
  const auto process = state.processes.find(hello.host_name());
  return process != state.processes.end() && process->second.incarnation() == hello.incarnation() &&
         state.rollout.hosts.at(hello.host_name()).build_formats == hello.build_formats();
}

/// True if a single run of an agent has reported, and the store has its acknowledgement.
bool is_run_finished(const FleetState& state, const schema::Hello& hello,
                     const schema::HostStatus& status) {
  const inventory::HostEntry* host = state.inventory.find_host(hello.host_name());
  return hello.agent_mode() == schema::AGENT_MODE_SINGLE_RUN && status.applied_revision() != 0 &&
         host != nullptr && host->acknowledged_revision >= status.acknowledged_revision();
}

/// The networks for which an agent's host has a device but no VM, without their contents.
std::string encode_idle_networks(const inventory::Inventory& inventory,
                                 const inventory::HostEntry& host, const schema::Hello& hello) {
  schema::TableUpdate update;
  for (const schema::Network& network : hello.networks()) {
    if (inventory.find_network(network.vni()) != nullptr && !host.vnis.contains(network.vni())) {
      update.add_networks()->set_vni(network.vni());
    }
  }
  return update.SerializeAsString();
}

inventory::AddressSet find_witnesses(const inventory::Inventory& inventory,
                                     const inventory::AddressSet& addresses) {
  inventory::AddressSet witnesses;
  for (const uint32_t address : addresses) {
    if (const inventory::HostEntry* host = inventory.find_host(address)) {
      for (const inventory::HostEntry* witness : inventory.find_witnesses(*host)) {
        witnesses.insert(witness->host.address());
      }
    }
  }
  return witnesses;
}

/// For a host that joined before the recovery began. This store has replaced its tables since its
/// Hello, so its armed moves are the store's.
void record_armed_moves(const schema::Hello& hello, Decision& decision) {
  const FleetState& state = decision.state;
  if (hello.table_revision() == 0 || !is_current_process(state, hello) ||
      state.processes.at(hello.host_name()).has_armed_moves()) {
    return;
  }
  schema::HostProcess process = state.processes.at(hello.host_name());
  for (const auto& [name, move] : state.inventory.get_moves()) {
    const schema::Vm& vm = *state.inventory.find_vm(name);
    if (vm.next_host_address() != 0 &&
        (vm.host_address() == hello.address() || vm.next_host_address() == hello.address())) {
      *process.mutable_armed_moves()->add_vms() = vm;
    }
  }
  if (process.has_armed_moves()) {
    *decision.change.add_processes() = std::move(process);
  }
}

}  // namespace

bool HostSessions::collect_reports(const FleetState& state,
                                   const std::vector<std::string>& host_names) {
  bool has_new_confirmation = false;
  for (const std::string& name : host_names) {
    if (const auto entry = sessions_.find(name); entry != sessions_.end()) {
      has_new_confirmation |= collect_report(state, entry);
    }
  }
  return has_new_confirmation;
}

bool HostSessions::collect_report(const FleetState& state, Sessions::iterator entry) {
  auto& [name, session] = *entry;
  if (session.stream->is_closed()) {
    erase_session(entry);
    return false;
  }
  std::optional<schema::HostStatus> status = session.stream->take_status();
  if (!status) {
    return false;
  }
  if (status->error() != session.status.error() ||
      !std::ranges::equal(status->failed_vms(), session.status.failed_vms())) {
    mark_presence_dirty(name);
  }
  session.status = *std::move(status);
  // A host cannot acknowledge a move that it has not been told of.
  session.status.set_acknowledged_revision(
      std::min(session.status.acknowledged_revision(), session.sent_revision));
  update_lag(session);
  const auto host = state.rollout.hosts.find(name);
  return host != state.rollout.hosts.end() && !host->second.is_confirmed() &&
         session.status.confirmed_assignment().epoch() == host->second.epoch;
}

void HostSessions::erase_session(Sessions::iterator entry) {
  spdlog::debug("host '{}' disconnected", entry->first);
  mark_presence_dirty(entry->first);
  departed_hosts_.push_back(entry->first);
  needs_revision_holders_ |= entry->second.status.saved_revision() < entry->second.sent_revision;
  lagging_hosts_.erase(entry->second.number);
  const std::scoped_lock lock(mutex_);
  sessions_.erase(entry);
}

void HostSessions::update_lag(const Session& session) {
  const schema::HostStatus& status = session.status;
  if (session.sent_revision != 0 &&
      std::min({status.applied_revision(), status.saved_revision(), status.settled_revision()}) >=
          session.sent_revision) {
    lagging_hosts_.erase(session.number);
    return;
  }
  schema::LaggingHost& host = lagging_hosts_[session.number];
  host.set_session_number(session.number);
  host.set_sent_revision(session.sent_revision);
  host.set_applied_revision(status.applied_revision());
  host.set_saved_revision(status.saved_revision());
  host.set_settled_revision(status.settled_revision());
}

// Ticks are counted, not timed, so that a pause of this replica is not blamed on the hosts.
void HostSessions::close_silent_streams(const FleetState& state) {
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    Session& session = entry->second;
    if (is_run_finished(state, session.stream->get_hello(), session.status)) {
      session.stream->close(grpc::Status::OK);
    }
    const uint64_t count = session.stream->get_received_count();
    const bool is_idle = std::exchange(session.idle_received_count, count) == count;
    session.idle_tick_count = is_idle ? session.idle_tick_count + 1 : 0;
    const uint32_t max_silence_ms = session.stream->get_hello().max_silence_ms();
    if (session.idle_tick_count * kTickMs >=
        (max_silence_ms != 0 ? max_silence_ms : kDefaultMaxSilenceMs)) {
      session.stream->close({grpc::UNAVAILABLE, "the host has been silent for too long"});
    }
    collect_report(state, entry++);
  }
}

void HostSessions::admit(std::shared_ptr<HostStream> stream, int64_t join_order) {
  const std::string name = get_session_key(stream->get_hello());
  spdlog::debug("host '{}' joined", name);
  const std::scoped_lock lock(mutex_);
  Session& session = sessions_[name];
  if (session.stream != nullptr) {
    session.stream->close({grpc::ABORTED, "the host has opened a newer stream"});
    lagging_hosts_.erase(session.number);
  }
  session = {.stream = std::move(stream), .join_order = join_order, .number = ++session_count_};
  // The host keeps this ID for as long as its tables are withheld.
  session.sent_assignment.set_revision_history_id(
      session.stream->get_hello().saved_assignment().revision_history_id());
  mark_presence_dirty(name);
  update_lag(session);
  needs_full_update_ = true;
}

void HostSessions::decide_reports(Decision& decision) const {
  for (const auto& [name, session] : sessions_) {
    if (is_agent(session.stream->get_hello())) {
      continue;
    }
    if (decision.lost_revision != 0 && session.sent_revision != 0) {
      record_armed_moves(session.stream->get_hello(), decision);
    }
    const auto host = decision.rollout->hosts.find(name);
    if (host == decision.rollout->hosts.end() ||
        (host->second.is_confirmed() && !host->second.needs_readback) ||
        !is_current_process(decision.state, session.stream->get_hello())) {
      continue;
    }
    if (host->second.needs_readback) {
      // Its Hello was already compared with this store, and everything since came from it.
      try {
        join_rollout(session.stream->get_hello(), std::nullopt, decision);
      } catch (const protocol::RolloutError& error) {
        spdlog::debug("{}", error.what());
      }
    }
    if (session.status.confirmed_assignment().epoch() == decision.rollout->hosts.at(name).epoch) {
      decision.rollout.edit().confirm(
          name, protocol::convert_assignment(session.status.confirmed_assignment())
                    .value_or(schema::Assignment()));
    }
  }
}

schema::MoveProgress HostSessions::get_move_progress(const std::string& host_name,
                                                     const schema::Vm& vm,
                                                     uint64_t revision) const {
  const auto session = sessions_.find(host_name);
  if (session == sessions_.end() || session->second.status.applied_revision() < revision) {
    return schema::MOVE_PROGRESS_NONE;
  }
  return protocol::find_move_progress(session->second.status.moves(), vm);
}

std::vector<HostSessions::Acknowledgement> HostSessions::list_acknowledgements() const {
  std::map<std::string, Acknowledgement> by_host;
  for (const auto& [key, session] : sessions_) {
    if (const schema::Hello& hello = session.stream->get_hello(); is_agent(hello)) {
      Acknowledgement& entry = by_host[hello.host_name()];
      entry.host_name = hello.host_name();
      entry.revision = std::max(entry.revision, session.status.acknowledged_revision());
      entry.is_single_run |= hello.agent_mode() == schema::AGENT_MODE_SINGLE_RUN;
    }
  }
  std::vector<Acknowledgement> entries;
  entries.reserve(by_host.size());
  for (auto& [name, entry] : by_host) {
    entries.push_back(std::move(entry));
  }
  return entries;
}

void HostSessions::send_updates(const FleetState& state, inventory::DirtyKeys& dirty_keys) {
  const bool can_send_tables = state.lost_revision == 0;
  const uint64_t revision = state.inventory.get_revision();
  if (can_send_tables && !dirty_keys.is_empty()) {
    // The affected hosts of a host's own change are not listed.
    needs_full_update_ |= !dirty_keys.hosts.empty();
    needs_revision_holders_ |= !has_connected_host(state, dirty_keys.affected_hosts);
    unwitnessed_hosts_.insert(dirty_keys.affected_hosts.begin(), dirty_keys.affected_hosts.end());
    queue_.push_changes(std::exchange(dirty_keys, {}), queued_revision_);
  }
  if (can_send_tables && std::exchange(needs_revision_holders_, false)) {
    select_revision_holders();
  }
  if (encoder_revision_ != revision) {
    encoder_.reset();
  }
  if (std::exchange(needs_full_update_, false)) {
    for (auto& [name, session] : sessions_) {
      send_update(state, queue_.get_dirty_keys(), session);
    }
    if (can_send_tables) {
      clear_queues();
    }
  } else if (can_send_tables) {
    send_queued_updates(state);
  }
  if (can_send_tables) {
    answer_table_queries();
  }
  sender_.flush_messages();
  if (can_send_tables) {
    queued_revision_ = revision;
    published_revision_ = queue_.get_complete_revision().value_or(revision);
  }
}

void HostSessions::answer_table_queries() {
  std::erase_if(table_queries_, [&](const auto& query) {
    const auto entry = sessions_.find(query.first);
    if (entry == sessions_.end()) {
      return true;
    }
    const Session& session = entry->second;
    if (session.sent_revision == 0 || is_queued(session.stream->get_hello().address())) {
      return false;
    }
    schema::ControllerMessage message;
    message.set_answered_table_query(query.second);
    sender_.queue_message(session.stream, std::move(message));
    return true;
  });
}

void HostSessions::select_revision_holders() {
  size_t count = 0;
  for (auto entry = sessions_.begin(); count < kRevisionHolderCount && entry != sessions_.end();
       ++entry) {
    // An agent saves nothing.
    if (!is_agent(entry->second.stream->get_hello())) {
      entry->second.needs_revision = true;
      ++count;
    }
  }
  needs_full_update_ = true;
}

bool HostSessions::has_connected_host(const FleetState& state,
                                      const inventory::AddressSet& addresses) const {
  const std::shared_ptr<const Presence> presence = directory_.get_presence();
  return std::ranges::any_of(addresses, [&](uint32_t address) {
    const inventory::HostEntry* entry = state.inventory.find_host(address);
    return entry != nullptr && presence->contains(entry->host.name());
  });
}

void HostSessions::send_queued_updates(const FleetState& state) {
  if (const Clock::time_point now = Clock::now();
      stale_witnesses_.empty() && !unwitnessed_hosts_.empty() && now >= next_witness_time_) {
    for (const uint32_t address :
         find_witnesses(state.inventory, std::exchange(unwitnessed_hosts_, {}))) {
      if (!is_queued(address) && find_session(state, address) != sessions_.end()) {
        stale_witnesses_.push_back(address);
      }
    }
    next_witness_time_ =
        now +
        std::min<Clock::duration>(stale_witnesses_.size() * kWitnessPausePerHost, kMaxWitnessPause);
  }
  // The two queues alternate, so that neither can starve the other.
  while (sender_.has_capacity() && (!queue_.is_empty() || !stale_witnesses_.empty())) {
    if (!queue_.is_empty()) {
      update_host(state, queue_.get_dirty_keys(), queue_.get_front());
      queue_.pop_front();
    }
    if (!stale_witnesses_.empty()) {
      // An update without its own changes would give a queued host a revision that it lacks.
      if (!is_queued(stale_witnesses_.back())) {
        update_host(state, {}, stale_witnesses_.back());
      }
      stale_witnesses_.pop_back();
    }
  }
}

void HostSessions::clear_queues() {
  queue_ = {};
  unwitnessed_hosts_.clear();
  stale_witnesses_.clear();
}

HostSessions::Sessions::iterator HostSessions::find_session(const FleetState& state,
                                                            uint32_t address) {
  return sessions_.find(state.inventory.find_host(address)->host.name());
}

void HostSessions::update_host(const FleetState& state, const inventory::DirtyKeys& dirty_keys,
                               uint32_t address) {
  const std::string& name = state.inventory.find_host(address)->host.name();
  for (const std::string& key : {name, get_agent_key(name)}) {
    if (const auto entry = sessions_.find(key); entry != sessions_.end()) {
      send_update(state, dirty_keys, entry->second);
    }
  }
}

void HostSessions::send_update(const FleetState& state, const inventory::DirtyKeys& dirty_keys,
                               Session& session) {
  const schema::Hello& hello = session.stream->get_hello();
  const std::string& name = hello.host_name();
  if (hello.agent_mode() == schema::AGENT_MODE_SINGLE_RUN && session.sent_revision != 0) {
    return;
  }
  if (!is_current_process(state, session.stream->get_hello())) {
    return session.stream->close({grpc::ABORTED, "the host was removed or has joined again"});
  }
  const inventory::HostEntry& host = *state.inventory.find_host(name);
  if (!encoder_) {
    encoder_.emplace(state.inventory);
    encoder_revision_ = state.inventory.get_revision();
  }
  std::optional<std::string> tables;
  if (state.lost_revision == 0 && session.sent_revision == 0) {
    tables = encoder_.value().encode_snapshot(host, session.sent_keys);
    if (is_agent(hello)) {
      *tables += encode_idle_networks(state.inventory, host, hello);
    }
  } else if (state.lost_revision == 0) {
    tables = encoder_.value().encode_delta(host, dirty_keys, session.sent_keys);
  }
  if (std::exchange(session.needs_revision, false) && !tables) {
    schema::TableUpdate update;
    update.set_revision(state.inventory.get_revision());
    tables = update.SerializeAsString();
  }

  schema::ControllerMessage message;
  if (!std::exchange(session.has_sent_version, true)) {
    message.set_software_version(OVERLAY_VERSION);
  }
  // A host of the previous generation lacks the new format, so it is never assigned more than
  // legacy.
  if (auto assignment = protocol::convert_assignment(state.rollout.get_assignment(name),
                                                     session.stream->get_hello().generation())) {
    assignment->set_epoch_history_id(state.histories.find_epoch_id(assignment->epoch()));
    assignment->set_revision_history_id(
        tables ? state.histories.find_revision_id(state.inventory.get_revision())
               : session.sent_assignment.revision_history_id());
    if (assignment->epoch() != session.sent_assignment.epoch() ||
        assignment->revision_history_id() != session.sent_assignment.revision_history_id()) {
      *message.mutable_assignment() = session.sent_assignment = *assignment;
    }
  }
  if (tables) {
    // An unknown field is serialized verbatim, which avoids parsing the encoded tables.
    *message.GetReflection()->MutableUnknownFields(&message)->AddLengthDelimited(
        schema::ControllerMessage::kTablesFieldNumber) = *std::move(tables);
    // Nothing waits for an update that only tells a witness of another host's revision.
    if (session.sent_revision == 0 || !dirty_keys.hosts.empty() ||
        dirty_keys.affected_hosts.contains(host.host.address())) {
      session.sent_revision = state.inventory.get_revision();
      update_lag(session);
    }
  }
  if (message.ByteSizeLong() != 0) {
    sender_.queue_message(session.stream, std::move(message));
  }
}

void HostSessions::publish_presence(store::EphemeralStore& ephemeral_store) {
  std::map<size_t, schema::PresenceShard> shards;
  std::array<size_t, kShardCount> further_counts = {};
  for (const size_t index : std::exchange(dirty_shards_, {})) {
    shards[index];
  }
  for (auto entry = sessions_.begin(); !shards.empty() && entry != sessions_.end(); ++entry) {
    const auto& [name, session] = *entry;
    if (const auto shard = shards.find(select_shard(name)); shard != shards.end()) {
      schema::HostPresence& host = *shard->second.add_hosts();
      host.set_name(name);
      host.set_join_order(session.join_order);
      host.set_session_number(session.number);
      host.set_error(truncate_text(session.status.error(), kMaxErrorLength));
      host.set_is_error_nonblocking(session.status.is_error_nonblocking());
      for (const std::string& vm_name : session.status.failed_vms()) {
        if (host.failed_vms_size() >= kMaxFailedVmCount &&
            ++further_counts[shard->first] > kMaxFurtherFailedVmCount) {
          host.set_omits_failed_vms(true);
          break;
        }
        if (inventory::is_valid_name(vm_name)) {
          host.add_failed_vms(vm_name);
        }
      }
    }
  }
  store::EphemeralStore::Values values;
  for (const auto& [index, shard] : shards) {
    values[kPresenceKeyPrefix + std::to_string(index)] = shard.SerializeAsString();
  }
  schema::ReplicaProgress progress;
  progress.set_published_revision(published_revision_);
  progress.set_last_session_number(session_count_);
  for (const auto& [number, host] : lagging_hosts_) {
    *progress.add_lagging_hosts() = host;
  }
  values[kProgressKey] = progress.SerializeAsString();
  ephemeral_store.set_values(values, store::EphemeralStore::kUrgent);
}

void HostSessions::publish_telemetry(store::EphemeralStore& ephemeral_store) {
  store::EphemeralStore::Values values;
  for (const std::string& name : std::exchange(departed_hosts_, {})) {
    values[kCountersKeyPrefix + name] = values[kPeersKeyPrefix + name] = std::nullopt;
  }
  // The first reports of a failure pass the queue, so that the health gates see it at once.
  store::EphemeralStore::Values urgent_values;
  for (auto& [name, session] : sessions_) {
    if (auto telemetry = session.stream->take_telemetry()) {
      const bool has_failures = telemetry->has_failures;
      const bool is_urgent = std::exchange(session.has_failures, has_failures) != has_failures &&
                             urgent_values.size() < kMaxUrgentTelemetryKeyCount;
      store::EphemeralStore::Values& target = is_urgent ? urgent_values : values;
      target[kCountersKeyPrefix + name] = std::move(telemetry->counters);
      target[kPeersKeyPrefix + name] = std::move(telemetry->peers);
    }
  }
  ephemeral_store.set_values(values, store::EphemeralStore::kBackground);
  ephemeral_store.set_values(urgent_values, store::EphemeralStore::kUrgent);
}

void HostSessions::close_all(const grpc::Status& status) {
  while (!sessions_.empty()) {
    sessions_.begin()->second.stream->close(status);
    erase_session(sessions_.begin());
  }
  encoder_.reset();
  clear_queues();
}

std::shared_ptr<HostStream> HostSessions::find_stream(const std::string& host_name) const {
  const std::scoped_lock lock(mutex_);
  const auto session = sessions_.find(host_name);
  return session != sessions_.end() ? session->second.stream : nullptr;
}

void HostSessions::mark_presence_dirty(const std::string& host_name) {
  dirty_shards_.insert(select_shard(host_name));
}

}  // namespace overlay::controller

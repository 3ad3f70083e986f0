#include "controller/membership/host_sessions.h"

#include <spdlog/spdlog.h>

#include "controller/membership/host_admission.h"
#include "inventory/validation.h"
#include "protocol/generation.h"
#include "protocol/migration/move_steps.h"
#include "wire/capability.h"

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
/// A change to a network with more hosts is a bulk change for all but the VM's own hosts.
constexpr size_t kMaxUrgentMemberCount = 128;
/// With more sessions, a round of bulk changes takes kBulkRoundDuration. A steady stream of changes
/// to a spanning network then costs each host two updates a second, and leaves the rest of the
/// sender's rate to other changes (journal/control-plane-scale.md).
constexpr size_t kMaxUnpacedSessionCount = 600;
constexpr Clock::duration kBulkRoundDuration = std::chrono::milliseconds(500);
/// The turns that a round makes up after the decision thread has waited for etcd. That answer
/// queues behind the hosts' replies, so an overloaded replica slows its rounds, and not the other
/// changes.
constexpr Clock::duration kMaxBulkCredit = std::chrono::milliseconds(10);

const grpc::Status kReplacedStatus(grpc::ABORTED, "the host was removed or has joined again");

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
  if (hello.agent_mode() != schema::AGENT_MODE_SINGLE_RUN || status.applied_revision() == 0) {
    return false;
  }
  const inventory::HostEntry* host = state.inventory.find_host(hello.host_name());
  return host != nullptr && host->acknowledged_revision >= status.acknowledged_revision();
}

/// The networks for which an agent's host has a device but no VM, without their contents.
std::string encode_idle_networks(const inventory::Inventory& inventory,
                                 const inventory::HostEntry& host, const schema::Hello& hello) {
  schema::TableUpdate update;
  for (const schema::Network& network : hello.networks()) {
    if (network.name().empty() && inventory.find_network(network.vni()) != nullptr &&
        !host.vnis.contains(network.vni())) {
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

/// The revision and the history of the host's tables must both be the store's.
bool can_resume(const FleetState& state, const schema::Hello& hello) {
  const uint64_t history_id = hello.saved_assignment().revision_history_id();
  return hello.can_resume() && history_id != 0 &&
         hello.table_revision() <= state.inventory.get_revision() &&
         state.histories.find_revision_id(hello.table_revision()) == history_id;
}

std::set<uint32_t> collect_vnis(const schema::Hello& hello) {
  std::set<uint32_t> vnis;
  for (const schema::Network& network : hello.networks()) {
    // An agent also lists the VNIs of its host's devices, without a name.
    if (!network.name().empty()) {
      vnis.insert(network.vni());
    }
  }
  return vnis;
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

/// A replica that still has an agent's earlier stream must not contradict the one with its latest.
void record_adoption_report(const schema::Hello& hello, bool is_adopted, int64_t join_order,
                            const HostDirectory& directory, Decision& decision) {
  const FleetState& state = decision.state;
  if (const auto report = state.adoption_reports.find(hello.host_name());
      (report != state.adoption_reports.end() && report->second == is_adopted) ||
      !is_current_process(state, hello)) {
    return;
  }
  if (const auto agent = directory.get_presence()->find(get_session_key(hello));
      agent && agent->second.join_order == join_order) {
    (*decision.change.mutable_adoption_reports())[hello.host_name()] = is_adopted;
  }
}

bool lacks_port_offloads(const FleetState& state, const std::string& host_name) {
  const auto host = state.rollout.hosts.find(host_name);
  const auto process = state.processes.find(host_name);
  return host != state.rollout.hosts.end() && host->second.is_managed &&
         process != state.processes.end() &&
         !wire::has_capability(process->second.capabilities(), wire::Capability::kPortOffloads);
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
  const auto host = unconfirmed_hosts_.contains(name) ? state.rollout.hosts.find(name)
                                                      : state.rollout.hosts.end();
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
  // The entry of a host that is ahead of `published_revision_` shows how far it has come.
  if (session.sent_revision != 0 && session.urgent_revision <= published_revision_ &&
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
  host.set_signalled_revision(status.signalled_revision());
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

void HostSessions::admit(const FleetState& state, std::shared_ptr<HostStream> stream,
                         int64_t join_order) {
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
  queue_host(state, session.stream->get_hello().host_name());
}

void HostSessions::decide_reports(Decision& decision) const {
  for (const auto& [name, session] : sessions_) {
    const schema::Hello& hello = session.stream->get_hello();
    if (decision.lost_revision == 0 && session.status.has_is_adopted()) {
      record_adoption_report(hello, session.status.is_adopted(), session.join_order, directory_,
                             decision);
    } else if (decision.lost_revision == 0 && hello.agent_mode() == schema::AGENT_MODE_CONTINUOUS &&
               session.status.applied_revision() != 0 &&
               decision.state.adoption_reports.contains(hello.host_name()) &&
               !decision.state.rollout.hosts.at(hello.host_name()).is_managed) {
      // This agent sends no report, so none would ever replace that of an earlier one.
      record_adoption_report(hello, false, session.join_order, directory_, decision);
    } else if (decision.lost_revision != 0 && !is_agent(hello) && session.sent_revision != 0) {
      record_armed_moves(hello, decision);
    }
  }
  for (const std::string& name : unconfirmed_hosts_) {
    const auto entry = sessions_.find(name);
    if (entry == sessions_.end()) {
      continue;
    }
    const Session& session = entry->second;
    const protocol::HostRollout& host = decision.rollout->hosts.at(name);
    if ((!host.needs_readback && session.status.confirmed_assignment().epoch() != host.epoch) ||
        !is_current_process(decision.state, session.stream->get_hello())) {
      continue;
    }
    if (host.needs_readback) {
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

void HostSessions::on_state_reset(const FleetState& state) {
  encoder_ = std::make_unique<inventory::TableEncoder>(state.inventory);
  queued_revision_ = 0;
  unconfirmed_hosts_.clear();
  hosts_without_offloads_.clear();
}

void HostSessions::on_state_changed(const FleetState& state, const schema::StateChange& change,
                                    const inventory::DirtyKeys& dirty_keys) {
  if (!dirty_keys.is_empty()) {
    encoder_->record_change(dirty_keys);
    queue_table_change(state, dirty_keys);
  }
  if (std::exchange(are_tables_withheld_, state.lost_revision != 0) && !are_tables_withheld_) {
    for (const auto& [name, entry] : state.inventory.get_hosts()) {
      queue_.push_change(entry.host.address(), queued_revision_, /*is_urgent=*/false);
    }
  }
  queued_revision_ = state.inventory.get_revision();
  const bool has_withheld_offloads = !hosts_without_offloads_.empty();
  for (const std::string& name : change.removed_hosts()) {
    review_host(state, name);
  }
  for (const schema::HostRecord& record : change.hosts()) {
    review_host(state, record.name());
  }
  for (const schema::HostProcess& process : change.processes()) {
    review_host(state, process.name());
  }
  if (has_withheld_offloads && hosts_without_offloads_.empty()) {
    for (const auto& [name, entry] : state.inventory.get_hosts()) {
      queue_.push_change(entry.host.address(), queued_revision_, /*is_urgent=*/false);
    }
  }
}

void HostSessions::queue_table_change(const FleetState& state,
                                      const inventory::DirtyKeys& dirty_keys) {
  if (sessions_.empty()) {
    return;
  }
  needs_revision_holders_ |= !has_connected_host(state, dirty_keys.affected_hosts);
  // Otherwise every witness is queued for the change itself.
  if (dirty_keys.affected_hosts.size() < state.inventory.get_hosts().size()) {
    unwitnessed_hosts_.insert(dirty_keys.affected_hosts.begin(), dirty_keys.affected_hosts.end());
  }
  const auto push_changes = [&](auto&& addresses, bool is_urgent) {
    for (const uint32_t address : addresses) {
      queue_.push_change(address, queued_revision_, is_urgent);
    }
  };
  push_changes(dirty_keys.port_hosts, true);
  push_changes(dirty_keys.hosts, true);
  for (const auto& [vni, dirty] : dirty_keys.networks) {
    if (const inventory::NetworkEntry* network = state.inventory.find_network(vni);
        network != nullptr && network->port_counts.size() <= kMaxUrgentMemberCount) {
      for (const auto& [address, port_count] : network->port_counts) {
        queue_.push_change(address, queued_revision_, /*is_urgent=*/true);
      }
    }
  }
  push_changes(dirty_keys.affected_hosts, false);
  // Former peers and witnesses hold a host's record too, and `affected_hosts` lacks them.
  if (!dirty_keys.hosts.empty()) {
    for (const auto& [name, entry] : state.inventory.get_hosts()) {
      queue_.push_change(entry.host.address(), queued_revision_, /*is_urgent=*/false);
    }
  }
}

void HostSessions::review_host(const FleetState& state, const std::string& host_name) {
  if (const auto host = state.rollout.hosts.find(host_name);
      host != state.rollout.hosts.end() &&
      (!host->second.is_confirmed() || host->second.needs_readback)) {
    unconfirmed_hosts_.insert(host_name);
  } else {
    unconfirmed_hosts_.erase(host_name);
  }
  if (lacks_port_offloads(state, host_name)) {
    hosts_without_offloads_.insert(host_name);
  } else {
    hosts_without_offloads_.erase(host_name);
  }
  for (Session* session : find_sessions(host_name)) {
    if (!is_current_process(state, session->stream->get_hello())) {
      session->stream->close(kReplacedStatus);
    } else if (state.rollout.hosts.at(host_name).epoch != session->sent_assignment.epoch()) {
      queue_host(state, host_name);
    }
  }
}

void HostSessions::queue_host(const FleetState& state, const std::string& host_name) {
  if (const inventory::HostEntry* host = state.inventory.find_host(host_name)) {
    queue_.push_host(host->host.address(), UpdateQueue::kControl);
  }
}

void HostSessions::add_table_queries(const FleetState& state,
                                     const std::map<std::string, uint64_t>& queries) {
  for (const auto& [name, nonce] : queries) {
    if (const auto entry = sessions_.find(name); entry != sessions_.end()) {
      entry->second.table_query = nonce;
      queue_host(state, name);
    }
  }
}

void HostSessions::send_updates(const FleetState& state) {
  if (!are_tables_withheld_ && std::exchange(needs_revision_holders_, false)) {
    select_revision_holders(state);
  }
  queue_witnesses(state);
  send_queued_updates(state);
  sender_.flush_messages();
  if (!are_tables_withheld_) {
    publish_revision(queue_.get_complete_revision().value_or(queued_revision_));
  }
}

void HostSessions::publish_revision(uint64_t revision) {
  published_revision_ = revision;
  for (; !urgent_updates_.empty() && urgent_updates_.front().first <= revision;
       urgent_updates_.pop_front()) {
    if (const auto entry = sessions_.find(urgent_updates_.front().second);
        entry != sessions_.end()) {
      update_lag(entry->second);
    }
  }
}

void HostSessions::select_revision_holders(const FleetState& state) {
  size_t count = 0;
  for (auto entry = sessions_.begin(); count < kRevisionHolderCount && entry != sessions_.end();
       ++entry) {
    // An agent saves nothing.
    if (!is_agent(entry->second.stream->get_hello())) {
      entry->second.needs_revision = true;
      queue_host(state, entry->first);
      ++count;
    }
  }
}

bool HostSessions::has_connected_host(const FleetState& state,
                                      const inventory::AddressSet& addresses) const {
  const std::shared_ptr<const Presence> presence = directory_.get_presence();
  return std::ranges::any_of(addresses, [&](uint32_t address) {
    const inventory::HostEntry* entry = state.inventory.find_host(address);
    return entry != nullptr && presence->contains(entry->host.name());
  });
}

void HostSessions::queue_witnesses(const FleetState& state) {
  const Clock::time_point now = Clock::now();
  if (unwitnessed_hosts_.empty() || now < next_witness_time_) {
    return;
  }
  size_t count = 0;
  for (const uint32_t address :
       find_witnesses(state.inventory, std::exchange(unwitnessed_hosts_, {}))) {
    if (!queue_.lacks_change(address) &&
        sessions_.contains(state.inventory.find_host(address)->host.name())) {
      queue_.push_host(address, UpdateQueue::kWitness);
      ++count;
    }
  }
  next_witness_time_ =
      now + std::min<Clock::duration>(count * kWitnessPausePerHost, kMaxWitnessPause);
}

absl::InlinedVector<HostSessions::Session*, 2> HostSessions::find_sessions(
    const std::string& host_name) {
  absl::InlinedVector<Session*, 2> sessions;
  if (const auto entry = sessions_.find(host_name); entry != sessions_.end()) {
    sessions.push_back(&entry->second);
  }
  const std::string agent_prefix = host_name + "/";
  for (auto entry = sessions_.lower_bound(agent_prefix);
       entry != sessions_.end() && entry->first.starts_with(agent_prefix); ++entry) {
    sessions.push_back(&entry->second);
  }
  return sessions;
}

void HostSessions::send_queued_updates(const FleetState& state) {
  const Clock::time_point now = Clock::now();
  next_bulk_time_ = std::max(next_bulk_time_, now - kMaxBulkCredit);
  while (sender_.has_capacity()) {
    const std::optional<UpdateQueue::Turn> turn = queue_.pop_turn(next_bulk_time_ <= now);
    if (!turn) {
      return;
    }
    const inventory::HostEntry* host = state.inventory.find_host(turn->address);
    if (host == nullptr) {
      continue;
    }
    for (Session* session : find_sessions(host->host.name())) {
      if (turn->is_urgent && !are_tables_withheld_) {
        session->urgent_revision = state.inventory.get_revision();
        urgent_updates_.emplace_back(session->urgent_revision,
                                     get_session_key(session->stream->get_hello()));
      }
      if (turn->reason == UpdateQueue::kBulkChange && sessions_.size() > kMaxUnpacedSessionCount) {
        next_bulk_time_ += kBulkRoundDuration / sessions_.size();
      }
      send_update(state, *host, *session);
    }
  }
}

bool HostSessions::add_tables(const FleetState& state, const inventory::HostEntry& host,
                              Session& session, schema::ControllerMessage& message) {
  const schema::Hello& hello = session.stream->get_hello();
  std::optional<inventory::TableEncoder::Update> update;
  if (session.sent_revision != 0) {
    update = encoder_->encode_update(host, session.sent_keys);
  } else if (auto delta = can_resume(state, hello)
                              ? encoder_->encode_resumption(host, hello.table_revision(),
                                                            collect_vnis(hello), session.sent_keys)
                              : std::nullopt) {
    update = {*std::move(delta)};
    message.mutable_resumption()->set_revision(hello.table_revision());
    message.mutable_resumption()->set_history_id(hello.saved_assignment().revision_history_id());
  } else {
    update = {encoder_->encode_snapshot(host, session.sent_keys)};
  }
  if (session.sent_revision == 0 && is_agent(hello)) {
    update.value().encoding += encode_idle_networks(state.inventory, host, hello);
  }
  if (std::exchange(session.needs_revision, false) && !update) {
    schema::TableUpdate header;
    header.set_revision(state.inventory.get_revision());
    update = {header.SerializeAsString(), /*changes_own_tables=*/false};
  }
  if (!update) {
    return false;
  }
  // An unknown field is serialized verbatim, which avoids parsing the encoded tables.
  *message.GetReflection()->MutableUnknownFields(&message)->AddLengthDelimited(
      schema::ControllerMessage::kTablesFieldNumber) = std::move(update->encoding);
  // Nothing waits for an update that only tells a witness of another host's revision.
  if (update->changes_own_tables) {
    session.sent_revision = state.inventory.get_revision();
    update_lag(session);
  }
  return true;
}

void HostSessions::send_update(const FleetState& state, const inventory::HostEntry& host,
                               Session& session) {
  const schema::Hello& hello = session.stream->get_hello();
  if (session.stream->is_closed() ||
      (hello.agent_mode() == schema::AGENT_MODE_SINGLE_RUN && session.sent_revision != 0)) {
    return;
  }
  // review_host() closes a session whose process is replaced later.
  if (!session.has_sent_version && !is_current_process(state, hello)) {
    return session.stream->close(kReplacedStatus);
  }
  schema::ControllerMessage message;
  const bool has_tables = !are_tables_withheld_ && add_tables(state, host, session, message);
  if (!std::exchange(session.has_sent_version, true)) {
    message.set_software_version(OVERLAY_VERSION);
  }
  // A host of the previous generation lacks the new format, so it is never assigned more than
  // legacy.
  if (auto assignment = protocol::convert_assignment(
          state.rollout.get_assignment(hello.host_name()), hello.generation())) {
    assignment->set_epoch_history_id(state.histories.find_epoch_id(assignment->epoch()));
    assignment->set_revision_history_id(
        has_tables ? state.histories.find_revision_id(state.inventory.get_revision())
                   : session.sent_assignment.revision_history_id());
    if (assignment->epoch() != session.sent_assignment.epoch() ||
        assignment->revision_history_id() != session.sent_assignment.revision_history_id()) {
      *message.mutable_assignment() = session.sent_assignment = *assignment;
    }
  }
  // A guest that has taken the offloads could not migrate to a host without them.
  if (hosts_without_offloads_.empty() && !is_agent(hello) &&
      !std::exchange(session.has_allowed_offloads, true)) {
    message.set_allows_port_offloads(true);
  }
  if (!are_tables_withheld_) {
    message.set_answered_table_query(std::exchange(session.table_query, 0));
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
  queue_ = {};
  unwitnessed_hosts_.clear();
  urgent_updates_.clear();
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

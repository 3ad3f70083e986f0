#include "datapath/migration/moved_connections.h"

#include "policy/connection_transfer.h"
#include "policy/frame_judge.h"

namespace overlay::datapath {
namespace {

uint64_t get_time_ns(const Context& engine) { return engine.now.time_since_epoch().count(); }

wire::MoveMessage make_transfer_message(VmKey vm, unsigned attempt) {
  wire::MoveMessage message = make_location_message(vm, {});
  message.set_attempt(attempt);
  message.set_is_for_connections(true);
  return message;
}

}  // namespace

void write_connections(const Context& engine, VmKey vm, wire::TransferBatch& batch) {
  if (const auto table = engine.config.shared_state->connection_tables.find(vm)) {
    for (const policy::ConnectionRecord& record :
         policy::export_connections(*table, get_time_ns(engine))) {
      batch.add_connection_words(record.word);
      batch.add_connection_words(record.addresses);
    }
  }
}

void read_connections(const Context& engine, VmKey vm, const wire::TransferBatch& batch) {
  const auto table = engine.config.shared_state->connection_tables.find(vm);
  if (table == nullptr) {
    return;
  }
  std::vector<policy::ConnectionRecord> records;
  for (int index = 0; index + 1 < batch.connection_words_size(); index += 2) {
    records.push_back({batch.connection_words(index), batch.connection_words(index + 1)});
  }
  for (const wire::TransferBatch::ReceivedFrame& frame : batch.received_frames()) {
    const policy::Packet packet = policy::parse_frame(
        {reinterpret_cast<const uint8_t*>(frame.data().data()), frame.data().size()});
    if (packet.fragment == policy::FragmentKind::kFirst) {
      const policy::ConnectionKey key = policy::make_datagram_key(packet);
      records.push_back(
          {policy::make_word(key.fields, policy::Phase::kFragmented, 0), key.addresses});
    }
  }
  policy::import_connections(*table, records, get_time_ns(engine));
}

void ColdTransfers::start_pulls(const schema::TableUpdate& update) {
  // The VMs of a process's first tables have not just arrived.
  if (!std::exchange(has_tables_, true)) {
    return;
  }
  for (const schema::Vm& entry : update.vms()) {
    if (entry.origin_host_address() == 0 || entry.host_address() != moves_.get_address()) {
      continue;
    }
    const VmKey key = {entry.vni(), entry.mac()};
    if (const Vm* vm = moves_.tables.find_vm(key);
        vm == nullptr || vm->host != moves_.get_address()) {
      pulls_.insert_or_assign(
          key, Pull{entry.origin_host_address(), protocol::TransferReader(moves_.make_id())});
      moves_.schedule_update(moves_.engine.now);
    }
  }
}

void ColdTransfers::answer_pull(wire::Ipv4Address sender, VmKey vm,
                                const wire::MoveMessage& message) {
  const Context& engine = moves_.engine;
  const uint64_t reader_id = message.pull_request().reader_id();
  auto entry = answers_.find(vm);
  const bool is_new = entry == answers_.end() || entry->second.reader_id != reader_id;
  if (is_new) {
    entry =
        answers_
            .insert_or_assign(vm, Answer{reader_id, {}, protocol::TransferWriter(moves_.make_id())})
            .first;
  }
  Answer& answer = entry->second;
  answer.expires_at = engine.now + protocol::kMoveTimeout;
  answer.writer.on_pull(message.pull_request());
  if (is_new) {
    wire::TransferBatch batch;
    write_connections(engine, vm, batch);
    answer.writer.write_batch(std::move(batch));
  }
  moves_.send_chunks(sender, make_transfer_message(vm, message.attempt()), answer.writer);
}

void ColdTransfers::on_message(wire::Ipv4Address sender, const wire::MoveMessage& message) {
  const VmKey vm = {message.vni(), message.vm().mac()};
  if (message.has_pull_request()) {
    return answer_pull(sender, vm, message);
  }
  const auto pull = pulls_.find(vm);
  if (pull == pulls_.end() || pull->second.host != sender) {
    return;
  }
  const std::vector<wire::TransferBatch> batches =
      pull->second.reader.on_chunk(message.chunk(), moves_.engine.now);
  if (!batches.empty()) {
    read_connections(moves_.engine, vm, batches.front());
    pulls_.erase(pull);
  }
}

void ColdTransfers::update_transfers() {
  const protocol::Time now = moves_.engine.now;
  std::erase_if(pulls_, [](const auto& entry) {
    return entry.second.reader.get_timer().get_waited() >= protocol::kMoveTimeout;
  });
  for (auto& [vm, pull] : pulls_) {
    if (std::optional<wire::PullRequest> request = pull.reader.poll_request(now)) {
      wire::MoveMessage message = make_transfer_message(vm, pull.reader.get_timer().get_attempt());
      *message.mutable_pull_request() = *std::move(request);
      moves_.send_message(pull.host, std::move(message));
    }
    moves_.schedule_update(pull.reader.get_timer().get_deadline());
  }
  std::erase_if(answers_, [&](const auto& entry) { return now >= entry.second.expires_at; });
  for (const auto& [vm, answer] : answers_) {
    moves_.schedule_update(answer.expires_at);
  }
}

}  // namespace overlay::datapath

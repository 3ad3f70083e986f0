#include "datapath/migration/arrival.h"

#include <set>

#include "datapath/migration/moved_connections.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

std::optional<ValidatedFrame> parse_frame(const std::string& bytes, size_t max_size) {
  if (bytes.size() < wire::kEthernetHeaderSize || bytes.size() > max_size) {
    return std::nullopt;
  }
  return ValidatedFrame::from_bytes({reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()});
}

/// True if the kernel of the host of `source` may have sent frames that arrived after `time`.
bool was_unmanaged(MoveContext& moves, const Vm& source, protocol::Time time) {
  const Peer* peer = moves.tables.find_peer(source.host);
  return is_on_unmanaged_host(source) || (peer != nullptr && peer->get_kernel_frames_end() > time);
}

}  // namespace

bool Arrival::is_sending(wire::MacAddress source) const {
  const wire::TransferStatus* status = reader_.get_status();
  return status != nullptr && std::ranges::binary_search(status->sending_macs(), source);
}

bool Arrival::is_finished() const {
  const protocol::Location& location = vm_.placement.get_current();
  if (!is_repeated()) {
    return location.previous_host == 0;
  }
  return location.version != version_ || vm_.placement.is_settled() ||
         reader_.get_timer().get_waited() >= kMissedHostTimeout ||
         moves_.engine.now >= arrived_at_ + protocol::kMoveTimeout;
}

void Arrival::on_chunk(const wire::TransferChunk& chunk) {
  const bool had_status = reader_.get_status() != nullptr;
  for (const wire::TransferBatch& batch : reader_.on_chunk(chunk, moves_.engine.now)) {
    apply_batch(batch);
  }
  moves_.ports.flush();
  if (had_status || reader_.get_status() == nullptr) {
    return;
  }
  // This reaches the senders while they drain, and saves each a refused request.
  for (const wire::MacAddress mac : reader_.get_status()->sending_macs()) {
    const Vm* source = moves_.tables.find_vm({vm_.key.vni, mac});
    if (source != nullptr && uses_routes(source->peer)) {
      grants_.grant_lanes(vm_, *source, 0, 0, /*is_previous_informed=*/true);
    }
  }
}

std::vector<const Vm*> Arrival::list_senders(const ValidatedFrame& frame,
                                             wire::MacAddress sender) const {
  if (const Vm* vm = moves_.tables.find_vm({vm_.key.vni, sender != 0 ? sender : frame.source})) {
    return {vm};
  }
  const std::span<Vm* const> candidates =
      sender == 0 ? vm_.network->extra_addresses.get_candidates(frame.source)
                  : std::span<Vm* const>();
  return {candidates.begin(), candidates.end()};
}

bool Arrival::is_late(const ValidatedFrame& frame, std::span<const Vm* const> senders) const {
  // An unmanaged host needs no grant, and since the retirement may have sent newer frames.
  const auto is_granted = [&](const Vm* sender) {
    return is_on_unmanaged_host(*sender) ? is_repeated()
                                         : (Peer::get_possible_lanes(frame.bytes) &
                                            grants_.get_lanes(vm_, sender->key.mac, 0)) == 0;
  };
  return senders.empty() ? is_repeated() : std::ranges::any_of(senders, is_granted);
}

bool Arrival::has_direct_stream(const ValidatedFrame& frame, const Vm& sender) const {
  return is_on_unmanaged_host(sender) &&
         moves_.engine.config.runtime_record->find_entry(make_direct_stream_key(
             {vm_.key, sender.host, get_direct_way(vm_.key, frame.destination)}, version_));
}

bool Arrival::admit_frame(const ValidatedFrame& frame, wire::MacAddress sender_mac,
                          bool& has_flooded_copies) {
  Context& engine = moves_.engine;
  const std::vector<const Vm*> senders = list_senders(frame, sender_mac);
  if (is_late(frame, senders)) {
    ++engine.counters[kDropLateAfterMove];
    return false;
  }
  const bool is_direct =
      std::ranges::any_of(senders, [&](const Vm* vm) { return has_direct_stream(frame, *vm); });
  if (wire::is_multicast(frame.destination)) {
    if (!is_direct && std::ranges::any_of(senders, [&](const Vm* vm) {
          return was_unmanaged(moves_, *vm, arrived_at_);
        })) {
      moves_.shared.broadcast_copies.add_pulled_copy(vm_.key, frame.bytes, engine.now);
      has_flooded_copies = true;
    }
    return !is_direct;
  }
  if (std::ranges::any_of(senders, [](const Vm* vm) { return is_on_unmanaged_host(*vm); }) &&
      !moves_.shared.unicast_copies.admit_pulled_copy(vm_.key, frame.bytes, engine.now)) {
    return false;
  }
  engine.counters[kDropLateAfterMove] += is_direct ? 1 : 0;
  return !is_direct;
}

void Arrival::apply_batch(const wire::TransferBatch& batch) {
  read_connections(moves_.engine, vm_.key, batch);
  // The batch may have a source's frames from its new host, so its old one must get no grant.
  for (const wire::VmLocation& message : batch.status().locations()) {
    const VmKey key = {vm_.key.vni, message.mac()};
    if (const auto location = protocol::Location::from_message(message);
        moves_.tables.is_new_location(key, location)) {
      moves_.publish_location(key, location);
      event_count_ = moves_.shared.get_published_count();
    }
  }
  std::vector<ValidatedFrame> admitted_frames;
  bool has_flooded_copies = false;
  for (const wire::TransferBatch::ReceivedFrame& received : batch.received_frames()) {
    const std::optional<ValidatedFrame> frame = parse_frame(received.data(), wire::kMaxFrameSize);
    if (!frame) {
      ++moves_.engine.counters[kDropLateAfterMove];
    } else if (received.is_signal() ||
               admit_frame(*frame, received.sender_mac(), has_flooded_copies)) {
      admitted_frames.push_back(*frame);
    }
  }
  if (has_flooded_copies) {
    moves_.shared.broadcast_copies.record_copies(
        vm_.key, version_, *moves_.engine.config.runtime_record, moves_.engine.now);
  }
  for (const ValidatedFrame& frame : admitted_frames) {
    moves_.ports.deliver(*vm_.port, moves_.ports.copy_frame(frame));
  }
  // These VMs may have got the broadcasts as shared copies, which the old host could not know.
  std::set<wire::MacAddress> restarted_macs;
  for (const wire::VmLocation& earlier : batch.copy_locations()) {
    const Vm* vm = moves_.tables.find_vm({vm_.key.vni, earlier.mac()});
    if (vm != nullptr && vm->placement.get_current().has_restarted_since(
                             protocol::Location::from_message(earlier))) {
      restarted_macs.insert(earlier.mac());
    }
  }
  HoldPool& pool = moves_.engine.hold_pool;
  for (int index = 0; index < batch.unsent_frames_size(); ++index) {
    const auto frame = parse_frame(batch.unsent_frames(index), wire::kMaxDirectedCopySize);
    if (frame && wire::is_directed_copy(frame->bytes) &&
        restarted_macs.contains(wire::get_addressed_vm(frame->bytes))) {
      ++moves_.engine.counters[kDropLateAfterMove];
    } else if (frame && wire::get_original_size(frame->bytes) <= wire::kMaxFrameSize) {
      const std::chrono::milliseconds age(
          index < batch.unsent_ages_ms_size() ? batch.unsent_ages_ms(index) : 0);
      HeldFrame* held = pool.allocate(*frame, vm_.encapsulation, vm_.key, moves_.engine.now);
      held->first_held_at = arrived_at_ - age;
      pool.push(moves_.released, held);
    }
  }
  for (const wire::TransferBatch::Datagram& datagram : batch.datagrams()) {
    moves_.engine.fragments.add_datagram(vm_.key, {datagram.key(), datagram.flow_hash()},
                                         moves_.engine.now);
  }
  // The guest's newer frames follow those.
  if (!batch.unsent_frames().empty()) {
    outgoing_.take_frames(moves_.released);
  }
}

bool Arrival::is_complete() const {
  const wire::TransferStatus* status = reader_.get_status();
  return status != nullptr && outgoing_.is_source_drained() &&
         std::ranges::none_of(status->sending_macs(), [&](wire::MacAddress source) {
           // The overlayd of an unmanaged host asks for grants too, but cannot drain its kernel.
           const Vm* vm = moves_.tables.find_vm({vm_.key.vni, source});
           return (vm != nullptr && is_on_unmanaged_host(*vm)) ||
                  grants_.get_lanes(vm_, source, 0) != 0;
         });
}

void Arrival::update_transfer() {
  protocol::Location location = vm_.placement.get_current();
  if (auto request = reader_.poll_request(moves_.engine.now)) {
    wire::MoveMessage message = make_move_message(vm_, nullptr, reader_.get_timer().get_attempt());
    // Without this, an old host of release 0.4.0 withholds the broadcasts of unmanaged hosts.
    request->set_pairs_broadcasts(true);
    *message.mutable_pull_request() = std::move(*request);
    moves_.send_message(is_repeated() ? missed_host_ : location.previous_host, std::move(message));
  }
  moves_.schedule_update(reader_.get_timer().get_deadline());
  if (!is_repeated() &&
      (reader_.get_timer().get_waited() >= protocol::kMoveTimeout || is_complete())) {
    location.previous_host = 0;
    moves_.publish_location(vm_.key, location);
  }
}

}  // namespace overlay::datapath

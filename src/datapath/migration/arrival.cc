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

bool Arrival::is_late(const ValidatedFrame& frame, wire::MacAddress sender) const {
  const auto is_granted = [&](wire::MacAddress source) {
    // An unmanaged host needs no grant, and since the retirement may have sent newer frames.
    if (const Vm* vm = moves_.tables.find_vm({vm_.key.vni, source});
        vm == nullptr ? is_repeated() : is_on_unmanaged_host(*vm)) {
      return is_repeated();
    }
    return (Peer::get_possible_lanes(frame.bytes) & grants_.get_lanes(vm_, source, 0)) == 0;
  };
  if (sender != 0) {
    return is_granted(sender);
  }
  const std::span<Vm* const> senders = vm_.network->extra_addresses.get_candidates(frame.source);
  return senders.empty() || moves_.tables.find_vm({vm_.key.vni, frame.source}) != nullptr
             ? is_granted(frame.source)
             : std::ranges::all_of(senders, [&](const Vm* vm) { return is_granted(vm->key.mac); });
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
    if (!frame || (!received.is_signal() && is_late(*frame, received.sender_mac()))) {
      ++moves_.engine.counters[kDropLateAfterMove];
      continue;
    }
    const Vm* source = moves_.tables.find_vm(
        {vm_.key.vni, received.sender_mac() != 0 ? received.sender_mac() : frame->source});
    const bool may_be_flooded = source != nullptr && was_unmanaged(moves_, *source, arrived_at_);
    if (may_be_flooded && wire::is_multicast(frame->destination)) {
      if (is_on_unmanaged_host(*source) &&
          moves_.engine.config.runtime_record->find_entry(
              make_direct_flood_key(vm_.key, version_, source->host))) {
        continue;
      }
      moves_.shared.broadcast_copies.add_pulled_copy(vm_.key, frame->bytes, moves_.engine.now);
      has_flooded_copies = true;
    } else if (may_be_flooded && !received.is_signal() && is_on_unmanaged_host(*source) &&
               !moves_.shared.unicast_copies.admit_pulled_copy(vm_.key, frame->bytes,
                                                               moves_.engine.now)) {
      continue;
    }
    admitted_frames.push_back(*frame);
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

#include "datapath/migration/departure.h"

#include <set>

#include "datapath/migration/moved_connections.h"
#include "protocol/migration/move_timer.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

/// The guest's new host has to get the first batch before it gives up on this one.
constexpr protocol::Duration kPortTimeout = protocol::kMoveTimeout / 4;
/// Applies if the control thread is late in lifting a shaper. The port has a shorter one from then.
constexpr protocol::Duration kShaperTimeout = protocol::kMoveTimeout * 2 / 3;
constexpr protocol::Duration kShaperPollInterval = std::chrono::milliseconds(1);
/// More than a move has.
constexpr uint64_t kMaxBatchCount = 1 << 20;

}  // namespace

void Departure::on_pull(const wire::MoveMessage& message) {
  // A sync covers the frames that any worker has read before the pull.
  if (!event_count_ ||
      message.pull_request().sync_id() != writer_.get_state().request().sync_id()) {
    event_count_ = moves_.shared.get_published_count();
  }
  pull_attempt_ = message.attempt();
  writer_.on_pull(message.pull_request());
}

void Departure::take_unsent_frames(wire::TransferBatch& batch) {
  HoldQueue frames;
  for (const auto& [address, peer] : moves_.tables.get_peers()) {
    if (!peer->is_unmanaged() && peer->has_held_frames()) {
      moves_.direct_held_broadcasts(vm_, address);
      // A frame for a VM's previous host stays, since its route may have given it up already.
      const auto is_unsent = [&, host = address](const HeldFrame& frame) {
        const Vm* destination = find_addressed_vm(moves_.tables, vm_.key.vni, frame.get_bytes());
        return frame.owner == vm_.key && (destination == nullptr || destination->host == host);
      };
      peer->take_frames(is_unsent, frames);
    }
  }
  outgoing_.take_frames(frames);
  std::set<wire::MacAddress> copy_macs;
  while (!frames.empty()) {
    HeldFrame* frame = moves_.engine.hold_pool.pop(frames);
    if (const Vm* addressed =
            wire::is_directed_copy(frame->get_bytes())
                ? find_addressed_vm(moves_.tables, vm_.key.vni, frame->get_bytes())
                : nullptr;
        addressed != nullptr && copy_macs.insert(addressed->key.mac).second) {
      *batch.add_copy_locations() =
          addressed->placement.get_current().to_message(addressed->key.mac);
    }
    batch.add_unsent_frames(frame->data(), frame->size);
    batch.add_unsent_ages_ms((moves_.engine.now - frame->first_held_at) /
                             std::chrono::milliseconds(1));
    moves_.engine.hold_pool.free(frame);
  }
  for (const FragmentCache::Datagram& known : moves_.engine.fragments.get_datagrams(vm_.key)) {
    wire::TransferBatch::Datagram& datagram = *batch.add_datagrams();
    datagram.set_key(known.key);
    datagram.set_flow_hash(known.flow_hash);
  }
}

void Departure::read_lease_holders() {
  const protocol::RuntimeRecord& record = *moves_.engine.config.runtime_record;
  const protocol::Time now = moves_.engine.now;
  lease_end_times_[0] = std::min(record.get_complete_since(), now) + protocol::kFormatCloseDelay;
  for (const auto& [key, value] : record.list_entries(protocol::RecordKind::kLeaseHolder)) {
    protocol::advance_time(
        lease_end_times_.try_emplace(key.second, now).first->second,
        std::min(protocol::decode_time(value), now + protocol::kFormatCloseDelay));
  }
}

bool Departure::may_send(wire::Ipv4Address host) const {
  const auto has_lease = [&](wire::Ipv4Address holder) {
    const auto entry = lease_end_times_.find(holder);
    return entry != lease_end_times_.end() && moves_.engine.now < entry->second;
  };
  if (host == 0 || host == moves_.get_address()) {
    return false;
  }
  if (uses_routes(moves_.tables.find_peer(host))) {
    return has_lease(host) || has_lease(0);
  }
  // The tables say when every unmanaged host has acknowledged the arrival, or is relayed for.
  return vm_.placement.get_listed().host != vm_.host || vm_.placement.pulls_unmanaged_frames();
}

void Departure::write_status(wire::TransferStatus& status) {
  outgoing_.report_drains(status);
  for (const auto& [mac, member] : vm_.network->vms) {
    if (!member->placement.is_settled()) {
      *status.add_locations() = member->placement.get_current().to_message(mac);
    }
    if (member.get() != &vm_ && std::ranges::any_of(member->placement.list_hosts(),
                                                    [&](auto host) { return may_send(host); })) {
      status.add_sending_macs(mac);
    }
  }
}

bool Departure::is_waiting_for_port() {
  Port* device = vm_.port->device;
  if (has_started() || device == nullptr) {
    return false;
  }
  if (device->bridge) {
    device->bridge->leave_bridge();
  }
  const protocol::Time now = moves_.engine.now;
  port_deadline_ = std::min(port_deadline_, now + kPortTimeout);
  const bool is_empty = moves_.forwarder.read_port_empty(*vm_.port);
  if (device->has_frames_in_shaper() ? now >= port_deadline_ - kPortTimeout + kShaperTimeout
                                     : is_empty || now >= port_deadline_) {
    return false;
  }
  moves_.schedule_update(is_empty ? now + kShaperPollInterval : now);
  return true;
}

void Departure::update_transfer() {
  Context& engine = moves_.engine;
  if (vm_.placement.get_current().previous_host == 0) {
    // No pull may come after the retirement, and a too-big signal cannot wait for one.
    vm_.port->queue->remove_frames([&](const ReceiveQueue::Frame& frame) {
      const TooBigEvent* event = frame.too_big_event.get();
      if (event != nullptr) {
        moves_.observer.on_too_big(vm_.key, event->headers, event->frame_size, event->ip_mtu);
      }
      return event != nullptr;
    });
  }
  if (event_count_ && !writer_.has_batch() && moves_.shared.is_applied(*event_count_) &&
      !is_waiting_for_port()) {
    wire::TransferBatch batch;
    // After the retirement, the guest's newer frames have left its new host.
    if (!has_started() && vm_.placement.get_current().previous_host != 0) {
      take_unsent_frames(batch);
    }
    // A reader counts its ID up from a random value. A new one may follow a crash of its host.
    if (const uint64_t reader_id = writer_.get_state().request().reader_id();
        !informed_reader_id_ || reader_id - *informed_reader_id_ > kMaxBatchCount) {
      informed_reader_id_ = reader_id;
      write_connections(engine, vm_.key, batch);
    }
    if (lease_end_times_.empty()) {
      read_lease_holders();
    }
    // A drain can queue a too-big reply, which must be in the batch that reports the drain.
    write_status(*batch.mutable_status());
    for (const ReceiveQueue::Frame& frame : moves_.ports.take_queued_frames(*vm_.port)) {
      wire::TransferBatch::ReceivedFrame& received = *batch.add_received_frames();
      received.set_data(frame.bytes.data(), frame.bytes.size());
      received.set_sender_mac(frame.sender);
      received.set_is_signal(frame.too_big_event != nullptr);
    }
    engine.counters[kRelayed] += batch.unsent_frames_size() + batch.received_frames_size();
    writer_.write_batch(std::move(batch));
  }
  moves_.send_chunks(vm_, writer_, pull_attempt_);
}

}  // namespace overlay::datapath

#include "datapath/migration/removed_ports.h"

#include "datapath/migration/move_state_fields.h"

namespace overlay::datapath {
namespace {

constexpr protocol::Duration kExpiryInterval = std::chrono::milliseconds(100);

}  // namespace

bool RemovedPorts::is_retired(const protocol::Placement& placement) const {
  const protocol::Location& location = placement.get_current();
  return location.host != moves_.get_address() && location.previous_host == 0 &&
         placement.get_former_hosts() == std::vector{moves_.get_address()};
}

void RemovedPorts::extend_expiry() {
  expires_at_ = moves_.engine.now + kMaxHoldTime;
  next_expiry_at_ = std::min(next_expiry_at_, moves_.engine.now + kExpiryInterval);
  moves_.schedule_update(next_expiry_at_);
}

bool RemovedPorts::add_frame(VmKey vm, uint64_t version, wire::Bytes frame,
                             protocol::Time received_at) {
  extend_expiry();
  return moves_.shared.retained_frames.add_frame(vm, version, frame, received_at + kMaxHoldTime);
}

void RemovedPorts::retain_queue(const Vm& vm, const protocol::Placement& placement) {
  if (is_retired(placement)) {
    vm.port->queue->remove_frames([&](const ReceiveQueue::Frame& frame) {
      return frame.too_big_event == nullptr && frame.sender == 0 &&
             add_frame(vm.key, placement.get_current().version, frame.bytes, frame.enqueued_at);
    });
  }
}

bool RemovedPorts::retain_frame(wire::Ipv4Address sender, const Vm& source, const Vm& destination,
                                wire::Bytes frame) {
  // Without a port there is no grant, which alone could order the frames from a source's two hosts.
  return is_retired(destination.placement) && source.placement.is_settled() &&
         source.host == sender && uses_routes(source.peer) &&
         add_frame(destination.key, destination.placement.get_current().version, frame,
                   moves_.engine.now);
}

void RemovedPorts::answer_pull(wire::Ipv4Address sender, const wire::MoveMessage& message) {
  const Vm* vm = moves_.tables.find_vm({message.vni(), message.vm().mac()});
  // A new host that has forgotten the retirement has also forgotten its grants.
  if (vm == nullptr || vm->port != nullptr || !is_retired(vm->placement) || sender != vm->host ||
      !is_same_location(message.vm(), *vm) || message.vm().previous_host() != 0) {
    return;
  }
  extend_expiry();
  Context& engine = moves_.engine;
  const uint64_t version = vm->placement.get_current().version;
  protocol::TransferWriter& writer =
      writers_.try_emplace({vm->key, version}, moves_.make_id()).first->second;
  writer.on_pull(message.pull_request());
  if (!writer.has_batch()) {
    wire::TransferBatch batch;
    moves_.shared.retained_frames.take_frames(vm->key, version, batch);
    engine.counters[kRelayed] += batch.received_frames_size();
    writer.write_batch(std::move(batch));
  }
  moves_.send_chunks(*vm, writer, message.attempt());
}

void RemovedPorts::expire_frames() {
  Context& engine = moves_.engine;
  if (engine.now >= next_expiry_at_) {
    engine.counters[kDropLateAfterMove] +=
        moves_.shared.retained_frames.discard_expired_frames(engine.now);
    next_expiry_at_ = engine.now + kExpiryInterval;
    if (engine.now >= expires_at_) {
      writers_.clear();
      next_expiry_at_ = protocol::kNever;
    }
  }
  moves_.schedule_update(next_expiry_at_);
}

void RemovedPorts::save(state::Engine& saved) const {
  if (moves_.engine.config.worker_index == 0) {
    moves_.shared.retained_frames.save(saved);
  }
  for (const auto& [key, writer] : writers_) {
    state::RetainedTransfer& transfer = *saved.add_retained_transfers();
    write_vm_key(key.first, *transfer.mutable_key());
    transfer.set_version(key.second);
    *transfer.mutable_writer() = writer.get_state();
  }
}

void RemovedPorts::restore(const state::Engine& saved) {
  moves_.shared.retained_frames.restore(saved);
  for (const state::RetainedTransfer& transfer : saved.retained_transfers()) {
    writers_.try_emplace({read_vm_key(transfer.key()), transfer.version()}, 0)
        .first->second.restore(transfer.writer());
  }
  if (!saved.retained_queues().empty() || !writers_.empty()) {
    extend_expiry();
  }
}

}  // namespace overlay::datapath

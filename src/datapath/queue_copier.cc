#include "datapath/queue_copier.h"

#include "protocol/state_fields.h"
#include "wire/inner_frame.h"

namespace overlay::datapath {
namespace {

using protocol::check_state;

/// A worker waits for the queue's lock while this many frames are copied.
constexpr size_t kStepFrameCount = 64;

void save_frame(const ReceiveQueue::Frame& frame, state::LocalVm& saved) {
  state::HeldFrame& saved_frame = *saved.add_backlog();
  saved_frame.set_enqueued_at(protocol::write_time(frame.enqueued_at));
  saved_frame.set_data(frame.bytes.data(), frame.bytes.size());
  saved_frame.set_sender_mac(frame.sender);
  if (const TooBigEvent* event = frame.too_big_event.get()) {
    state::TooBigEvent& saved_event = *saved_frame.mutable_too_big_event();
    saved_event.set_headers(event->headers.data(), event->headers.size());
    saved_event.set_frame_size(event->frame_size);
    saved_event.set_ip_mtu(event->ip_mtu);
  }
}

std::shared_ptr<const TooBigEvent> restore_event(const state::TooBigEvent& saved) {
  return std::make_shared<TooBigEvent>(TooBigEvent{
      {saved.headers().begin(), saved.headers().end()}, saved.frame_size(), saved.ip_mtu()});
}

}  // namespace

QueueCopier::~QueueCopier() {
  for (const auto& [vm, queue] : queues_.list_queues()) {
    queue->forget_copy();
  }
}

QueueCopier::Round QueueCopier::copy_changes(size_t max_byte_count) {
  google::protobuf::Arena arena;
  state::Engine& saved = *google::protobuf::Arena::CreateMessage<state::Engine>(&arena);
  Round round;
  for (const auto& [vm, queue] : queues_.list_queues()) {
    for (bool is_complete = false; !is_complete && round.byte_count < max_byte_count;) {
      state::LocalVm& step = *saved.add_local_vms();
      step.mutable_key()->set_vni(vm.vni);
      step.mutable_key()->set_mac(vm.mac);
      step.set_copied_count(queue->extend_copy(kStepFrameCount, [&](const auto& frame) {
        save_frame(frame, step);
        round.byte_count += frame.get_memory_size();
      }));
      is_complete = std::cmp_less(step.backlog_size(), kStepFrameCount);
    }
  }
  round.changes = saved.SerializeAsString();
  return round;
}

void apply_queue_changes(const std::string& changes, ReceiveQueues& queues) {
  google::protobuf::Arena arena;
  state::Engine& saved = *google::protobuf::Arena::CreateMessage<state::Engine>(&arena);
  check_state(saved.ParseFromString(changes), "encoding");
  const auto queues_by_vm = queues.list_queues();
  for (const state::LocalVm& step : saved.local_vms()) {
    const auto entry = queues_by_vm.find({step.key().vni(), step.key().mac()});
    if (entry != queues_by_vm.end()) {
      restore_queue(step, *entry->second);
    }
  }
}

void save_queue(const ReceiveQueue& queue, state::LocalVm& saved) {
  saved.set_copied_count(
      queue.visit_uncopied_frames([&](const auto& frame) { save_frame(frame, saved); }));
}

void restore_queue(const state::LocalVm& saved, ReceiveQueue& queue) {
  ReceiveQueue::Frames frames;
  for (const state::HeldFrame& saved_frame : saved.backlog()) {
    const std::string& data = saved_frame.data();
    check_state(data.size() >= wire::kEthernetHeaderSize && data.size() <= wire::kMaxFrameSize,
                "queued frame");
    ReceiveQueue::Frame& frame = frames.emplace_back(ReceiveQueue::Frame{
        protocol::read_time(saved_frame.enqueued_at()), {data.begin(), data.end()}});
    frame.sender = saved_frame.sender_mac();
    if (saved_frame.has_too_big_event()) {
      frame.too_big_event = restore_event(saved_frame.too_big_event());
    }
  }
  if (saved.has_copied_count()) {
    check_state(saved.copied_count() <= queue.get_frame_count(), "count of copied frames");
    queue.update_copy(saved.copied_count(), std::move(frames));
  }
}

}  // namespace overlay::datapath

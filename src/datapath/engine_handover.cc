// Engine's export and import of state.
#include <fmt/format.h>

#include "datapath/engine_implementation.h"
#include "datapath/held_frame_codec.h"

namespace overlay::datapath {
namespace {

using protocol::check_state;
using protocol::read_time;
using protocol::write_time;

constexpr uint32_t kStateVersion = 1;

google::protobuf::ArenaOptions get_arena_options() {
  google::protobuf::ArenaOptions options;
  options.start_block_size = options.max_block_size = size_t{64} << 10;
  return options;
}

void save_barriers(const LocalPort& port, state::LocalVm& saved) {
  saved.set_order_requested_at(write_time(protocol::kDistantPast));
  if (port.device == nullptr) {
    return;
  }
  for (protocol::Time time : port.device->get_backlog_order().get_barriers()) {
    saved.add_barriers(write_time(time));
    saved.set_order_requested_at(write_time(time));
  }
}

void restore_barriers(const state::LocalVm& saved, const LocalPort& port) {
  if (port.device == nullptr) {
    return;
  }
  BacklogOrder& order = port.device->get_backlog_order();
  for (int64_t time : saved.barriers()) {
    order.restore_barrier(read_time(time));
  }
  for (const state::HeldFrame& frame : saved.backlog()) {
    if (saved.barriers().empty() && frame.enqueued_at() <= saved.order_requested_at()) {
      order.restore_barrier(read_time(frame.enqueued_at()));
    }
  }
}

}  // namespace

std::string Engine::export_state() const {
  const Pipeline& pipeline = implementation_->begin_operation();
  const Context& context = pipeline.context;
  google::protobuf::Arena arena(get_arena_options());
  state::Engine& saved = *google::protobuf::Arena::CreateMessage<state::Engine>(&arena);
  saved.set_version(kStateVersion);
  saved.set_incarnation(context.config.incarnation);
  saved.set_exported_at(write_time(context.now));
  *saved.mutable_assignment() = implementation_->assignment;
  saved.set_is_joined(context.policy.is_joined);
  saved.set_open_formats(get_open_formats());
  pipeline.responder.save(*saved.mutable_responder());
  for (protocol::Time time : context.last_sent) {
    saved.add_last_sent(write_time(time));
  }
  saved.set_last_unleased(write_time(context.last_unleased));
  for (size_t counter = 0; counter < kCounterCount; ++counter) {
    (*saved.mutable_counters())[std::string(kCounterInfo[counter].name)] =
        context.counters[counter];
  }

  HeldFrameCodec codec(saved);
  for (const auto& [address, peer] : pipeline.tables.get_peers()) {
    if (peer->has_state()) {
      peer->save(*saved.add_peers(), codec);
    }
  }
  for (const auto& [key, port] : pipeline.ports.get_all()) {
    state::LocalVm& saved_vm = *saved.add_local_vms();
    saved_vm.mutable_key()->set_vni(key.vni);
    saved_vm.mutable_key()->set_mac(key.mac);
    saved_vm.set_is_polled(port->is_polled);
    save_barriers(*port, saved_vm);
    for (const TooBigEvent& event : port->waiting_too_big_events) {
      state::TooBigEvent& saved_event = *saved_vm.add_waiting_too_big_events();
      saved_event.set_headers(event.headers.data(), event.headers.size());
      saved_event.set_frame_size(event.frame_size);
      saved_event.set_ip_mtu(event.ip_mtu);
    }
    codec.save(port->backlog, *saved_vm.mutable_backlog());
    for (const std::vector<uint8_t>& frame : port->input.get_unsent_frames()) {
      saved_vm.add_unsent_frames(frame.data(), frame.size());
    }
    saved_vm.mutable_counters()->Add(port->counters.begin(), port->counters.end());
  }
  pipeline.moves.save(saved, codec);
  return saved.SerializeAsString();
}

void Engine::import_state(const std::string& state) {
  Pipeline& pipeline = implementation_->begin_operation();
  Context& context = pipeline.context;
  google::protobuf::Arena arena(get_arena_options());
  state::Engine& saved = *google::protobuf::Arena::CreateMessage<state::Engine>(&arena);
  check_state(saved.ParseFromString(state), "encoding");
  if (saved.version() != kStateVersion) {
    throw std::runtime_error(fmt::format("engine state has version {}, and this build reads {}",
                                         saved.version(), kStateVersion));
  }
  for (wire::Format format : wire::kFormats) {
    if (wire::has_format(saved.open_formats() & ~context.policy.build_formats, format)) {
      throw std::runtime_error(
          fmt::format("{} is still open, and this build lacks it", wire::kFormatInfo[format].name));
    }
  }
  check_state(saved.last_sent_size() == wire::kFormatCount, "format count");

  // Replies to the predecessor's requests stay valid.
  context.config.incarnation = saved.incarnation();
  context.now = std::max(context.now, read_time(saved.exported_at()));
  context.update_time();
  std::ranges::transform(saved.last_sent(), context.last_sent.begin(), read_time);
  context.last_unleased = read_time(saved.last_unleased());
  for (size_t counter = 0; counter < kCounterCount; ++counter) {
    const auto entry = saved.counters().find(std::string(kCounterInfo[counter].name));
    context.counters[counter] = entry == saved.counters().end() ? 0 : entry->second;
  }
  implementation_->apply_assignment(saved.assignment(), saved.is_joined());
  pipeline.responder.restore(saved.responder(), saved.incarnation());

  HeldFrameCodec codec(context, saved);
  for (const state::Peer& saved_peer : saved.peers()) {
    if (Peer* peer = pipeline.tables.find_peer(saved_peer.address())) {
      peer->restore(saved_peer, codec);
    }
  }
  for (const state::LocalVm& saved_vm : saved.local_vms()) {
    if (LocalPort* port = pipeline.ports.find({saved_vm.key().vni(), saved_vm.key().mac()})) {
      port->is_polled = saved_vm.is_polled();
      for (const state::TooBigEvent& event : saved_vm.waiting_too_big_events()) {
        port->waiting_too_big_events.push_back(
            {{event.headers().begin(), event.headers().end()}, event.frame_size(), event.ip_mtu()});
      }
      for (const std::string& frame : saved_vm.unsent_frames()) {
        port->input.add_unsent_frame(
            {reinterpret_cast<const uint8_t*>(frame.data()), frame.size()});
      }
      std::copy_n(saved_vm.counters().begin(),
                  std::min<size_t>(saved_vm.counters_size(), kVmCounterCount),
                  port->counters.begin());
      codec.restore(saved_vm.backlog(), port->backlog, port->key);
      pipeline.ports.publish_order(*port);
      restore_barriers(saved_vm, *port);
    }
  }
  pipeline.moves.restore(saved, codec);
  // Nothing is sent here, because the predecessor carries on if the handover fails.
  pipeline.ports.wake();
  implementation_->resume_at = context.now;
}

}  // namespace overlay::datapath

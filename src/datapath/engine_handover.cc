// Engine's export and import of state.
#include <fmt/format.h>

#include "datapath/engine_implementation.h"
#include "datapath/held_frame_codec.h"
#include "datapath/queue_copier.h"
#include "protocol/generation.h"

namespace overlay::datapath {
namespace {

using protocol::check_state;
using protocol::read_time;
using protocol::write_time;

constexpr uint32_t kStateVersion = 2;

google::protobuf::ArenaOptions get_arena_options() {
  google::protobuf::ArenaOptions options;
  options.start_block_size = options.max_block_size = size_t{64} << 10;
  return options;
}

}  // namespace

size_t Engine::estimate_state_size() const {
  constexpr size_t kPeerSize = 2048;
  constexpr size_t kPortSize = 256;
  const Pipeline& pipeline = implementation_->pipeline;
  const size_t peer_count =
      std::ranges::count_if(pipeline.tables.get_peers(),
                            [](const auto& entry) { return entry.second->needs_handover(); });
  const EngineConfig& config = pipeline.context.config;
  const size_t retained_size =
      config.worker_index == 0 ? config.shared_state->moves.retained_frames.get_memory_size() : 0;
  return pipeline.context.hold_pool.get_used_bytes() + retained_size + kPeerSize * peer_count +
         kPortSize * pipeline.ports.get_all().size();
}

std::string Engine::export_state() const {
  Pipeline& pipeline = implementation_->begin_operation();
  pipeline.kernel_sender.remove_all_routes();
  for (const auto& [address, peer] : pipeline.tables.get_peers()) {
    peer->revoke_offloaded_lanes();
  }
  // Records the mapping if no peer has needed it yet. The next process would give it a later start.
  pipeline.context.lane_record.get_layout();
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
  saved.set_kernel_received_until(write_time(context.kernel_received_until));
  for (size_t counter = 0; counter < kCounterCount; ++counter) {
    (*saved.mutable_counters())[std::string(kCounterInfo[counter].name)] =
        context.counters[counter];
  }

  pipeline.fenced_frames.save(saved);
  pipeline.gateway_sources.save(saved);
  pipeline.repair_receiver.save(saved);
  context.fragments.save(saved, context.now);
  HeldFrameCodec codec(saved);
  pipeline.moves.save(saved, codec);
  for (const auto& [address, peer] : pipeline.tables.get_peers()) {
    if (peer->needs_handover()) {
      peer->save(*saved.add_peers(), codec);
    }
  }
  for (const auto& [key, port] : pipeline.ports.get_all()) {
    state::LocalVm& saved_vm = *saved.add_local_vms();
    saved_vm.mutable_key()->set_vni(key.vni);
    saved_vm.mutable_key()->set_mac(key.mac);
    if (context.config.worker_index == 0) {
      save_queue(*port->queue, saved_vm);
    }
    for (const std::vector<uint8_t>& frame : port->input.get_unsent_frames()) {
      saved_vm.add_unsent_frames(frame.data(), frame.size());
    }
    saved_vm.mutable_counters()->Add(port->counters.begin(), port->counters.end());
  }
  return saved.SerializeAsString();
}

void Engine::import_state(const std::string& state) {
  Pipeline& pipeline = implementation_->begin_operation();
  Context& context = pipeline.context;
  google::protobuf::Arena arena(get_arena_options());
  state::Engine& saved = *google::protobuf::Arena::CreateMessage<state::Engine>(&arena);
  check_state(saved.ParseFromString(state), "encoding");
  if (saved.version() != kStateVersion) {
    throw std::runtime_error(
        fmt::format("engine state has version {}, and this build reads only {}", saved.version(),
                    kStateVersion));
  }
  for (wire::Format format : wire::kFormats) {
    if (wire::has_format(saved.open_formats() & ~context.policy.build_formats, format)) {
      throw std::runtime_error(
          fmt::format("{} is still open, and this build lacks it", wire::kFormatInfo[format].name));
    }
  }
  if ((saved.open_formats() & ~uint32_t{wire::kAllFormats}) != 0) {
    throw std::runtime_error("a format that this release does not know is still open");
  }

  // Replies to the predecessor's requests stay valid.
  context.config.incarnation = saved.incarnation();
  context.now = std::max(context.now, read_time(saved.exported_at()));
  context.update_time();
  protocol::read_format_times(saved.last_sent(), context.last_sent);
  context.last_unleased = read_time(saved.last_unleased());
  if (saved.has_kernel_received_until()) {
    protocol::advance_time(context.kernel_received_until, read_time(saved.kernel_received_until()));
  }
  for (size_t counter = 0; counter < kCounterCount; ++counter) {
    const auto entry = saved.counters().find(std::string(kCounterInfo[counter].name));
    context.counters[counter] = entry == saved.counters().end() ? 0 : entry->second;
  }
  implementation_->apply_assignment(protocol::require_own_generation(saved.assignment()),
                                    saved.is_joined());
  pipeline.responder.restore(saved.responder(), saved.incarnation());

  context.fragments.restore(saved, context.now);
  HeldFrameCodec codec(context.hold_pool, context.config.codecs, saved);
  for (const state::Peer& saved_peer : saved.peers()) {
    if (Peer* peer = pipeline.tables.find_peer(saved_peer.address())) {
      peer->restore(saved_peer, codec);
    }
  }
  for (const state::LocalVm& saved_vm : saved.local_vms()) {
    if (LocalPort* port = pipeline.ports.find({saved_vm.key().vni(), saved_vm.key().mac()})) {
      for (const std::string& frame : saved_vm.unsent_frames()) {
        port->input.add_unsent_frame(
            {reinterpret_cast<const uint8_t*>(frame.data()), frame.size()});
      }
      std::copy_n(saved_vm.counters().begin(),
                  std::min<size_t>(saved_vm.counters_size(), kVmCounterCount),
                  port->counters.begin());
      restore_queue(saved_vm, *port->queue);
    }
  }
  pipeline.moves.restore(saved, codec);
  pipeline.fenced_frames.restore(saved);
  pipeline.gateway_sources.restore(saved);
  pipeline.repair_receiver.restore(saved);
  // Nothing is sent here, because the predecessor carries on if the handover fails.
  pipeline.ports.schedule_retry();
}

}  // namespace overlay::datapath

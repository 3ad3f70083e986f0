#include "daemon/adopted/unmanaged_host_barrier.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "daemon/handover/keeper_client.h"
#include "daemon/leases/start_barrier.h"
#include "daemon/membership/start_check_runner.h"
#include "daemon/membership/state_file.h"
#include "protocol/transport/path_mtu.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

constexpr wire::FormatSet kUnmanagedFormats = wire::to_set(wire::kOldFormat);

/// Returns once the leases for all but `kept_formats` are released, or at `deadline`.
void ask_lease_holders(const Config& config, const wire::CodecTable& codecs,
                       const std::shared_ptr<RecordFile>& record, wire::FormatSet kept_formats,
                       protocol::Time deadline) {
  const StateFile state_file(config);
  const std::optional<SavedState> state = state_file.load_newest_state();
  if (!state || state_file.read_copy_status() == StateFile::CopyStatus::kMissing) {
    throw std::runtime_error("no process of this boot has saved tables");
  }
  if (!state->tables.hosts().empty()) {
    wire::set_vxlan_port(wire::resolve_vxlan_port(state->tables.hosts(0).vxlan_port()));
  }
  const std::vector<wire::ControlKey> keys = load_control_keys(config.control_key_file);
  WorkerNotifications notifications([] {}, [] {});
  datapath::EngineConfig engine_config =
      DataPlane::make_engine_config({config, codecs, keys, notifications}, record);
  engine_config.underlay_mtu = protocol::kBasePathMtu;
  EventLoop loop;
  EventLoop::Timer timer(loop, [] {});
  timer.start(deadline - get_monotonic_time());
  const StartCheckRunner runner(config.uplink, engine_config, state->tables,
                                {protocol::TableSource::kThisBoot,
                                 static_cast<wire::FormatSet>(wire::kAllFormats & ~kept_formats)},
                                loop, [] {});
  while (timer.is_pending() && !runner.get_check().has_left_formats()) {
    loop.run_once();
  }
}

}  // namespace

void pass_unmanaged_host_barrier(const std::filesystem::path& runtime_directory,
                                 const std::optional<Config>& config,
                                 const wire::CodecTable& codecs) {
  const common::FileDescriptor lock = lock_runtime_directory(runtime_directory);
  if (find_keeper_pid(runtime_directory) != 0) {
    // This closes the sockets that it has on the tunnel ports.
    DescriptorStoreClient(runtime_directory).fetch_devices(kFetchSocketsRequest);
  }
  const auto record = std::make_shared<RecordFile>(runtime_directory);
  record->take_ownership();
  StartBarrier gate(*record);
  // The kernel drops a VXLAN packet that has a sequence number.
  const bool has_numbered_leases =
      protocol::decode_time(record->find_entry({protocol::RecordKind::kNumberedVxlanUntil})) >
      get_monotonic_time();
  const wire::FormatSet kept_formats = has_numbered_leases ? 0 : kUnmanagedFormats;
  const protocol::Duration delay = gate.compute_lease_delay(kept_formats);
  spdlog::info("waiting up to {} ms, until no peer holds a lease for {}", delay / 1ms,
               has_numbered_leases ? "any format" : wire::kFormatInfo[wire::kNewFormat].name);
  protocol::Time deadline = get_monotonic_time() + delay;
  try {
    if (config && delay > 0s) {
      ask_lease_holders(*config, codecs, record, kept_formats, deadline);
      deadline = get_monotonic_time();
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot ask the lease holders: {}", error.what());
  }
  std::this_thread::sleep_until(deadline);
  std::this_thread::sleep_for(gate.compute_fence_delay());
  gate.record_open_formats(kUnmanagedFormats);
  record->erase_entry({protocol::RecordKind::kNumberedVxlanUntil});
  for (uint64_t worker = 0; worker < wire::kMaxWorkerCount; ++worker) {
    record->erase_entry({protocol::RecordKind::kInboundSnapshots, worker});
  }
}

}  // namespace overlay::daemon

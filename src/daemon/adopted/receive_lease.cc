#include "daemon/adopted/receive_lease.h"

#include "bridge/fast_path/receive_map_access.h"

namespace overlay::daemon {

using datapath::ReceiveMaps;

bool has_outdated_classifier() {
  try {
    const std::optional<bridge::Steering> steering = bridge::Steering::find_classifier();
    return steering && bridge::find_receive_map_id(steering->get_ingress_program()) == 0;
  } catch (const std::runtime_error&) {
    // AdoptedPorts fails in the same way, and reports it.
    return true;
  }
}

ReceiveLease::ReceiveLease(EventLoop& loop, HostResources& host)
    : host_(host), timer_(loop, [this] { renew_lease(); }) {}

void ReceiveLease::follow_classifier(const bridge::Steering* steering) {
  const int program = steering != nullptr ? steering->get_ingress_program() : -1;
  const uint32_t map_id = steering != nullptr ? bridge::find_receive_map_id(program) : 0;
  DataPlane* data_plane = host_.data_plane.get();
  if (data_plane != nullptr) {
    data_plane->get_shared_state().has_outdated_classifier = steering != nullptr && map_id == 0;
  }
  if (map_id == map_id_ || data_plane == nullptr || !data_plane->is_forwarding()) {
    return;
  }
  maps_ = map_id != 0 ? bridge::open_receive_maps(program) : nullptr;
  map_id_ = map_id;
  data_plane->run_on_workers([&](Worker& worker) { worker.get_engine().set_receive_maps(maps_); });
  data_plane->on_suspended = [maps = maps_] {
    if (maps) {
      maps->set_expiry(get_monotonic_time());
    }
  };
  renew_lease();
}

void ReceiveLease::renew_lease() {
  if (!maps_) {
    return;
  }
  if (DataPlane* data_plane = host_.data_plane.get();
      data_plane != nullptr && data_plane->is_forwarding() &&
      maps_->set_expiry(get_monotonic_time() + ReceiveMaps::kLeaseDuration)) {
    data_plane->get_workers().front()->post_task([] {});
  }
  timer_.start(ReceiveMaps::kRenewalInterval);
}

}  // namespace overlay::daemon

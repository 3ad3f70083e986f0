#include "daemon/adopted/receive_lease.h"

#include "bridge/fast_path/fast_path.h"
#include "bridge/fast_path/receive_map_access.h"
#include "daemon/policy/policy_store.h"

namespace overlay::daemon {
namespace {

using datapath::ReceiveMaps;

void update_receive_maps(DataPlane& data_plane, const bridge::Steering* steering) {
  const int program = steering != nullptr ? steering->get_ingress_program() : -1;
  const uint32_t map_id = steering != nullptr ? bridge::find_receive_map_id(program) : 0;
  const std::shared_ptr<ReceiveMaps>& current = data_plane.get_receive_maps();
  if (map_id != (current ? current->id : 0)) {
    data_plane.set_receive_maps(map_id != 0 ? bridge::open_receive_maps(program) : nullptr);
  }
  if (const std::shared_ptr<ReceiveMaps>& maps = data_plane.get_receive_maps();
      maps && !maps->receipts.load() && bridge::FastPath::has_maps(*steering)) {
    maps->receipts = std::make_shared<const datapath::KernelReceipts>(
        bridge::map_receipt_rings(program), get_monotonic_time());
  }
  data_plane.get_shared_state().has_outdated_classifier = steering != nullptr && map_id == 0;
}

}  // namespace

void prepare_receive_maps(DataPlane& data_plane) {
  try {
    const std::optional<bridge::Steering> steering = bridge::Steering::find_classifier();
    update_receive_maps(data_plane, steering ? &*steering : nullptr);
  } catch (const std::runtime_error&) {
    // AdoptedPorts fails in the same way, and reports it.
    data_plane.get_shared_state().has_outdated_classifier = true;
  }
}

ReceiveLease::ReceiveLease(EventLoop& loop, HostResources& host)
    : host_(host), timer_(loop, [this] { renew_lease(); }) {}

void ReceiveLease::follow_classifier(const bridge::Steering* steering) {
  if (host_.data_plane) {
    update_receive_maps(*host_.data_plane, steering);
    const std::shared_ptr<ReceiveMaps>& maps = host_.data_plane->get_receive_maps();
    host_.data_plane->get_policies().follow_classifier(maps ? steering->get_ingress_program() : -1,
                                                       maps ? maps->id : 0);
    renew_lease();
  }
}

void ReceiveLease::renew_lease() {
  DataPlane* data_plane = host_.data_plane.get();
  if (data_plane == nullptr || !data_plane->get_receive_maps()) {
    return;
  }
  if (data_plane->is_forwarding() && data_plane->get_receive_maps()->set_expiry(
                                         get_monotonic_time() + ReceiveMaps::kLeaseDuration)) {
    data_plane->get_workers().front()->post_task([] {});
  }
  timer_.start(ReceiveMaps::kRenewalInterval);
}

}  // namespace overlay::daemon

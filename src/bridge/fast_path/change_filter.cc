#include "bridge/fast_path/change_filter.h"

#include <linux/rtnetlink.h>

#include <atomic>

#include "bridge/bpf_object.h"

OVERLAY_EMBED_FILE(change_filter_object, BPF_OBJECT_PATH);

namespace overlay::bridge {
namespace {

uint64_t count_nanoseconds(ChangeFilter::Time time) {
  return time.time_since_epoch() / std::chrono::nanoseconds(1);
}

}  // namespace

ChangeFilter::ChangeFilter(const Steering& steering, const FilterMonitor& monitor,
                           FastPathModes& modes)
    : modes_(modes),
      device_monitor_(io::subscribe_netlink(NETLINK_ROUTE, RTMGRP_LINK | RTMGRP_TC)),
      bypass_end_ns_(modes.bypass_end_ns != kHostRulesUnread ? modes.bypass_end_ns : 0) {
  constexpr std::string_view kOperation = "filter the notifications of devices and rules";
  const BpfObject object({change_filter_object_begin, change_filter_object_end},
                         {steering.get_ingress_program()}, kOperation);
  change_times_ = std::static_pointer_cast<ChangeTimes>(
      map_array(object.open_program("overlay_ipsec").get(), "change_map", sizeof(ChangeTimes)));
  for (const auto& [socket, name] : {std::pair(device_monitor_.get(), "overlay_devices"),
                                     {monitor.get_nftables_descriptor(), "overlay_rules"},
                                     {monitor.get_ipsec_descriptor(), "overlay_ipsec"}}) {
    if (socket >= 0) {
      const common::FileDescriptor program = object.open_program(name);
      const int descriptor = program.get();
      common::check_system_call(
          setsockopt(socket, SOL_SOCKET, SO_ATTACH_BPF, &descriptor, sizeof descriptor),
          kOperation);
    }
  }
}

void ChangeFilter::set_bypass_end(Time end_time) {
  bypass_end_ns_ = count_nanoseconds(end_time);
  publish_bypass_end();
}

void ChangeFilter::set_read_times(Time device_time, Time rules_time) {
  device_read_ns_ = count_nanoseconds(device_time);
  rules_read_ns_ = count_nanoseconds(rules_time);
  publish_bypass_end();
}

uint64_t ChangeFilter::select_bypass_end() const {
  if (std::atomic_ref(change_times_->host_rules_ns).load() > rules_read_ns_) {
    return kHostRulesUnread;
  }
  return std::atomic_ref(change_times_->bridge_rules_ns).load() > rules_read_ns_ ||
                 std::atomic_ref(change_times_->device_ns).load() > device_read_ns_
             ? 0
             : bypass_end_ns_;
}

void ChangeFilter::publish_bypass_end() {
  const std::atomic_ref published_end_ns(modes_.bypass_end_ns);
  // A filter can run between the selection and the store.
  for (uint64_t end_ns = select_bypass_end(); published_end_ns.load() != end_ns;
       end_ns = select_bypass_end()) {
    published_end_ns.store(end_ns);
  }
}

}  // namespace overlay::bridge

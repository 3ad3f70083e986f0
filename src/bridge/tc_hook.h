// Attaches BPF programs to a device, so that they stay without a process or a file.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/file_descriptor.h"

namespace overlay::bridge {

enum class HookType : uint8_t {
  /// Needs Linux 6.6.
  kTcx,
  /// For older kernels only. Linux deactivates a device while it adds the qdisc, which drops the
  /// packets sent meanwhile (clsact_qdisc.h).
  kClsact,
};

/// Where a program runs, and the names by which it is found there.
struct ProgramSite {
  std::string_view program_name;
  bool is_egress;
  /// On the clsact hook.
  uint32_t filter_handle;
};

inline constexpr ProgramSite kIngressSite = {"overlay_ingress", false, 0x4f57};
inline constexpr ProgramSite kEgressSite = {"overlay_egress", true, 0x4f57};
/// See owner_change.bpf.cc.
inline constexpr ProgramSite kHandBackSite = {"overlay_copies", true, 0x4f58};
/// See fast_path/transmit_queues.h.
inline constexpr ProgramSite kQueueSite = {"overlay_queue", true, 0x4f59};
inline constexpr ProgramSite kOrphanSite = {"overlay_orphan", true, 0x4f5a};
/// See lane_packets.bpf.cc.
inline constexpr ProgramSite kLaneSite = {"overlay_lane", true, 0x4f5b};
/// Of all these on the clsact hook.
inline constexpr uint32_t kFilterPriority = 1;

struct TcxProgramCounts {
  uint32_t ingress = 0;
  uint32_t egress = 0;

  bool operator==(const TcxProgramCounts&) const = default;
};

/// Returns the program on either hook type of the device, or an invalid descriptor.
common::FileDescriptor find_program(int ifindex, const ProgramSite& site);
/// Returns the program on any device, or an invalid descriptor.
common::FileDescriptor find_program_on_any_device(const ProgramSite& site);
/// Of any name. They are 0 before Linux 6.6.
TcxProgramCounts count_tcx_programs(int ifindex);
/// Returns the refusal's text if a device has the classifier of release 0.2.0.
std::optional<std::string> find_obsolete_classifier();
/// Returns false if the device has a clsact or an ingress qdisc already.
bool add_clsact_qdisc(int ifindex);
/// Puts it before the device's other programs, or atomically replaces another program of the same
/// name. Returns true if the device had no program of that name.
bool attach_program(int program, int ifindex, const ProgramSite& site, HookType type);
void detach_program(int ifindex, const ProgramSite& site);

}  // namespace overlay::bridge

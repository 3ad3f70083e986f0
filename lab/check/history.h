// What the runner did to the fleet, and when. lab/check/README.md defines the records.
#pragma once

#include <array>
#include <optional>

#include "lab/check/interval.h"
#include "lab/rule/fault_log.h"
#include "lab/traffic/plan.h"

namespace overlay::check {

using traffic::Json;
using traffic::Plan;
using traffic::Tags;

enum Format : uint8_t { kVxlan, kGeneve };
inline constexpr std::array<std::string_view, 2> kFormatNames = {"vxlan", "geneve"};

enum Stage : uint8_t { kLegacy, kExpanded, kSwitched, kCommitted, kContracted };
inline constexpr std::array<std::string_view, 5> kStageNames = {"legacy", "expanded", "switched",
                                                                "committed", "contracted"};

enum class Build : uint8_t { kBothFormats, kVxlanOnly, kGeneveOnly, kUnmanaged };
inline constexpr std::array<std::string_view, 4> kBuildNames = {"overlayd", "overlayd-vxlan",
                                                                "overlayd-geneve", "stock"};
constexpr bool has_format(Build build, Format format) {
  return build == Build::kBothFormats || (build == Build::kGeneveOnly) == (format == kGeneve);
}

/// By host index.
using HostSet = std::vector<bool>;
using rule::HostList;

struct Outage {
  Interval interval;
  std::string cause;
};

/// `value` may be in effect during `interval`. Neighbors overlap while a change is under way.
template <typename Value>
struct Period {
  Interval interval;
  Value value;
};

/// How late one part of the lab ran, for the hosts that depend on it.
struct DelaySeries {
  HostSet hosts;
  /// In the order of their ends.
  std::vector<Period<Nanoseconds>> samples;
};

struct StageSample {
  Nanoseconds time;
  Stage assigned;
  Stage confirmed;
  std::optional<uint64_t> confirmed_epoch;
  /// No status showed which stage `confirmed_epoch` stands for.
  bool is_confirmed_inferred = false;
};

struct SavedStage {
  Nanoseconds time;
  Stage stage;
  std::optional<uint64_t> epoch;
};

/// The disk held this assignment at some time in `interval`.
struct DiskSample {
  Interval interval;
  Stage stage;
  uint64_t epoch;
};

struct ReceiveOverflow {
  Interval interval;
  uint64_t packet_count;
};

struct HostHistory {
  /// Tenant packets that the host's own network stack received.
  uint64_t stack_packet_count = 0;
  std::vector<Outage> outages;
  std::vector<Period<Build>> builds;
  /// True while the host runs the previous release.
  std::vector<Period<bool>> is_previous_release;
  std::vector<Interval> upgrades;
  std::vector<Interval> controller_faults;
  std::vector<ReceiveOverflow> receive_overflows;
  std::vector<StageSample> samples;
  std::vector<SavedStage> saved_stages;
  std::vector<DiskSample> disk_samples;
  /// The targets of the operator's commands.
  std::vector<Period<Stage>> targets = {{{}, kLegacy}};
  Nanoseconds eviction_time = kNever;
  /// From then on an unmanaged host keeps VXLAN, and takes part in no barrier.
  Nanoseconds exemption_time = kNever;

  Nanoseconds get_rollout_exit_time() const { return std::min(eviction_time, exemption_time); }

  /// The last sample up to `time`, or one at `legacy`.
  StageSample get_sample(Nanoseconds time) const;
};

struct Presence {
  /// Around the inventory change. It is in the distant past for a VM of the initial fleet.
  Interval addition;
  Nanoseconds removal_time = kNever;
};

struct VmHistory {
  std::vector<Presence> presences;
  std::vector<Period<uint32_t>> locations;
  std::vector<Interval> moves;
  /// As `locations`, but until an old host has had the time to pass the VM's frames on.
  std::vector<Period<uint32_t>> way_periods;
  std::vector<Period<Tags>> tags;
  std::vector<Interval> stalls;
  /// The guest was stopped for a move.
  std::vector<Interval> downtimes;
};

struct PairFault {
  enum Type : uint8_t {
    kPartition,
    kPortFilter,
    kPacketLoss,
    kDuplication,
    kDelay,
    kControlLoss,
    kEcnMarking,
    kBlackHole,
  };
  static constexpr std::array<std::string_view, 8> kTypeNames = {
      "partition", "port_filter",  "packet_loss", "duplication",
      "delay",     "control_loss", "ecn_marking", "black_hole"};

  Type type;
  Interval interval;
  HostSet sources;
  HostSet destinations;
  Format format = kVxlan;
  Nanoseconds delay = 0;
  wire::Ecn ecn = wire::kNotEct;
  /// A delay that spares some of the pair's paths.
  bool is_partial = false;
  bool drops_arp = false;
  double probability = 1;

  /// Leases and markers need both directions, so a fault in either one concerns the pair.
  bool affects_pair(uint32_t first, uint32_t second) const {
    return first != second &&
           ((sources[first] && destinations[second]) || (sources[second] && destinations[first]));
  }
};

struct StageCommand {
  Nanoseconds time;
  Stage stage;
  HostSet hosts;
  bool is_rollback = false;
};

struct StageRange {
  Stage lowest;
  Stage highest;
};

struct History {
  std::vector<HostHistory> hosts;
  std::vector<VmHistory> vms;
  std::vector<PairFault> pair_faults;
  /// Apart from `pair_faults`, because a marking delays nothing and excuses only its own drops.
  std::vector<PairFault> ecn_markings;
  std::vector<Interval> mtu_changes;
  std::vector<Interval> store_restores;
  std::vector<StageCommand> stage_commands;
  /// The longest configured one-way delay.
  Nanoseconds max_path_delay = 0;
  /// One for each machine: how long the kernel kept a thread waiting.
  std::vector<DelaySeries> scheduling_delays;

  /// The hosts that may run the VM or still have its frames during `interval`.
  HostList find_hosts(uint32_t vm, const Interval& interval) const;
  /// The same without a host that the guest has left.
  HostList find_running_hosts(uint32_t vm, const Interval& interval) const;
  /// An outage that overlaps `interval`, or null.
  const Outage* find_outage(uint32_t host, const Interval& interval) const;
  /// True unless a fault or an upgrade of the host can have filled its receive queue.
  bool is_overload(uint32_t host, const ReceiveOverflow& overflow) const;
  bool is_stalled(uint32_t vm, const Interval& interval) const;
  const PairFault* find_pair_fault(PairFault::Type type, uint32_t first, uint32_t second,
                                   const Interval& interval) const;
  /// True if either host was down, or a fault affected the pair's tenant packets, during
  /// `interval`.
  bool has_fault(uint32_t first, uint32_t second, const Interval& interval) const;
  /// How long before a fault a frame sent in `interval` may have been sent and still be affected.
  Nanoseconds get_in_flight_time(uint32_t first, uint32_t second, const Interval& interval) const;
  /// When an inventory change that ended at `time` must be in effect on `host`.
  Nanoseconds get_settle_time(uint32_t host, Nanoseconds time) const;
  StageRange get_stage_range(uint32_t host, const Interval& interval) const;
  /// The tag lists that one of `observers` may hold for `vm` during `interval`.
  absl::InlinedVector<const Tags*, 2> find_tags(uint32_t vm, const HostList& observers,
                                                const Interval& interval) const;

  /// True if `predicate` holds for a build that the host may run during `interval`.
  template <typename Predicate>
  bool may_run(uint32_t host, const Interval& interval, Predicate predicate) const {
    return std::ranges::any_of(hosts[host].builds, [&](const Period<Build>& period) {
      return period.interval.overlaps(interval) && predicate(period.value);
    });
  }
  bool may_be_unmanaged(uint32_t host, const Interval& interval) const {
    return may_run(host, interval, [](Build build) { return build == Build::kUnmanaged; });
  }
  bool may_run_previous_release(uint32_t host, const Interval& interval) const {
    return std::ranges::any_of(hosts[host].is_previous_release, [&](const Period<bool>& period) {
      return period.value && period.interval.overlaps(interval);
    });
  }
  bool may_have_format(uint32_t host, Format format, const Interval& interval) const {
    return may_run(host, interval, [&](Build build) { return has_format(build, format); });
  }
};

/// `text` holds one JSON record per line. Throws common::InputError with the line number.
History parse_history(const Plan& plan, std::string_view text);

}  // namespace overlay::check

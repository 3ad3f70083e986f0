#include "lab/check/checkers.h"
#include "lab/check/policy.h"
#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

void check_reception(const Run& run, const Channel& channel, uint32_t vm,
                     const SequenceSet& received, Findings& findings) {
  if (run.plan.vms[vm].network != run.plan.vms[channel.source_vm].network) {
    findings.add_frames(kCrossNetwork, channel, vm, received, "reached a VM of another network");
    return;
  }
  if (!get_verdicts(run, channel, vm, Interval()).may_deny) {
    return;
  }
  SequenceSet forbidden;
  received.visit_members([&](uint32_t sequence) {
    const Interval handling = run.evidence.get_send_time(channel, sequence).widen(0, kMaxHoldTime);
    if (!get_verdicts(run, channel, vm, handling).may_allow) {
      forbidden.insert(sequence);
    }
  });
  if (channel.kind == traffic::FrameKind::kSpoofed) {
    findings.add_frames(kSpoofDelivered, channel, vm, forbidden, "has a forged source address");
  } else {
    findings.add_frames(kPolicyBypass, channel, vm, forbidden, "a tag rule denies it");
  }
}

}  // namespace

void check_isolation(const Run& run, Findings& findings) {
  for (uint32_t host = 0; host < run.plan.hosts.size(); ++host) {
    const uint64_t count = run.history.hosts[host].stack_packet_count;
    // The bridges of an unmanaged host pass group frames up, and that is the kernel's doing.
    if (!run.history.may_be_unmanaged(host, Interval())) {
      findings.add_violation(kHostStack, count, run.evidence.origin, [&] {
        return fmt::format("the network stack of {} received {} tenant packets",
                           run.plan.hosts[host].name, count);
      });
    }
  }
  for (const Channel& channel : run.plan.channels) {
    const ChannelEvidence& evidence = run.evidence.channels[channel.index];
    const uint32_t network = run.plan.vms[channel.source_vm].network;
    for (const auto& [vm, reception] : evidence.receptions) {
      check_reception(run, channel, vm, reception.received, findings);
    }
    for (const Signals& signals : evidence.signals) {
      if (run.plan.vms[signals.vm].network != network) {
        findings.add_frames(kCrossNetwork, channel, signals.vm, signals.signalled,
                            "its too-big signal reached a VM of another network");
      }
    }
    for (const Track& track : evidence.tracks) {
      if (track.vni != run.plan.networks[network].vni) {
        findings.add_frames(kCrossNetwork, channel, channel.destination_vm, track.sequences,
                            fmt::format("crossed the fabric with VNI {} instead of {}", track.vni,
                                        run.plan.networks[network].vni));
      }
    }
  }
}

}  // namespace overlay::check

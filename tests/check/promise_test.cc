// Feeds the checkers of P1, P2, P3, P5 and P6 each kind of violation, and its excused counterpart.
#include <gmock/gmock.h>

#include "lab/traffic/frame_builder.h"
#include "tests/check/simulated_run.h"

namespace overlay::check {
namespace {

using enum WireOutcome;
using testing::HasSubstr;

constexpr uint32_t kVmC = 2;
constexpr uint32_t kVmX = 3;

auto drop_between(double start_s, double end_s, const std::vector<WireOutcome>& crossings) {
  return [=](Frame& frame) {
    if (frame.is_sent_between(start_s, end_s)) {
      frame.drop(crossings);
    }
  };
}

template <typename Change>
auto change_frame(uint32_t sequence, Change change) {
  return [=](Frame& frame) {
    if (frame.sequence == sequence) {
      change(frame);
    }
  };
}

using Verdict = SimulatedRun;

TEST_F(Verdict, CleanRunPassesWithEveryFrameCounted) {
  EXPECT_EQ(judge(), Counts());
  EXPECT_EQ(report_["verdict"], "passed");
  EXPECT_EQ(report_["frames_sent"], 1000);
  EXPECT_EQ(report_["frames_delivered"], 1000);
  EXPECT_EQ(report_["offered_fps"], 100);
  EXPECT_EQ(report_["frames_by_format"], (Json{{"vxlan", 1000}, {"geneve", 0}}));
}

TEST_F(Verdict, FabricOverflowVoidsTheRun) {
  fabric_overflow_count_ = 1;
  judge();
  EXPECT_EQ(report_["verdict"], "void");
}

TEST_F(Verdict, FabricOverflowVoidsLossAndNoOtherViolation) {
  fabric_overflow_count_ = 1;
  const auto get_verdict = [&](const std::function<void(Frame&)>& change) {
    judge([&](Frame& frame) {
      drop_between(3, 4, {})(frame);
      change_frame(5, change)(frame);
    });
    return report_["verdict"];
  };
  EXPECT_EQ(get_verdict([](Frame&) {}), "void");
  EXPECT_EQ(report_["violations"]["unexplained_loss"], 100);
  EXPECT_EQ(get_verdict([](Frame& frame) { frame.latency = 15 * kMillisecond; }), "failed");
  EXPECT_EQ(get_verdict([](Frame& frame) { frame.receiver = kVmX; }), "failed");
  EXPECT_EQ(get_verdict([](Frame& frame) { frame.bytes.back() ^= 1; }), "failed");
  EXPECT_EQ(get_verdict([](Frame& frame) { frame.delivery_count = 2; }), "failed");
}

TEST_F(Verdict, ReceiveOverflowWithoutAFaultVoidsLossButNotReordering) {
  add_outage("h1", 1, 1.99);
  add_interval("receive_overflow", 3, 3.2, {{"host", "h1"}, {"packet_count", 10}});
  EXPECT_EQ(judge(drop_between(3, 3.1, {kDelivered})), (Counts{{"unexplained_loss", 10}}));
  EXPECT_EQ(report_["verdict"], "void");
  judge(change_frame(305, [](Frame& frame) { frame.latency = 15 * kMillisecond; }));
  EXPECT_EQ(report_["verdict"], "failed");
}

TEST_F(Verdict, ReceiveOverflowAroundAFaultOrAHandoverIsNoOverload) {
  add_outage("h1", 1, 1.5);
  add_interval("partition", 4, 4.5, {{"sources", {"h2"}}, {"destinations", {"h1"}}});
  add_interval("upgrade", 8, 8.1, {{"hosts", {"h1"}}});
  for (const double time_s : {2.0, 5.0, 8.0}) {
    add_interval("receive_overflow", time_s, time_s + 0.2, {{"host", "h1"}, {"packet_count", 10}});
    EXPECT_EQ(judge(drop_between(time_s, time_s + 0.095, {kDelivered})),
              (Counts{{"unexplained_loss", 10}}));
    EXPECT_EQ(report_["verdict"], "failed");
  }
  judge();
  EXPECT_EQ(report_["verdict"], "passed");
}

TEST_F(Verdict, DeclaredFloodExcusesOnlyItsOwnLoss) {
  document_["streams"].push_back(get_stream());
  document_["streams"][1].update({{"name", "flood"}, {"exceeds_capacity", true}});
  add_interval("receive_overflow", 3, 3.2, {{"host", "h1"}, {"packet_count", 20}});
  EXPECT_EQ(judge(drop_between(3, 3.1, {kDelivered})), (Counts{{"unexplained_loss", 10}}));
  EXPECT_EQ(report_["verdict"], "failed");
  EXPECT_EQ(report_["excused_loss_by_fault"], (Json{{"exceeds_capacity", 10}}));
  judge([](Frame& frame) {
    frame.is_skipped = frame.channel->index == 1 && frame.is_sent_between(2, 8);
  });
  EXPECT_EQ(report_["verdict"], "passed");
}

TEST_F(Verdict, LinkThatQueuesForLongerThanThePacketLifetimeVoidsTheRun) {
  max_link_delay_ = 2 * kSecond;
  judge(drop_between(3, 4, {}));
  EXPECT_EQ(report_["verdict"], "failed");
  max_link_delay_ += kMillisecond;
  judge(drop_between(3, 4, {}));
  EXPECT_EQ(report_["verdict"], "void");
}

TEST_F(Verdict, FrameWithoutAWireRecordVoidsTheRun) {
  judge(change_frame(5, [](Frame& frame) { frame.crossings.clear(); }));
  EXPECT_EQ(report_["verdict"], "void");
}

TEST_F(Verdict, ShortfallVoidsTheRun) {
  judge([](Frame& frame) { frame.is_skipped = frame.sequence % 50 == 0; });
  EXPECT_EQ(report_["verdict"], "void");
  EXPECT_EQ(report_["frames_short_of_rate"], 20);
}

TEST_F(Verdict, FullRingOfADeadHostIsNoShortfall) {
  add_outage("h0", 2, 6);
  judge([](Frame& frame) { frame.is_skipped = frame.is_sent_between(3, 6); });
  EXPECT_EQ(report_["verdict"], "passed");
}

/// The track's highest sequence, 999, crosses at 9.99 s and is lost. 998 crosses at 10.2 s.
void lose_last_frame_and_hold_its_predecessor(Frame& frame) {
  if (frame.sequence == 998) {
    frame.latency = frame.wire_delay = to_time(10.2) - frame.send_time;
  } else if (frame.sequence == 999) {
    frame.drop({kDelivered});
  }
}

TEST_F(Verdict, LossAtADeadHostIsExcusedAlthoughAnEarlierFrameCrossesAfterTheRestart) {
  add_outage("h1", 9.975, 10.19);
  EXPECT_EQ(judge(lose_last_frame_and_hold_its_predecessor), Counts());
  EXPECT_EQ(report_["excused_loss_by_fault"], (Json{{"kill", 1}}));
}

TEST_F(Verdict, LossAtALiveHostIsNotExcusedBecauseAnEarlierFrameCrossesAfterACrash) {
  add_outage("h1", 10.19, 11);
  EXPECT_EQ(judge(lose_last_frame_and_hold_its_predecessor)["unexplained_loss"], 1);
}

/// The record has h0 down from 2 s to 8 s, but all its frames arrive, except one at 6 s.
class LateLiveRecord : public SimulatedRun {
 protected:
  Counts judge_loss(const std::string& kind) {
    get_stream()["kind"] = kind;
    return judge(change_frame(600, [](Frame& frame) { frame.drop({}); }));
  }
};

TEST_F(LateLiveRecord, FrameEndsTheOutage) {
  add_outage("h0", 2, 8);
  EXPECT_EQ(judge_loss("ipv4"), (Counts{{"unexplained_loss", 1}}));
}

TEST_F(LateLiveRecord, OnlyAPuntedFrameEndsTheOutageOfAnAdoptedHost) {
  add_record("host_live", -20, {{"host", "h0"}, {"build", "stock"}});
  add_record("host_live", -10, {{"host", "h0"}, {"build", "overlayd"}});
  add_outage("h0", 2, 8);
  EXPECT_EQ(judge_loss("ipv4"), Counts());
  EXPECT_EQ(judge_loss("non_ip"), (Counts{{"unexplained_loss", 1}}));
}

TEST_F(Verdict, UnknownHistoryRecordNamesItsLine) {
  add_record("host_exploded", 1);
  EXPECT_THAT([&] { judge(); }, testing::ThrowsMessage<common::InputError>(HasSubstr("line 4")));
}

class FormatPromise : public SimulatedRun {
 protected:
  FormatPromise() { add_record("stage_command", -0.5, {{"stage", "switched"}}); }
};

TEST_F(FormatPromise, GeneveToALiveVxlanBuildIsAMismatch) {
  add_outage("h1", 2, 2.995, "overlayd-vxlan");
  const Counts counts = judge([](Frame& frame) {
    frame.format = frame.is_sent_between(0, 3.495) ? kGeneve : kVxlan;
    drop_between(2, 3.495, {kDelivered})(frame);
  });
  EXPECT_EQ(counts, (Counts{{"format_mismatch", 50}}));
  EXPECT_EQ(report_["excused_loss"], 100);
}

TEST_F(FormatPromise, RestartDoesNotExcuseHeldFramesSentAfterIt) {
  add_outage("h1", 2, 3, "overlayd-vxlan");
  const Counts counts = judge([](Frame& frame) {
    if (frame.is_sent_between(2, 2.5)) {
      frame.format = kGeneve;
      frame.wire_delay = to_time(3.01) - frame.send_time;
      frame.drop({kDelivered});
    }
  });
  EXPECT_EQ(counts, (Counts{{"format_mismatch", 50}}));
}

TEST_F(FormatPromise, HostIsLiveOnceItCarriesAFrame) {
  document_["streams"].push_back(
      {{"name", "back"}, {"source", "b"}, {"destination", "a"}, {"fps", 100}});
  add_outage("h1", 2, 9, "overlayd-vxlan");
  const Counts counts = judge([](Frame& frame) {
    if (frame.channel->index == 1) {
      drop_between(2, 4, {})(frame);
    } else if (frame.is_sent_between(5, 6)) {
      frame.format = kGeneve;
      frame.drop({kDelivered});
    }
  });
  EXPECT_EQ(counts, (Counts{{"format_mismatch", 100}}));
}

TEST_F(FormatPromise, VxlanLostAtAContractedHostIsAMismatch) {
  add_record("stage_sample", 1,
             {{"host", "h1"}, {"assigned", "contracted"}, {"confirmed", "contracted"}});
  EXPECT_EQ(judge(drop_between(5, 6, {kDelivered})), (Counts{{"format_mismatch", 100}}));
}

/// Geneve is filtered from 2 s on.
class FilterPromise : public FormatPromise {
 protected:
  FilterPromise() {
    add_record("stage_command", -20, {{"stage", "switched"}});
    add_record("port_filter", 2, {{"format", "geneve"}});
  }

  Counts judge_fallback_at(double time_s) {
    return judge([=](Frame& frame) {
      frame.format = frame.is_sent_between(0, time_s) ? kGeneve : kVxlan;
      drop_between(2, time_s, {kDroppedByRule})(frame);
    });
  }
};

TEST_F(FilterPromise, SlowSenderMustFallBackAfterTheHeartbeatInterval) {
  EXPECT_EQ(judge_fallback_at(3.005), Counts());
  EXPECT_EQ(report_["excused_loss_by_fault"]["port_filter"], 101);
  EXPECT_EQ(judge_fallback_at(3.015), (Counts{{"format_mismatch", 1}}));
}

TEST_F(FilterPromise, BusySenderMustFallBackAfterTheHeartbeatFrameCount) {
  get_stream()["fps"] = 1000;
  EXPECT_EQ(judge_fallback_at(2.7765), Counts());
  EXPECT_EQ(judge_fallback_at(2.7775), (Counts{{"format_mismatch", 1}}));
}

TEST_F(FilterPromise, OnlyARecentFaultDelaysTheFallback) {
  add_interval("partition", 1, 1.59);
  EXPECT_EQ(judge_fallback_at(3.405), (Counts{{"format_mismatch", 40}}));
  add_interval("partition", 1.6, 1.61);
  EXPECT_EQ(judge_fallback_at(3.405), Counts());
  EXPECT_EQ(judge_fallback_at(3.415), (Counts{{"format_mismatch", 1}}));
}

TEST_F(FilterPromise, ReceiversRestartDelaysTheFallbackForOneLease) {
  add_outage("h1", -2, -1.01);
  add_outage("h0", 0, 0.1);
  EXPECT_EQ(judge_fallback_at(3.405), (Counts{{"format_mismatch", 40}}));
  add_outage("h1", -1, -0.99);
  EXPECT_EQ(judge_fallback_at(3.405), Counts());
}

TEST_F(FilterPromise, ControlLossExcusesDropsOnlyForOneLease) {
  add_record("control_loss", 2);
  EXPECT_EQ(judge_fallback_at(5.255), Counts());
  EXPECT_EQ(judge_fallback_at(6.255), (Counts{{"format_mismatch", 100}}));
}

TEST_F(FormatPromise, DropsAfterAFilterEndedBelongToTheLaterFault) {
  add_record("stage_command", -20, {{"stage", "switched"}});
  add_interval("port_filter", 1, 2, {{"format", "geneve"}});
  add_outage("h1", 6, 7);
  const Counts counts = judge([](Frame& frame) {
    frame.format = kGeneve;
    drop_between(1, 1.1, {kDroppedByRule})(frame);
    drop_between(6, 7, {kDroppedByRule})(frame);
  });
  EXPECT_EQ(counts, Counts());
  EXPECT_EQ(report_["excused_loss_by_fault"], (Json{{"port_filter", 10}, {"kill", 100}}));
}

using IsolationPromise = SimulatedRun;

TEST_F(IsolationPromise, FrameAtAVmWithTheSameAddressesIsCrossNetwork) {
  const Counts counts = judge(change_frame(5, [](Frame& frame) { frame.receiver = kVmX; }));
  EXPECT_EQ(counts, (Counts{{"cross_network", 1}, {"unexplained_loss", 1}}));
}

TEST_F(IsolationPromise, TenantPacketInAHostsStackIsAViolation) {
  add_record("host_stack", 10, {{"host", "h1"}, {"packet_count", 3}});
  EXPECT_EQ(judge(), (Counts{{"host_stack", 3}}));
  EXPECT_EQ(report_["promises"]["P2"], false);
}

TEST_F(IsolationPromise, WrongVniOnTheWireIsCrossNetwork) {
  EXPECT_EQ(judge(change_frame(5, [](Frame& frame) { frame.vni = 0xFFFFFF; })),
            (Counts{{"cross_network", 1}}));
}

TEST_F(IsolationPromise, SpoofedFrameMustNotArrive) {
  get_stream()["kind"] = "spoofed";
  EXPECT_EQ(judge(drop_between(0.02, 10, {})), (Counts{{"spoof_delivered", 2}}));
  EXPECT_EQ(report_["frames_filtered"], 998);
}

TEST_F(IsolationPromise, DeniedFrameMustNotArriveOnceATagChangeHasSettled) {
  document_["networks"][0]["rules"] = {{{"source_tag", 9}, {"allow", false}}};
  add_interval("tags_changed", 2, 2.005, {{"vm", "a"}, {"tags", {9}}});
  EXPECT_EQ(judge(drop_between(2.1, 10, {})), Counts());
  EXPECT_EQ(judge(drop_between(5.005, 10, {})), (Counts{{"policy_bypass", 100}}));
  EXPECT_EQ(judge(drop_between(1, 10, {})), (Counts{{"unexplained_loss", 75}}));
}

using OrderPromise = SimulatedRun;

TEST_F(OrderPromise, LateFrameOfAFlowIsReorderedEvenDuringAFault) {
  add_interval("partition", 0, 10);
  EXPECT_EQ(judge(change_frame(5, [](Frame& frame) { frame.latency = 15 * kMillisecond; })),
            (Counts{{"reordered", 1}}));
}

TEST_F(OrderPromise, FramesOfDifferentFlowsMayPassEachOther) {
  get_stream()["flows"] = 50000;
  EXPECT_EQ(judge(change_frame(5, [](Frame& frame) { frame.latency = 15 * kMillisecond; })),
            Counts());
}

/// Sweeps IP sizes from 1,501 to 1,600. VXLAN carries 1,550, and Geneve with one tag 1,542.
class SizePromise : public SimulatedRun {
 protected:
  SizePromise() { get_stream()["sweep"] = {1515, 1614}; }

  static auto refuse_above(uint32_t limit, uint32_t signalled_mtu) {
    return [=](Frame& frame) {
      if (frame.bytes.size() - 14 > limit) {
        frame.refuse(signalled_mtu);
      }
    };
  }

  /// The path's MTU falls to 1,560 at 5 s, and the host notices at 6 s.
  static auto fall_silently(std::optional<Nanoseconds> signal_delay) {
    return [=](Frame& frame) {
      const uint32_t known_limit = frame.is_sent_between(0, 6) ? 1550 : 1510;
      frame.path_mtu = frame.is_sent_between(0, 5) ? 1600 : 1560;
      if (frame.bytes.size() - 14 > known_limit) {
        frame.refuse(known_limit);
      } else if (frame.bytes.size() + 36 > frame.path_mtu) {
        frame.drop({kTooBig});
        frame.signalled_mtu = signal_delay ? std::optional(1510) : std::nullopt;
        frame.latency = signal_delay.value_or(0);
      }
    };
  }
};

TEST_F(SizePromise, ExactSignalsPass) {
  EXPECT_EQ(judge(refuse_above(1550, 1550)), Counts());
  EXPECT_EQ(report_["too_big_signals"], 500);
  EXPECT_EQ(report_["frames_refused"], 500);
}

TEST_F(SizePromise, RefusalOfAFrameThatFitsByOneByteIsFalse) {
  EXPECT_EQ(judge(refuse_above(1549, 1549)), (Counts{{"false_too_big", 10}}));
}

TEST_F(SizePromise, SignalWhoseMtuDoesNotPassIsFalse) {
  EXPECT_EQ(judge(refuse_above(1550, 1551)), (Counts{{"false_too_big", 500}}));
}

TEST_F(SizePromise, VlanTagsLowerTheSignalledMtu) {
  get_stream()["vlan_ids"] = {10, 20};
  EXPECT_EQ(judge(refuse_above(1550, 1542)), Counts());
  EXPECT_EQ(judge(refuse_above(1550, 1543)), (Counts{{"false_too_big", 500}}));
  EXPECT_EQ(judge(refuse_above(1549, 1541)), (Counts{{"false_too_big", 10}}));
}

TEST_F(SizePromise, GeneveLimitIsFalseWhileTheLaneUsesVxlan) {
  EXPECT_EQ(judge(refuse_above(1542, 1542)), (Counts{{"false_too_big", 80}}));
}

TEST_F(SizePromise, GeneveLimitIsTrueOnlyIfTheReceiverLeftLegacyMeanwhile) {
  add_record("stage_command", -20, {{"stage", "switched"}, {"hosts", {"h0"}}});
  const auto refuse_eight_frames = [](Frame& frame) {
    const uint32_t limit = frame.is_sent_between(5.415, 5.6) ? 1542 : 1550;
    refuse_above(limit, limit)(frame);
  };
  EXPECT_EQ(judge(refuse_eight_frames), (Counts{{"false_too_big", 8}}));
  add_record("stage_command", 5.415, {{"stage", "expanded"}, {"hosts", {"h2"}}});
  EXPECT_EQ(judge(refuse_eight_frames), (Counts{{"false_too_big", 8}}));
  add_record("stage_command", 5.415, {{"stage", "expanded"}, {"hosts", {"h1"}}});
  add_record("stage_command", 5.6, {{"stage", "legacy"}, {"hosts", {"h1"}}});
  EXPECT_EQ(judge(refuse_eight_frames), Counts());
}

TEST_F(SizePromise, GeneveLimitIsTrueOnlyBetweenTwoFiltersOfThatPort) {
  add_record("stage_command", -20, {{"stage", "switched"}});
  const auto refuse_eight_frames = [](Frame& frame) {
    const uint32_t limit = frame.is_sent_between(5.415, 5.6) ? 1542 : 1550;
    refuse_above(limit, limit)(frame);
  };
  add_interval("port_filter", -10, 5.4, {{"format", "geneve"}});
  EXPECT_EQ(judge(refuse_eight_frames), (Counts{{"false_too_big", 8}}));
  add_interval("port_filter", 5.55, 20, {{"format", "geneve"}});
  EXPECT_EQ(judge(refuse_eight_frames), Counts());
}

TEST_F(SizePromise, SignalForADeliveredFrameIsFalse) {
  const Counts counts = judge([](Frame& frame) {
    refuse_above(1550, 1550)(frame);
    frame.delivery_count += frame.sequence == 60;
  });
  EXPECT_EQ(counts, (Counts{{"false_too_big", 1}}));
}

TEST_F(SizePromise, PacketWithoutDfMustBeFragmented) {
  get_stream()["kind"] = "ipv4_no_df";
  EXPECT_EQ(judge(refuse_above(1550, 1550)), (Counts{{"false_too_big", 500}}));
}

TEST_F(SizePromise, OversizeFrameWithoutSignalIsSilent) {
  const Counts counts = judge([](Frame& frame) {
    refuse_above(1550, 1550)(frame);
    frame.signalled_mtu = frame.sequence == 60 ? std::nullopt : frame.signalled_mtu;
  });
  EXPECT_EQ(counts, (Counts{{"silent_too_big", 1}}));
}

TEST_F(SizePromise, FramesLostToAFallingMtuNeedASignalWithinTwoSeconds) {
  add_interval("mtu_change", 4.99, 5);
  EXPECT_EQ(judge(fall_silently(kSecond)), Counts());
  EXPECT_EQ(judge(fall_silently(3 * kSecond)), (Counts{{"silent_too_big", 40}}));
  EXPECT_EQ(judge(fall_silently(std::nullopt)), (Counts{{"silent_too_big", 40}}));
}

TEST_F(SizePromise, SignalWithTheMtuFromBeforeAFallIsFalseOnEverySourcePort) {
  add_interval("mtu_change", 4.99, 5);
  for (const uint16_t source_port : {61440, 40000}) {
    EXPECT_EQ(judge([&](Frame& frame) {
                fall_silently(kSecond)(frame);
                frame.source_port = source_port;
                frame.signalled_mtu = frame.sequence == 960 ? 1550 : frame.signalled_mtu;
              }),
              (Counts{{"false_too_big", 1}}))
        << source_port;
  }
}

TEST_F(SizePromise, RefusedFrameNeedsItsSignalWithinTwoSecondsLessItsFaults) {
  const auto signal_after = [](Nanoseconds delay) {
    return [=](Frame& frame) {
      refuse_above(1550, 1550)(frame);
      frame.latency = frame.sequence == 60 ? delay : kLatency;
    };
  };
  EXPECT_EQ(judge(signal_after(2 * kSecond)), Counts());
  EXPECT_EQ(judge(signal_after(4 * kSecond)), (Counts{{"silent_too_big", 1}}));
  add_interval("partition", 0.5, 2);
  EXPECT_EQ(judge(signal_after(3700 * kMillisecond)), Counts());
  EXPECT_EQ(judge(signal_after(4 * kSecond)), (Counts{{"silent_too_big", 1}}));
}

TEST_F(SizePromise, ReceiversStallOrShortPauseExcusesNoMissingSignal) {
  add_interval("mtu_change", 4.99, 5);
  add_interval("guest_stall", 5, 10.5, {{"vm", "b"}});
  add_record("host_down", 5.5, {{"host", "h1"}, {"cause", "pause"}});
  add_record("host_live", 7.5, {{"host", "h1"}, {"build", "overlayd"}});
  EXPECT_EQ(judge(fall_silently(std::nullopt)), (Counts{{"silent_too_big", 40}}));
}

TEST_F(SizePromise, SignalIsFalseTwoSecondsAfterTheMtuRose) {
  add_interval("mtu_change", 2.995, 2.996);
  const auto notice_rise_at = [](double time_s) {
    return [=](Frame& frame) {
      frame.path_mtu = frame.is_sent_between(0, 3) ? 1560 : 1600;
      const uint32_t limit = frame.is_sent_between(0, time_s) ? 1510 : 1550;
      refuse_above(limit, limit)(frame);
    };
  };
  EXPECT_EQ(judge(notice_rise_at(5)), Counts());
  EXPECT_EQ(judge(notice_rise_at(6)), (Counts{{"false_too_big", 40}}));
}

TEST_F(SizePromise, LowMtuThatOnlyADroppedPacketMetEndsWithTheNextPacket) {
  add_interval("mtu_change", 2.295, 2.296);
  add_interval("mtu_change", 2.305, 2.306);
  const auto refuse_after_drop_above = [](uint32_t limit) {
    return [=](Frame& frame) {
      const uint32_t known_limit = frame.is_sent_between(9, 10) ? limit : 1550;
      refuse_above(known_limit, known_limit)(frame);
      if (frame.sequence == 230) {
        frame.refuse(1510);
        frame.path_mtu = 1560;
        frame.crossings = {kTooBig};
      }
    };
  };
  EXPECT_EQ(judge(refuse_after_drop_above(1550)), Counts());
  EXPECT_EQ(judge(refuse_after_drop_above(1510)), (Counts{{"false_too_big", 40}}));
}

TEST_F(SizePromise, SuspectedSignalExplainsOnlyAFrameDroppedForItsSize) {
  add_interval("mtu_change", 5.295, 5.296);
  add_interval("mtu_change", 5.305, 5.306);
  const auto suspect_frame = [](WireOutcome outcome, int delivery_count) {
    return [=](Frame& frame) {
      refuse_above(1550, 1550)(frame);
      if (frame.sequence == 530) {
        frame.refuse(1550);
        frame.is_suspected = true;
        frame.path_mtu = 1560;
        frame.crossings = {outcome};
        frame.delivery_count = delivery_count;
      }
    };
  };
  EXPECT_EQ(judge(suspect_frame(kTooBig, 0)), Counts());
  EXPECT_EQ(judge(suspect_frame(kDelivered, 0)), (Counts{{"unexplained_loss", 1}}));
  EXPECT_EQ(judge(suspect_frame(kDelivered, 1)), (Counts{{"false_too_big", 1}}));
}

/// The main stream crosses only a path with MTU 1,560, but the signal for its frame 860, at 8.6 s,
/// names the device's limit. A second stream of the same host pair has another source port.
class AlternatePathSize : public SizePromise {
 protected:
  AlternatePathSize() {
    document_["streams"].push_back(
        {{"name", "second"}, {"source", "a"}, {"destination", "b"}, {"fps", 10}});
  }

  uint64_t count_false_signals(const std::function<void(Frame&)>& treat_second_stream,
                               uint32_t signalled_mtu = 1550, uint32_t sequence = 860) {
    return judge([&](Frame& frame) {
      if (frame.channel->index != 0) {
        frame.source_port = 61441;
        treat_second_stream(frame);
        return;
      }
      frame.path_mtu = 1560;
      refuse_above(1510, frame.sequence == sequence ? signalled_mtu : 1510)(frame);
    })["false_too_big"];
  }

  static void keep_frame(Frame& /*frame*/) {}
};

TEST_F(AlternatePathSize, DeviceLimitIsTrueIfThePairUsedANominalPath) {
  EXPECT_EQ(count_false_signals(keep_frame), 0);
  EXPECT_EQ(report_["verdict"], "passed");
}

TEST_F(AlternatePathSize, NominalPathExcusesNoLargerMtuAndNoFrameThatFitsIt) {
  EXPECT_EQ(count_false_signals(keep_frame, 1551), 1);
  EXPECT_EQ(count_false_signals(keep_frame, 1550, 849), 1);
}

TEST_F(AlternatePathSize, DeviceLimitIsFalseIfEveryKnownPathIsReduced) {
  EXPECT_EQ(count_false_signals([](Frame& frame) { frame.path_mtu = 1599; }), 1);
}

TEST_F(AlternatePathSize, NominalPathMustDeliverInTheSameFormatToTheSameHost) {
  EXPECT_EQ(count_false_signals([](Frame& frame) { frame.drop({kDroppedByRule}); }), 1);
  EXPECT_EQ(count_false_signals([](Frame& frame) { frame.format = kGeneve; }), 1);
  document_["streams"][1]["destination"] = "c";
  EXPECT_EQ(count_false_signals(keep_frame), 1);
}

TEST_F(AlternatePathSize, NominalPathIsUnknownBeyondAnMtuChange) {
  const auto use_nominal_path_between = [](double start_s, double end_s) {
    return [=](Frame& frame) {
      if (!frame.is_sent_between(start_s, end_s)) {
        frame.source_port = 61440;
        frame.path_mtu = 1560;
      }
    };
  };
  EXPECT_EQ(count_false_signals(use_nominal_path_between(0, 2)), 0);
  EXPECT_EQ(count_false_signals(use_nominal_path_between(9.5, 10)), 0);
  add_interval("mtu_change", 2.99, 3);
  add_interval("mtu_change", 8.99, 9);
  EXPECT_EQ(count_false_signals(use_nominal_path_between(0, 2)), 1);
  EXPECT_EQ(count_false_signals(use_nominal_path_between(4, 5)), 0);
  EXPECT_EQ(count_false_signals(use_nominal_path_between(9.5, 10)), 1);
}

using DeliveryPromise = SimulatedRun;

TEST_F(DeliveryPromise, LostFrameIsUnexplainedAndDescribed) {
  EXPECT_EQ(judge(drop_between(9.985, 10, {kDelivered})), (Counts{{"unexplained_loss", 1}}));
  EXPECT_THAT(format_report(report_), HasSubstr("a@h0 > b@h1"));
  EXPECT_THAT(format_report(report_), HasSubstr("vxlan h0:61440>h1 delivered at 9.99"));
}

TEST_F(DeliveryPromise, ReceiversCrashExcusesOnlyFramesThatReachedIt) {
  add_outage("h1", 3.005, 4.005);
  EXPECT_EQ(judge(drop_between(2.005, 5.005, {})), (Counts{{"unexplained_loss", 300}}));
  EXPECT_EQ(judge(drop_between(2.005, 5.005, {kDelivered})), (Counts{{"unexplained_loss", 187}}));
  EXPECT_EQ(report_["excused_loss_by_fault"], (Json{{"kill", 113}}));
}

TEST_F(FormatPromise, ReceiversLaterCrashExcusesOnlyANumberedFrameThatCanFollowAGap) {
  // The sender could not have answered a request between the frame's arrival and the crash.
  add_outage("h0", 3.005, 3.5);
  add_outage("h1", 3.3, 3.4);
  const auto count_losses = [&](Format format) {
    Counts counts = judge([format](Frame& frame) {
      // The arrival time of a format's last frame is exact.
      frame.format = frame.is_sent_between(0, 3.005) ? format : kVxlan;
      drop_between(2.995, 3.005, {kDelivered})(frame);
      drop_between(3.005, 3.5, {})(frame);
    });
    return counts["unexplained_loss"] + counts["format_mismatch"];
  };
  document_["networks"][0]["loss_repair"] = true;
  EXPECT_EQ(count_losses(kGeneve), 1);
  add_interval("packet_loss", 2, 3);
  EXPECT_EQ(count_losses(kGeneve), 0);
  EXPECT_EQ(count_losses(kVxlan), 1);
  document_["networks"][0]["loss_repair"] = false;
  EXPECT_EQ(count_losses(kGeneve), 1);
}

TEST_F(DeliveryPromise, FaultsOfOtherHostsAndOfControllersExcuseNothing) {
  add_outage("h2", 3, 4);
  add_interval("partition", 3, 4, {{"sources", {"h0"}}, {"destinations", {"h2"}}});
  add_interval("controller_fault", 3, 4);
  add_interval("upgrade", 3, 4);
  add_interval("vm_moved", 3, 4, {{"vm", "a"}, {"host", "h1"}});
  add_interval("guest_stall", 3, 4, {{"vm", "c"}});
  EXPECT_EQ(judge(drop_between(3, 4, {kDelivered})), (Counts{{"unexplained_loss", 100}}));
}

TEST_F(DeliveryPromise, SenderCrashDoesNotExcuseFramesThatCrossed) {
  add_outage("h0", 3, 3.5);
  EXPECT_EQ(judge(drop_between(2.9, 3, {})), (Counts{{"unexplained_loss", 8}}));
  EXPECT_EQ(judge(drop_between(2.9, 3, {kDelivered})), (Counts{{"unexplained_loss", 10}}));
}

TEST_F(DeliveryPromise, CrashExcusesFramesHeldSinceAHealOnlyForTheRecoveryTime) {
  add_interval("partition", 1, 1.995);
  add_outage("h0", 2.305, 2.405);
  EXPECT_EQ(judge(drop_between(1, 2.4, {})), Counts());
  EXPECT_EQ(judge(drop_between(1, 1.7, {})), (Counts{{"unexplained_loss", 70}}));
  add_interval("partition", 5, 5.995);
  add_outage("h0", 6.605, 6.705);
  EXPECT_EQ(judge(drop_between(5, 6.7, {})), (Counts{{"unexplained_loss", 158}}));
}

TEST_F(FormatPromise, FiltersDoNotExtendARestartedSendersRecovery) {
  add_record("stage_command", -20, {{"stage", "switched"}});
  add_outage("h0", 1, 1.495);
  add_outage("h0", 3.405, 3.505);
  EXPECT_EQ(judge(drop_between(1, 2.3, {})), (Counts{{"unexplained_loss", 80}}));
  add_interval("port_filter", 1, 4, {{"format", "geneve"}});
  add_interval("port_filter", 0, 0.5, {{"format", "vxlan"}});
  EXPECT_EQ(judge(drop_between(1, 3.5, {})), (Counts{{"unexplained_loss", 113}}));
}

TEST_F(DeliveryPromise, ControlLossExcusesOnlyFramesStillHeldAtACrash) {
  add_interval("control_loss", 1, 9);
  EXPECT_EQ(judge(drop_between(2.5, 3, {})), (Counts{{"unexplained_loss", 50}}));
  add_outage("h0", 2.905, 3.005);
  EXPECT_EQ(judge(drop_between(2.5, 3, {})), Counts());
  EXPECT_EQ(judge(drop_between(2.4, 2.5, {})), (Counts{{"unexplained_loss", 10}}));
  EXPECT_EQ(judge(drop_between(1.5, 3, {})), (Counts{{"unexplained_loss", 63}}));
}

TEST_F(DeliveryPromise, OldHostOfAMoveExcusesOnlyFramesThatWentThere) {
  add_interval("vm_moved", 2, 2.1, {{"vm", "b"}, {"host", "h2"}});
  add_outage("h1", 3, 5);
  EXPECT_EQ(judge(drop_between(3, 4, {kDelivered})), Counts());
  EXPECT_EQ(judge(drop_between(3, 4, {})), (Counts{{"unexplained_loss", 100}}));
}

TEST_F(DeliveryPromise, NewHostsCrashExcusesOnlyFramesThatItCouldStillHaveFetched) {
  add_interval("vm_moved", 2, 2.5, {{"vm", "b"}, {"host", "h2"}});
  add_interval("guest_stopped", 2.2, 2.5, {{"vm", "b"}});
  add_outage("h2", 2.55, 2.6);
  EXPECT_EQ(judge(drop_between(2.2, 2.5, {kDelivered})), Counts());
  EXPECT_EQ(judge(drop_between(2, 2.05, {kDelivered})), (Counts{{"unexplained_loss", 5}}));
  EXPECT_EQ(judge(drop_between(2.2, 2.5, {})), (Counts{{"unexplained_loss", 30}}));
}

TEST_F(DeliveryPromise, ControllerFaultDoesNotKeepAnOldHostOnTheWay) {
  document_["vms"].erase(2);
  get_stream().erase("destination");
  get_stream()["kind"] = "broadcast";
  add_interval("vm_moved", 1, 1.1, {{"vm", "b"}, {"host", "h2"}});
  add_outage("h1", 9, 9.5);
  const Counts all_lost = {{"unexplained_loss", 50}};
  EXPECT_EQ(judge(drop_between(9, 9.5, {kDelivered})), all_lost);
  add_interval("controller_fault", 7.2, 8);
  EXPECT_EQ(judge(drop_between(9, 9.5, {kDelivered})), all_lost);
  add_interval("controller_fault", 1.05, 2);
  EXPECT_EQ(judge(drop_between(9, 9.5, {kDelivered})), all_lost);
  EXPECT_EQ(judge(drop_between(9, 9.5, {})), all_lost);
}

class RelayPromise : public SimulatedRun {
 protected:
  /// h1 is paused from 2.2 s to `resume_s`, and then relays ten frames, which h2 drops.
  Counts judge_pause(double first_send_s, double resume_s) {
    add_record("host_down", 2.2, {{"host", "h1"}, {"cause", "pause"}});
    add_record("host_live", resume_s, {{"host", "h1"}, {"build", "overlayd"}});
    return judge([=, this](Frame& frame) {
      if (frame.is_sent_between(first_send_s, first_send_s + 0.1)) {
        frame.relay_delay = std::max(to_time(resume_s) - frame.send_time, kLatency);
        frame.delivery_count = 0;
        frame.other_copy_hop = other_copy_hop_;
      }
    });
  }
  void add_move() { add_interval("vm_moved", 2, 2.1, {{"vm", "b"}, {"host", "h2"}}); }
  /// The stream is a broadcast, and h2 relays a copy to h1 as it would for a VM that swaps with b.
  void add_swap() {
    document_["vms"].erase(2);
    get_stream().erase("destination");
    get_stream()["kind"] = "broadcast";
    add_move();
    other_copy_hop_ = {2, 1};
  }

  std::optional<Hop> other_copy_hop_;
  const Counts all_lost_ = {{"unexplained_loss", 10}};
};

TEST_F(RelayPromise, MoveGivesUpFramesInAnOldHostThatIsPausedForTooLong) {
  add_move();
  EXPECT_EQ(judge_pause(2.155, 6.21), Counts());
  EXPECT_EQ(report_["excused_loss_by_fault"], (Json{{"pause", 10}}));
}

TEST_F(RelayPromise, MoveMustWaitForAShorterPause) {
  add_move();
  EXPECT_EQ(judge_pause(2.155, 6.19), all_lost_);
}

TEST_F(RelayPromise, SwapGivesUpBroadcastsInAnOldHostThatIsPausedForTooLong) {
  add_swap();
  EXPECT_EQ(judge_pause(2.155, 6.21), Counts());
  EXPECT_EQ(report_["excused_loss_by_fault"], (Json{{"pause", 10}}));
}

TEST_F(RelayPromise, SwapMustWaitForBroadcastsDuringAShorterPause) {
  add_swap();
  EXPECT_EQ(judge_pause(2.155, 6.19), all_lost_);
}

TEST_F(RelayPromise, LongPauseDoesNotExcuseFramesSentAfterIt) {
  add_move();
  EXPECT_EQ(judge_pause(6.215, 6.21), all_lost_);
}

TEST_F(RelayPromise, LongPartitionExcusesFramesThatCrossedOnlyToAnOldHost) {
  add_interval("partition", 1, 5.1, {{"sources", {"h0"}}, {"destinations", {"h1"}}});
  const auto drop_after_heal = [](Frame& frame) {
    if (frame.is_sent_between(1, 1.1)) {
      frame.wire_delay = to_time(5.2) - frame.send_time;
      frame.drop({kDelivered});
    }
  };
  EXPECT_EQ(judge(drop_after_heal), all_lost_);
  add_move();
  EXPECT_EQ(judge(drop_after_heal), Counts());
}

TEST_F(DeliveryPromise, PacketLossExcusesOnlyWhatTheFabricDropped) {
  add_interval("packet_loss", 0, 5);
  EXPECT_EQ(judge(drop_between(3, 4, {kDroppedByRule})), Counts());
  EXPECT_EQ(judge(drop_between(3, 4, {kDelivered})), (Counts{{"unexplained_loss", 100}}));
  EXPECT_EQ(judge(drop_between(6, 7, {kDroppedByRule})), (Counts{{"unexplained_loss", 100}}));
}

TEST_F(DeliveryPromise, DroppedLaterFragmentExcusesOnlyItsOwnPacket) {
  get_stream()["kind"] = "fragments";
  add_interval("packet_loss", 0, 5);
  const Counts counts = judge([](Frame& frame) {
    if (frame.sequence == 301 || frame.sequence == 303) {
      auto fragments = traffic::split_frame(frame.bytes);
      frame.bytes = fragments[0];
      frame.dropped_fragment = frame.sequence == 301 ? fragments[1] : std::vector<uint8_t>();
    }
  });
  EXPECT_EQ(counts, (Counts{{"unexplained_loss", 1}}));
  EXPECT_EQ(report_["excused_loss"], 1);
}

TEST_F(DeliveryPromise, HeldFragmentsAreJudgedAtTheTimeOfTheirDrop) {
  get_stream()["kind"] = "fragments";
  add_outage("h1", 1, 1.2);
  add_outage("h1", 2.6, 3);
  const auto drop_held_frames_at = [](double time_s) {
    return [=](Frame& frame) {
      drop_between(1, 1.2, {kDroppedByRule})(frame);
      if (frame.is_sent_between(2, 2.4)) {
        frame.wire_delay = to_time(time_s) - frame.send_time;
        frame.drop({kDroppedByRule});
        if (traffic::is_split_by_guest(*frame.channel, frame.sequence)) {
          const auto fragments = traffic::split_frame(frame.bytes);
          frame.bytes = fragments[0];
          frame.dropped_fragment = fragments[1];
        }
      }
    };
  };
  EXPECT_EQ(judge(drop_held_frames_at(2.6)), Counts());
  EXPECT_EQ(judge(drop_held_frames_at(2.57)), (Counts{{"unexplained_loss", 40}}));
}

TEST_F(DeliveryPromise, VmRemovalExplainsOnlyFramesThatAFaultHeldUntilThen) {
  add_interval("vm_removed", 3, 3.1, {{"vm", "b"}});
  const auto hold_until = [](double time_s) {
    return [=](Frame& frame) {
      drop_between(2.75, 10, {})(frame);
      if (frame.is_sent_between(2, 2.1)) {
        frame.wire_delay = to_time(time_s) - frame.send_time;
        frame.drop({kDelivered});
      }
    };
  };
  const Counts all_lost = {{"unexplained_loss", 10}};
  EXPECT_EQ(judge(hold_until(3.5)), all_lost);
  add_record("host_down", 2, {{"host", "h0"}, {"cause", "pause"}});
  add_record("host_live", 2.7, {{"host", "h0"}, {"build", "overlayd"}});
  EXPECT_EQ(judge(hold_until(2.72)), all_lost);
  EXPECT_EQ(judge(hold_until(2.99)), Counts());
  EXPECT_EQ(judge(hold_until(3.05)), Counts());
  EXPECT_EQ(judge(hold_until(3.15)), all_lost);
}

TEST_F(DeliveryPromise, PartitionExcusesOnlyFramesThatItBlockedForAWholeTimeout) {
  add_interval("partition", 1, 2, {{"sources", {"h1"}}, {"destinations", {"h0"}}});
  EXPECT_EQ(judge(drop_between(1, 2, {})), (Counts{{"unexplained_loss", 100}}));
  add_interval("partition", 3, 9.1, {{"sources", {"h1"}}, {"destinations", {"h0"}}});
  EXPECT_EQ(judge(drop_between(3, 9.1, {})), (Counts{{"unexplained_loss", 588}}));
  EXPECT_EQ(report_["excused_loss_by_fault"], (Json{{"partition", 22}}));
}

TEST_F(DeliveryPromise, StallExcusesOnlyFramesThatTimedOutOrFoundTheQueueFull) {
  add_interval("guest_stall", 1, 4, {{"vm", "b"}});
  EXPECT_EQ(judge(drop_between(1, 2, {kDelivered})), (Counts{{"unexplained_loss", 100}}));
  get_stream()["fps"] = 3000;
  EXPECT_EQ(judge(drop_between(1, 2, {kDelivered})), Counts());
  EXPECT_EQ(report_["excused_loss_by_fault"], (Json{{"guest_stall", 3000}}));
  get_stream()["fps"] = 100;
  add_interval("guest_stall", 4, 8.1, {{"vm", "b"}});
  EXPECT_EQ(judge(drop_between(1, 2, {kDelivered})), Counts());
}

TEST_F(DeliveryPromise, PauseExcusesFramesInTheSocketOnlyIfItOverflowed) {
  add_record("host_down", 3, {{"host", "h1"}, {"cause", "pause"}});
  add_record("host_live", 4, {{"host", "h1"}, {"build", "overlayd"}});
  EXPECT_EQ(judge(drop_between(3, 4, {kDelivered})), (Counts{{"unexplained_loss", 100}}));
  add_interval("receive_overflow", 3.5, 3.6, {{"host", "h1"}, {"packet_count", 10}});
  EXPECT_EQ(judge(drop_between(3, 4, {kDelivered})), Counts());
}

TEST_F(DeliveryPromise, BlackHoleExcusesDropsOnlyUntilThePathMustBeLeft) {
  add_interval("black_hole", 2, 8);
  EXPECT_EQ(judge(drop_between(2, 2.75, {kDroppedByRule})), Counts());
  EXPECT_EQ(judge(drop_between(2, 4, {kDroppedByRule})), (Counts{{"unexplained_loss", 112}}));
  EXPECT_EQ(judge(drop_between(2, 3, {})), (Counts{{"unexplained_loss", 100}}));
}

TEST_F(DeliveryPromise, DelayExcusesOnlyFramesThatAnotherPathCouldOvertake) {
  const auto discard_after = [](Nanoseconds delay) {
    return [=](Frame& frame) {
      frame.wire_delay = frame.is_sent_between(2, 2.1) ? delay : frame.wire_delay;
      drop_between(2, 2.1, {kDelivered})(frame);
    };
  };
  const Counts all_lost = {{"unexplained_loss", 10}};
  add_outage("h0", 0.1, 0.2);
  add_interval("delay", 1, 5, {{"delay_ms", 300}});
  EXPECT_EQ(judge(discard_after(300 * kMillisecond)), all_lost);
  add_interval("delay", 1, 5, {{"delay_ms", 90}, {"is_partial", true}});
  EXPECT_EQ(judge(discard_after(300 * kMillisecond)), all_lost);
  add_interval("delay", 1, 5, {{"delay_ms", 300}, {"is_partial", true}});
  EXPECT_EQ(judge(discard_after(300 * kMillisecond)), Counts());
  EXPECT_EQ(judge(discard_after(kLatency)), all_lost);
}

TEST_F(DeliveryPromise, ACrashOfTheSenderExcusesAFencedFrameOnlyUntilItIsDue) {
  add_interval("delay", 1, 9, {{"delay_ms", 200}, {"is_partial", true}});
  const auto discard_frames = [](Frame& frame) {
    frame.wire_delay = frame.is_sent_between(2, 2.1) ? 200 * kMillisecond : frame.wire_delay;
    drop_between(2, 2.1, {kDelivered})(frame);
  };
  add_outage("h0", 6, 6.1);
  EXPECT_EQ(judge(discard_frames), (Counts{{"unexplained_loss", 10}}));
  add_outage("h0", 3.6, 3.7);
  EXPECT_EQ(judge(discard_frames), Counts());
}

TEST_F(DeliveryPromise, SlowPathAloneExcusesNoLoss) {
  add_interval("delay", 1, 5, {{"delay_ms", 100}, {"is_partial", true}});
  const Counts counts = judge([](Frame& frame) {
    frame.wire_delay = frame.is_sent_between(1, 5) ? 101 * kMillisecond : frame.wire_delay;
    drop_between(1, 5, {kDelivered})(frame);
  });
  EXPECT_EQ(counts, (Counts{{"unexplained_loss", 400}}));
}

TEST_F(DeliveryPromise, VerySlowPathExcusesLossOnlyUntilItMustBeLeft) {
  add_outage("h1", -20, -19, "overlayd-vxlan");
  add_interval("delay", 1, 9, {{"delay_ms", 500}, {"is_partial", true}});
  const Counts counts = judge([](Frame& frame) {
    frame.wire_delay = frame.is_sent_between(1, 9) ? 501 * kMillisecond : frame.wire_delay;
    drop_between(1, 9, {kDelivered})(frame);
  });
  EXPECT_EQ(counts, (Counts{{"unexplained_loss", 600}}));
}

TEST_F(DeliveryPromise, ShortAdoptionDoesNotKeepFramesForALaterCrash) {
  add_outage("h1", -20, -19, "stock");
  add_interval("upgrade", 2, 2.1, {{"hosts", {"h1"}}});
  add_record("host_live", 2.1, {{"host", "h1"}, {"build", "overlayd"}});
  add_outage("h1", 5, 5.1);
  EXPECT_EQ(judge(drop_between(2.1, 4.5, {kDelivered})), (Counts{{"unexplained_loss", 240}}));
}

TEST_F(DeliveryPromise, RecoveryDoesNotCountTowardATimeout) {
  add_interval("partition", 2, 6.7);
  EXPECT_EQ(judge(drop_between(2, 10, {})), (Counts{{"unexplained_loss", 800}}));
}

TEST_F(DeliveryPromise, UpgradeCommandDoesNotKeepFramesForALaterCrash) {
  add_interval("upgrade", 2, 4, {{"hosts", {"h1"}}});
  add_outage("h1", 4.05, 4.2);
  EXPECT_EQ(judge(drop_between(2, 3.5, {kDelivered})), (Counts{{"unexplained_loss", 150}}));
}

TEST_F(DeliveryPromise, MoveTimesOutOnlyForItsOldHost) {
  add_interval("vm_moved", 1, 2, {{"vm", "b"}, {"host", "h2"}});
  add_interval("guest_stopped", 1.5, 2, {{"vm", "b"}});
  const Counts all_lost = {{"unexplained_loss", 50}};
  for (const double start_s : {2.05, 3.0, 3.9, 4.8, 5.7}) {
    add_interval("partition", start_s, start_s + 0.01);
  }
  EXPECT_EQ(judge(drop_between(1.5, 2, {kDelivered})), all_lost);
  add_outage("h0", 2.005, 6);
  EXPECT_EQ(judge(drop_between(1.5, 2, {kDelivered})), all_lost);
}

TEST_F(DeliveryPromise, QueueIsNotFullForOtherHostsOrTenants) {
  document_["vms"].push_back({{"name", "y"},
                              {"network", "n1"},
                              {"host", "h2"},
                              {"mac", "02:00:00:00:00:09"},
                              {"ip", "10.1.0.9"}});
  document_["streams"].push_back(
      {{"name", "other"}, {"source", "y"}, {"destination", "x"}, {"fps", 5000}});
  add_interval("partition", 1, 3, {{"sources", {"h2"}}, {"drops_arp", true}});
  add_interval("guest_stall", 0.5, 2.5, {{"vm", "x"}});
  add_interval("guest_stall", 2, 2.5, {{"vm", "b"}});
  const Counts counts = judge([](Frame& frame) {
    if (frame.channel->index == 0) {
      drop_between(2, 2.5, {kDelivered})(frame);
    }
  });
  EXPECT_EQ(counts, (Counts{{"unexplained_loss", 50}}));
}

TEST_F(DeliveryPromise, RingThatStaysFullOnALiveHostIsLoss) {
  add_outage("h0", 2, 3);
  const Counts counts = judge([](Frame& frame) { frame.is_skipped = frame.is_sent_between(2, 8); });
  EXPECT_EQ(counts, (Counts{{"unexplained_loss", 600}}));
}

TEST_F(DeliveryPromise, BroadcastMustReachEveryOtherVm) {
  get_stream().erase("destination");
  get_stream()["kind"] = "broadcast";
  EXPECT_EQ(judge(change_frame(5, [](Frame& frame) { frame.receiver = kVmC; })),
            (Counts{{"unexplained_loss", 1000}}));
  EXPECT_EQ(report_["frames_expected"], 2000);
}

TEST_F(DeliveryPromise, NewVmMustStayReachableAndMustNotTakeLong) {
  document_["vms"][1]["present"] = false;
  add_interval("vm_added", 3, 3.005, {{"vm", "b"}});
  EXPECT_EQ(judge(drop_between(0, 3.5, {})), Counts());
  EXPECT_EQ(report_["frames_without_vm"], 350);
  EXPECT_EQ(judge(drop_between(0, 6.005, {})), (Counts{{"unexplained_loss", 100}}));
  const Counts counts = judge([](Frame& frame) {
    drop_between(0, 3.5, {})(frame);
    drop_between(3.595, 3.605, {})(frame);
  });
  EXPECT_EQ(counts, (Counts{{"unexplained_loss", 1}}));
}

TEST_F(DeliveryPromise, DuplicateIsExcusedOnlyIfTheFabricMadeIt) {
  add_interval("duplication", 0, 10);
  const Counts counts = judge([](Frame& frame) {
    frame.delivery_count = frame.sequence < 3 ? 2 : 1;
    if (frame.sequence < 2) {
      frame.crossings.push_back(kDuplicated);
    }
  });
  EXPECT_EQ(counts, (Counts{{"duplicated", 1}}));
}

TEST_F(DeliveryPromise, ChangedPayloadAndTruncationAreCorruption) {
  EXPECT_EQ(judge(change_frame(5, [](Frame& frame) { frame.bytes.back() ^= 1; })),
            (Counts{{"corrupted", 1}}));
  EXPECT_EQ(judge(change_frame(5, [](Frame& frame) { frame.bytes.pop_back(); })),
            (Counts{{"corrupted", 1}}));
}

TEST_F(DeliveryPromise, ReservedVxlanBitIsCorruption) {
  EXPECT_EQ(judge(change_frame(5, [](Frame& frame) { frame.vxlan_flags |= 1; })),
            (Counts{{"corrupted", 1}}));
}

TEST_F(DeliveryPromise, SequenceNumberInVxlanIsCorruptionTowardAnUnmanagedOrAdoptedHost) {
  const auto add_number = change_frame(5, [](Frame& frame) { frame.vxlan_flags |= 0x10000; });
  for (const char* host : {"h0", "h1"}) {
    add_record("host_live", -30,
               {{"host", host}, {"build", "overlayd"}, {"is_previous_release", true}});
  }
  EXPECT_EQ(judge(add_number), Counts{});
  add_outage("h1", -20, -19, "stock");
  EXPECT_EQ(judge(add_number), (Counts{{"corrupted", 1}}));
  add_record("host_live", -10,
             {{"host", "h1"}, {"build", "overlayd"}, {"is_previous_release", true}});
  EXPECT_EQ(judge(add_number), (Counts{{"corrupted", 1}}));
}

TEST_F(DeliveryPromise, SequenceNumberInReservedBitsIsCorruptionFromOrTowardThisRelease) {
  const auto add_number = change_frame(5, [](Frame& frame) { frame.vxlan_flags |= 0x10000; });
  const auto add_release = [&](const char* host, double time_s, bool is_previous) {
    add_record("host_live", time_s,
               {{"host", host}, {"build", "overlayd"}, {"is_previous_release", is_previous}});
  };
  EXPECT_EQ(judge(add_number), (Counts{{"corrupted", 1}}));
  add_release("h0", -30, true);
  EXPECT_EQ(judge(add_number), (Counts{{"corrupted", 1}}));
  add_release("h1", -20, true);
  EXPECT_EQ(judge(add_number), Counts{});
  add_release("h0", -10, false);
  EXPECT_EQ(judge(add_number), (Counts{{"corrupted", 1}}));
}

TEST_F(DeliveryPromise, DamagedTestHeaderIsCorruptionAndLoss) {
  EXPECT_EQ(judge(change_frame(5, [](Frame& frame) { frame.bytes[46] ^= 1; })),
            (Counts{{"corrupted", 1}, {"unexplained_loss", 1}}));
}

TEST_F(FormatPromise, TagsOfAFrameInSegmentsAreChecked) {
  const auto send_in_segments = [](const std::optional<Tags>& tags) {
    return [=](Frame& frame) {
      frame.format = kGeneve;
      if (frame.sequence == 5) {
        frame.crossings = {};
        frame.is_segmented = true;
        frame.tags = tags.value_or(frame.tags);
      }
    };
  };
  EXPECT_EQ(judge(send_in_segments(std::nullopt)), Counts());
  EXPECT_EQ(judge(send_in_segments(Tags{8})), (Counts{{"wrong_tag", 1}}));
}

TEST_F(FormatPromise, WrongMissingAndStaleTagsAreReported) {
  const auto send_tags_from = [](double start_s, const Tags& tags) {
    return [=](Frame& frame) {
      frame.format = kGeneve;
      frame.tags = frame.is_sent_between(start_s, 10) ? tags : frame.tags;
    };
  };
  EXPECT_EQ(judge(send_tags_from(9, {8})), (Counts{{"wrong_tag", 100}}));
  document_["networks"][0]["omit_tags_to_fit"] = true;
  EXPECT_EQ(judge(send_tags_from(9, {})), (Counts{{"wrong_tag", 100}}));
  get_stream()["sizes"] = {{{"size", 1564}}};
  EXPECT_EQ(judge(send_tags_from(0, {})), Counts());
  add_interval("tags_changed", 2, 2.005, {{"vm", "a"}, {"tags", {8}}});
  EXPECT_EQ(judge(send_tags_from(3, {8})), Counts());
  EXPECT_EQ(judge(send_tags_from(5.005, {8})), (Counts{{"wrong_tag", 100}}));
}

}  // namespace
}  // namespace overlay::check

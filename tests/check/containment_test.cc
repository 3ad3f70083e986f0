// P7: which faults a frame may wait for, and for how long.
#include "tests/check/simulated_run.h"

namespace overlay::check {
namespace {

class Containment : public SimulatedRun {
 protected:
  /// The frames that are sent from `start_s` on wait until `end_s`. Returns how many were late.
  uint64_t count_late_frames(double start_s, double end_s) {
    Counts counts = judge([=](Frame& frame) {
      if (frame.is_sent_between(start_s, end_s)) {
        frame.wire_delay = frame.latency = to_time(end_s) - frame.send_time;
      }
    });
    const uint64_t count = counts["uncontained_delay"];
    EXPECT_EQ(counts.size(), 1);
    EXPECT_EQ(report_["promises"]["P7"], count == 0);
    return count;
  }

  void add_pause(const std::string& host, double start_s, double end_s) {
    add_record("host_down", start_s, {{"host", host}, {"cause", "pause"}});
    add_record("host_live", end_s, {{"host", host}, {"build", "overlayd"}});
  }

  void add_scheduling_delay(const std::string& host, double start_s, double end_s,
                            Nanoseconds delay) {
    add_record("scheduling_delay", 10,
               {{"hosts", {host}}, {"samples", {{to_time(start_s), to_time(end_s), delay}}}});
  }
};

TEST_F(Containment, FrameWithoutAFaultHas25Milliseconds) {
  EXPECT_EQ(count_late_frames(2, 2.024), 0);
  EXPECT_EQ(count_late_frames(2, 2.026), 1);
}

TEST_F(Containment, BystandersAndTheControlPlaneCountInFull) {
  add_pause("h2", 2, 3);
  add_interval("partition", 2, 3, {{"sources", {"h0"}}, {"destinations", {"h2"}}});
  add_interval("delay", 2, 3, {{"sources", {"h0"}}, {"destinations", {"h2"}}, {"delay_ms", 500}});
  add_interval("controller_fault", 2, 3);
  add_interval("upgrade", 2, 3, {{"hosts", {"h2"}}});
  add_interval("guest_stall", 2, 3, {{"vm", "c"}});
  add_interval("guest_stall", 2, 3, {{"vm", "a"}});
  add_record("stage_command", 2, {{"stage", "expanded"}});
  EXPECT_EQ(count_late_frames(2, 3), 98);
}

TEST_F(Containment, OwnFaultCountsLessItsTimeAndItsRecovery) {
  add_pause("h1", 2, 3);
  EXPECT_EQ(count_late_frames(2, 3.42), 0);
  EXPECT_EQ(count_late_frames(2, 3.5), 148);
  EXPECT_EQ(count_late_frames(2, 4.5), 248);
}

TEST_F(Containment, LaterFaultDoesNotExcuseAFrameThatWasAlreadyLate) {
  add_interval("partition", 3, 4);
  EXPECT_EQ(count_late_frames(2, 4), 98);
}

TEST_F(Containment, OutageThatEndsBesideADeadPathHasTheTimeToLeaveIt) {
  add_pause("h1", 2, 3);
  add_interval("black_hole", 1, 3.1);
  EXPECT_EQ(count_late_frames(2, 3.77), 0);
  EXPECT_GT(count_late_frames(2, 3.8), 100);
}

TEST_F(Containment, OutageThatCostsTheArpEntriesHasAnArpIntervalMore) {
  add_interval("partition", 2, 3, {{"drops_arp", true}});
  EXPECT_EQ(count_late_frames(2, 3.76), 0);
  EXPECT_EQ(count_late_frames(2, 3.8), 178);
}

TEST_F(Containment, DeadPathCostsOtherFlowsAtMostALostReply) {
  add_interval("black_hole", 2, 5);
  EXPECT_EQ(count_late_frames(2, 2.17), 0);
  EXPECT_EQ(count_late_frames(2, 2.2), 1);
  const Counts counts = judge([](Frame& frame) {
    if (frame.is_sent_between(2, 2.5)) {
      frame.wire_delay = frame.latency = to_time(2.5) - frame.send_time;
      frame.crossings = {WireOutcome::kDroppedByRule, WireOutcome::kDelivered};
    }
  });
  EXPECT_EQ(counts, Counts());
}

TEST_F(Containment, AnotherBuildAHandoverAndLightControlLossHaveBoundedCosts) {
  add_outage("h1", -20, -19, "overlayd-vxlan");
  EXPECT_EQ(count_late_frames(1, 1.25), 13);
  add_interval("upgrade", 2, 4, {{"hosts", {"h0"}}});
  EXPECT_EQ(count_late_frames(2.5, 3), 23);
  add_interval("control_loss", 5, 9, {{"probability", 0.1}});
  EXPECT_EQ(count_late_frames(6, 8), 123);
}

TEST_F(Containment, RunThatNeedsOverASecondOfRoomIsVoid) {
  add_scheduling_delay("h0", 2, 3.02, kSecond);
  EXPECT_EQ(count_late_frames(2.9, 3.1), 0);
  EXPECT_EQ(report_["verdict"], "passed");
  EXPECT_EQ(count_late_frames(2, 3.1), 0);
  EXPECT_EQ(report_["verdict"], "void");
}

TEST_F(Containment, SlowPathAllowsItsOwnRoundTrips) {
  add_record("path_delay", -1, {{"delay_ms", 10}});
  EXPECT_EQ(count_late_frames(2, 2.14), 0);
  EXPECT_EQ(count_late_frames(2, 2.15), 1);
}

TEST_F(Containment, MoveExcusesTheGuestsDowntimeAndNotTheCommand) {
  add_interval("vm_moved", 1, 3, {{"vm", "b"}, {"host", "h2"}});
  add_interval("guest_stopped", 2.5, 3, {{"vm", "b"}});
  EXPECT_EQ(count_late_frames(2.5, 3.1), 0);
  EXPECT_EQ(count_late_frames(1, 2), 98);
}

TEST_F(Containment, OldHostIsOnTheWayOnlyWhileTheMoveCanLast) {
  add_interval("vm_moved", 0.9, 1, {{"vm", "b"}, {"host", "h2"}});
  add_record("host_down", 1, {{"host", "h1"}, {"cause", "kill"}});
  EXPECT_EQ(count_late_frames(1, 6), 0);
  EXPECT_EQ(count_late_frames(8, 9), 98);
}

TEST_F(Containment, OldHostThatStillAnswersProlongsTheMove) {
  add_interval("vm_moved", 0.9, 1, {{"vm", "b"}, {"host", "h2"}});
  add_pause("h1", 8, 9);
  EXPECT_EQ(count_late_frames(8, 9), 98);
  add_pause("h1", 1, 4);
  EXPECT_EQ(count_late_frames(8, 9), 0);
}

TEST_F(Containment, OutageThatEndsBeforeTheMovesTimeoutProlongsTheMove) {
  add_interval("vm_moved", 3.9, 4, {{"vm", "b"}, {"host", "h2"}});
  add_pause("h1", 0.5, 7);
  add_record("host_down", 7.01, {{"host", "h1"}, {"cause", "pause"}});
  EXPECT_EQ(count_late_frames(6, 11.1), 0);
  EXPECT_GT(count_late_frames(6, 13.6), 0);
}

TEST_F(Containment, OutageThatOutlastsTheMovesTimeoutDoesNot) {
  add_interval("vm_moved", 1.9, 2, {{"vm", "b"}, {"host", "h2"}});
  add_pause("h1", 0.5, 7);
  add_record("host_down", 7.01, {{"host", "h1"}, {"cause", "pause"}});
  EXPECT_EQ(count_late_frames(9, 10), 98);
}

TEST_F(Containment, OnlyACrashWithinTheMovesTimeoutBeginsItAgain) {
  add_interval("vm_moved", 0.9, 1, {{"vm", "b"}, {"host", "h2"}});
  add_record("host_down", 3, {{"host", "h1"}, {"cause", "pause"}});
  add_outage("h2", 8, 8.1);
  EXPECT_EQ(count_late_frames(9, 10), 98);
  add_outage("h2", 7.5, 7.6);
  EXPECT_EQ(count_late_frames(9, 10), 0);
}

TEST_F(Containment, CrashExcusesAFrameThatStillWaitedForAMove) {
  const auto count_lost_frames = [&] {
    return judge([](Frame& frame) {
      if (frame.is_sent_between(1, 8)) {
        frame.drop({});
      }
    })["unexplained_loss"];
  };
  add_interval("vm_moved", 0.9, 1, {{"vm", "b"}, {"host", "h2"}});
  add_pause("h1", 1, 3.5);
  add_pause("h1", 3.8, 5.5);
  add_outage("h0", 7.5, 8);
  EXPECT_EQ(count_lost_frames(), 648);
  add_pause("h1", 5.8, 7.2);
  EXPECT_EQ(count_lost_frames(), 0);
}

TEST_F(Containment, RoomComesFromTheDelayMeasuredOnItsOwnMachinesMeanwhile) {
  add_scheduling_delay("h2", 2, 2.1, 50 * kMillisecond);
  add_scheduling_delay("h0", 5, 5.1, 50 * kMillisecond);
  EXPECT_EQ(count_late_frames(2, 2.3), 28);
  add_scheduling_delay("h1", 2, 2.3, 50 * kMillisecond);
  EXPECT_EQ(count_late_frames(2, 2.3), 0);
  EXPECT_EQ(report_["scheduling_room_ms"], 290);
}

TEST_F(Containment, SteadyLoadDoesNotAddUpToALongStall) {
  Json samples = Json::array();
  for (int index = 0; index < 500; ++index) {
    samples.push_back({to_time(index * 0.02), to_time((index + 1) * 0.02), 20 * kMillisecond});
  }
  add_record("scheduling_delay", 10, {{"samples", samples}});
  EXPECT_EQ(count_late_frames(2, 2.3), 16);
}

TEST_F(Containment, BroadcastIsJudgedToo) {
  document_["vms"].erase(2);
  get_stream().erase("destination");
  get_stream()["kind"] = "broadcast";
  EXPECT_EQ(count_late_frames(2, 3), 98);
}

}  // namespace
}  // namespace overlay::check

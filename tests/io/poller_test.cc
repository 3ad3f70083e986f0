#include "io/poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "common/file_descriptor.h"
#include "io/input_watch.h"

namespace overlay::io {
namespace {

TEST(PollerTest, LevelTriggerRepeatsAndEdgeTriggerDoesNot) {
  Poller poller;
  const common::FileDescriptor level(::eventfd(1, 0));
  const common::FileDescriptor edge(::eventfd(1, 0));
  int level_count = 0;
  int edge_count = 0;
  const auto level_watch =
      poller.watch_descriptor(level.get(), Poller::Trigger::kLevel, [&] { ++level_count; });
  const auto edge_watch =
      poller.watch_descriptor(edge.get(), Poller::Trigger::kEdge, [&] { ++edge_count; });
  EXPECT_EQ(poller.dispatch_events({}), 2);
  EXPECT_EQ(poller.dispatch_events(protocol::Duration::max()), 1);
  EXPECT_EQ(level_count, 2);
  EXPECT_EQ(edge_count, 1);
}

TEST(PollerTest, SkipsAWatchThatAnEarlierCallbackDestroyed) {
  Poller poller;
  const common::FileDescriptor first(::eventfd(1, 0));
  const common::FileDescriptor second(::eventfd(1, 0));
  std::vector<Poller::Watch> watches;
  int call_count = 0;
  for (const int descriptor : {first.get(), second.get()}) {
    watches.push_back(poller.watch_descriptor(descriptor, Poller::Trigger::kLevel, [&] {
      watches.clear();
      ++call_count;
    }));
  }
  poller.dispatch_events({});
  EXPECT_EQ(call_count, 1);
  EXPECT_EQ(poller.dispatch_events(std::chrono::microseconds(100)), 0);
}

TEST(PollerTest, DeferredChangesApplyInOrderAtTheNextDispatch) {
  Poller poller;
  const common::FileDescriptor event(::eventfd(1, 0));
  std::vector<int> calls;
  const auto watch_event = [&](int label) {
    return poller.watch_descriptor(event.get(), Poller::Trigger::kLevel,
                                   [&calls, label] { calls.push_back(label); });
  };
  Poller::Watch watch = watch_event(1);
  poller.defer_changes([&] {
    watch = watch_event(2);
    watch = watch_event(3);
  });
  poller.dispatch_events({});
  EXPECT_EQ(calls, std::vector{3});
}

TEST(InputWatchTest, IsSuspendedOnlyWhileDisarmedAndReportsEarlierInputOnceArmed) {
  Poller poller;
  const common::FileDescriptor event(::eventfd(1, 0));
  InputWatch watch;
  watch.add_descriptor(poller, event.get(), Poller::Trigger::kLevel, [] {});
  for (int round = 0; round < 2; ++round) {
    watch.count_packets(InputWatch::kSuspendPacketCount);
    watch.disarm();
    watch.count_packets(InputWatch::kSuspendPacketCount - 1);
    EXPECT_EQ(poller.dispatch_events({}), 1);
    watch.count_packets(1);
    EXPECT_EQ(poller.dispatch_events({}), 0);
    watch.arm();
    EXPECT_EQ(poller.dispatch_events({}), 1);
  }
}

TEST(InputWatchTest, ResumesAfterARestartWhoseChangesAreStillDeferred) {
  Poller poller;
  const common::FileDescriptor event(::eventfd(1, 0));
  InputWatch watch;
  watch.add_descriptor(poller, event.get(), Poller::Trigger::kLevel, [] {});
  poller.defer_changes([&] {
    watch.clear();
    watch.add_descriptor(poller, event.get(), Poller::Trigger::kLevel, [] {});
  });
  watch.disarm();
  watch.count_packets(InputWatch::kSuspendPacketCount);
  watch.arm();
  EXPECT_EQ(poller.dispatch_events({}), 1);
}

}  // namespace
}  // namespace overlay::io

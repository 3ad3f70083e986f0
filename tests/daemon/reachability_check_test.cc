#include "daemon/leases/reachability_check.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;
using wire::Ipv4Address;

constexpr Ipv4Address kHostCount = 1000;

TableSet make_spanning_tables() {
  schema::TableUpdate update;
  update.set_is_snapshot(true);
  for (Ipv4Address address = 1; address <= kHostCount; ++address) {
    schema::Vm& vm = *update.add_vms();
    vm.set_mac(address);
    vm.set_host_address(address);
  }
  TableSet tables;
  tables.apply_update(update);
  return tables;
}

struct Outcome {
  schema::ReachabilityResult result;
  size_t request_count = 0;
  protocol::Duration duration;
};

/// Checks the old format toward `peer_count` peers, which reply after `round_trip`.
Outcome run_urgent_check(Ipv4Address peer_count, protocol::Duration round_trip,
                         const std::function<bool(wire::Format, uint8_t port_index)>& is_open) {
  schema::ReachabilityCommand command;
  command.set_format(wire::kOldFormat);
  command.set_is_urgent(true);
  std::vector<Ipv4Address> peers(peer_count);
  std::iota(peers.begin(), peers.end(), 1);
  const protocol::Time start_time(1h);
  ReachabilityCheck check(command, peers, start_time);
  std::multimap<protocol::Time, std::pair<Ipv4Address, wire::Format>> requests;
  Outcome outcome;
  protocol::Time now = start_time;
  for (; !check.is_finished(); now += ReachabilityCheck::kStepInterval) {
    datapath::EchoHandler::Replies replies;
    while (!requests.empty() && requests.begin()->first + round_trip <= now) {
      replies[requests.begin()->second] = requests.begin()->first;
      requests.erase(requests.begin());
    }
    check.run_step(replies, now, [&](Ipv4Address peer, wire::Format format, uint8_t port_index) {
      ++outcome.request_count;
      if (is_open(format, port_index)) {
        requests.insert({now, {peer, format}});
      }
    });
  }
  return {check.get_result(), outcome.request_count, now - start_time};
}

TEST(ReachabilityCheck, OneEndOfEachPairAsksInASharedCheck) {
  const TableSet tables = make_spanning_tables();
  schema::ReachabilityCommand command;
  command.set_is_shared(true);
  std::set<std::pair<Ipv4Address, Ipv4Address>> pairs;
  for (Ipv4Address address = 1; address <= 100; ++address) {
    for (const Ipv4Address peer : select_echo_peers(command, tables, address)) {
      EXPECT_TRUE(peer > 100 || pairs.insert(std::minmax(address, peer)).second);
    }
  }
  EXPECT_EQ(pairs.size(), 100 * 99 / 2);
}

TEST(ReachabilityCheck, ARollbackAsksEveryPeer) {
  schema::ReachabilityCommand command;
  command.set_is_urgent(true);
  EXPECT_THAT(select_echo_peers(command, make_spanning_tables(), 5), ::testing::SizeIs(999));
}

TEST(ReachabilityCheck, ASampleHasEveryActivePeerAndAsksEachIdleHostEquallyOften) {
  const TableSet tables = make_spanning_tables();
  schema::ReachabilityCommand command;
  command.set_max_idle_peer_count(8);
  const std::vector<Ipv4Address> peers = select_echo_peers(command, tables, 5, {3, 700, 2000});
  EXPECT_THAT(peers, ::testing::IsSupersetOf({3, 700}));
  EXPECT_THAT(std::set(peers.begin(), peers.end()), ::testing::SizeIs(10));
  std::map<Ipv4Address, size_t> counts;
  for (Ipv4Address address = 1; address <= 1000; ++address) {
    for (const Ipv4Address peer : select_echo_peers(command, tables, address)) {
      ++counts[peer];
    }
  }
  EXPECT_THAT(counts, ::testing::AllOf(::testing::SizeIs(1000),
                                       ::testing::Each(::testing::Pair(::testing::_, 8))));
}

TEST(ReachabilityCheck, OneOpenSourcePortIsEnough) {
  const Outcome outcome = run_urgent_check(1, 1ms, [](wire::Format format, uint8_t port_index) {
    return format == wire::kNewFormat || port_index == wire::kLaneCount - 1;
  });
  EXPECT_TRUE(outcome.result.answering_formats().empty());
}

TEST(ReachabilityCheck, AFilteredPeerIsToldFromADeadOne) {
  const Outcome filtered = run_urgent_check(
      1, 1ms, [](wire::Format format, uint8_t) { return format == wire::kNewFormat; });
  EXPECT_EQ(filtered.result.answering_formats().at(1), wire::to_set(wire::kNewFormat));
  const Outcome dead = run_urgent_check(1, 1ms, [](wire::Format, uint8_t) { return false; });
  EXPECT_EQ(dead.result.answering_formats().at(1), 0);
  EXPECT_LT(dead.duration, 150ms);
}

TEST(ReachabilityCheck, PromptRepliesOpenTheWindowAndLateOnesDoNot) {
  const auto is_open = [](wire::Format, uint8_t) { return true; };
  const Outcome prompt = run_urgent_check(1000, 22ms, is_open);
  EXPECT_EQ(prompt.request_count, 1000);
  EXPECT_LT(prompt.duration, 250ms);
  EXPECT_GT(run_urgent_check(1000, 100ms, is_open).duration, 1500ms);
}

TEST(ReachabilityCheck, SlowRepliesCauseFewRepeats) {
  const Outcome outcome = run_urgent_check(1000, 100ms, [](wire::Format, uint8_t) { return true; });
  EXPECT_TRUE(outcome.result.answering_formats().empty());
  EXPECT_LT(outcome.request_count, 1400);
}

TEST(ReachabilityCheck, AHostThatFiltersTheFormatOrIsCutOffFinishes) {
  const Outcome filtered = run_urgent_check(
      500, 1ms, [](wire::Format format, uint8_t) { return format == wire::kNewFormat; });
  EXPECT_EQ(filtered.result.answering_formats().size(), 500);
  EXPECT_LT(filtered.duration / 1ms, 4000);
  const Outcome dead = run_urgent_check(500, 1ms, [](wire::Format, uint8_t) { return false; });
  EXPECT_EQ(dead.result.answering_formats().size(), 500);
  EXPECT_LT(dead.duration / 1ms, 4000);
}

TEST(ReachabilityCheck, ACongestedUnderlayGetsFewRepeatsAndNoPeerIsReported) {
  // This host's share of a queue that all hosts fill alike, and that first stalls.
  constexpr protocol::Duration kRequestCost = 5ms;
  std::vector<Ipv4Address> peers(500);
  std::iota(peers.begin(), peers.end(), 1);
  protocol::Time now(1h);
  protocol::Time queue_empty_at = now + 500ms;
  ReachabilityCheck check(schema::ReachabilityCommand(), peers, now);
  std::multimap<protocol::Time, datapath::EchoHandler::Replies::value_type> queue;
  size_t request_count = 0;
  for (; !check.is_finished(); now += ReachabilityCheck::kStepInterval) {
    datapath::EchoHandler::Replies replies;
    for (; !queue.empty() && queue.begin()->first <= now; queue.erase(queue.begin())) {
      replies.insert(queue.begin()->second);
    }
    check.run_step(replies, now, [&](Ipv4Address peer, wire::Format format, uint8_t) {
      ++request_count;
      queue_empty_at = std::max(queue_empty_at, now) + kRequestCost;
      queue.emplace(queue_empty_at, std::pair(std::pair(peer, format), now));
    });
  }
  EXPECT_TRUE(check.get_result().answering_formats().empty());
  EXPECT_LT(request_count, 650);
}

}  // namespace
}  // namespace overlay::daemon

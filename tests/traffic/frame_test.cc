// Test frames against the receiver, and against the product's fragmentation and ICMP.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "lab/traffic/frame_builder.h"
#include "lab/traffic/receiver.h"
#include "tests/traffic/two_vm_plan.h"
#include "wire/inner_frame.h"

namespace overlay::traffic {
namespace {

Plan make_plan(std::string_view kind, int size, const std::vector<int>& vlan_ids = {}) {
  Json document = make_two_vm_document();
  add_stream(document, {{"kind", kind},
                        {"fps", 1},
                        {"flows", 100},
                        {"vlan_ids", vlan_ids},
                        {"sizes", {{{"size", size}}}}});
  return parse_plan(document);
}

std::vector<uint8_t> make_frame(const Plan& plan, uint32_t sequence) {
  std::vector<uint8_t> frame(kMaxFrameSize);
  frame.resize(build_frame(plan.channels[0], sequence, 1, frame.data()));
  return frame;
}

TEST(TestFrame, EveryChangedByteOfEveryKindIsNoticed) {
  for (const std::string_view kind : kFrameKindNames) {
    for (const Plan& plan : {make_plan(kind, 1), make_plan(kind, 131), make_plan(kind, 1, {5}),
                             make_plan(kind, 131, {5, 6})}) {
      std::vector<uint8_t> frame = make_frame(plan, 7);
      const auto count_intact = [&] {
        Receiver receiver(plan);
        receiver.handle_frame(1, frame, 2);
        return receiver.get_violation_count() == 0 ? receiver.get_received_count() : 0;
      };
      ASSERT_EQ(count_intact(), 1) << kind;
      for (uint8_t& byte : frame) {
        byte ^= 0x10;
        ASSERT_EQ(count_intact(), 0) << kind << " byte " << &byte - frame.data();
        byte ^= 0x10;
      }
    }
  }
}

TEST(TestFrame, GuestFragmentsThatAreFragmentedAgainAreReassembled) {
  const Plan plan = make_plan("fragments", 3001);
  Receiver receiver(plan);
  for (const auto& fragment : split_frame(make_frame(plan, 1))) {
    wire::fragment_ipv4(fragment, 600,
                        [&](wire::Bytes piece) { receiver.handle_frame(1, piece, 2); });
  }
  EXPECT_EQ(receiver.get_received_count(), 1);
  EXPECT_EQ(receiver.get_violation_count(), 0);
}

TEST(TestFrame, ReassembledPacketKeepsAMarkOnEitherFragment) {
  Plan plan = make_plan("fragments", 200, {5});
  plan.channels[0].ecn = wire::kEct0;
  for (const size_t marked_index : {0, 1}) {
    auto fragments = split_frame(make_frame(plan, 1));
    wire::apply_outer_ecn(wire::kCongestionExperienced, fragments[marked_index]);
    Receiver receiver(plan);
    receiver.handle_frame(1, fragments[0], 2);
    receiver.handle_frame(1, fragments[1], 2);
    records::GuestRecord record;
    receiver.add_to_record(record);
    EXPECT_EQ(receiver.get_violation_count(), 0);
    ASSERT_EQ(record.ecn_changes_size(), 1);
    EXPECT_EQ(record.ecn_changes(0).ecn(), wire::kCongestionExperienced);
  }
}

TEST(TestFrame, ReorderedFragmentsAreNotDelivered) {
  const Plan plan = make_plan("fragments", 200);
  Receiver receiver(plan);
  const auto fragments = split_frame(make_frame(plan, 1));
  receiver.handle_frame(1, fragments[1], 2);
  receiver.handle_frame(1, fragments[0], 2);
  EXPECT_EQ(receiver.get_received_count(), 0);
}

TEST(TestFrame, ExactlyTheFramesBehindALaterOneOfTheirFlowAreReordered) {
  const Plan plan = make_plan("ipv4", 100);
  Receiver receiver(plan);
  std::mt19937 random(1);
  std::set<uint32_t> sequences;
  std::map<uint32_t, uint32_t> flow_maxima;
  size_t reordered_count = 0;
  for (uint32_t position = 200'000; sequences.size() < 20'000; position += 3) {
    position += random() % 500 == 0 ? 100'000 : 0;
    const uint32_t max_lag = random() % 50 == 0 ? 150'000 : 300;
    const uint32_t sequence = position - random() % max_lag;
    if (sequences.insert(sequence).second) {
      uint32_t& maximum = flow_maxima[plan.channels[0].get_shape(sequence).flow];
      reordered_count += maximum > sequence ? 1 : 0;
      maximum = std::max(maximum, sequence);
      receiver.handle_frame(1, make_frame(plan, sequence), 2);
      ASSERT_EQ(receiver.get_violation_count(), reordered_count);
    }
  }
  EXPECT_GT(reordered_count, 1000);
}

TEST(TestFrame, IcmpIsASignalOnlyWithACorrectChecksum) {
  for (const char* kind : {"ipv4", "ipv6", "tunnel"}) {
    const Plan plan = make_plan(kind, 1514);
    std::vector<uint8_t> reply(wire::kMaxTooBigReplySize);
    reply.resize(wire::build_too_big_reply(std::span<const uint8_t>(make_frame(plan, 3)).first(128),
                                           1486, reply));
    Receiver receiver(plan);
    receiver.handle_frame(0, reply, 2);
    reply.back() ^= 1;
    receiver.handle_frame(0, reply, 2);
    records::GuestRecord record;
    receiver.add_to_record(record);
    ASSERT_EQ(record.signals_size(), 1) << kind;
    EXPECT_EQ(record.signals(0).ip_mtu(), 1486);
    EXPECT_EQ(SequenceSet(record.signals(0).signalled()).find_first(0), 3);
    EXPECT_EQ(record.unidentified_count(), 1);
  }
}

TEST(TestFrame, VlanTagsAreAServiceTagAndACustomerTag) {
  const std::vector<uint8_t> frame = make_frame(make_plan("ipv4", 100, {0x123, 0x456}), 0);
  EXPECT_EQ(
      std::vector(&frame[12], &frame[23]),
      (std::vector<uint8_t>{0x88, 0xA8, 0x01, 0x23, 0x81, 0x00, 0x04, 0x56, 0x08, 0x00, 0x45}));
  EXPECT_EQ(frame.size(), 100);
}

TEST(TestFrame, IcmpIsASignalOnlyOnTheVlanOfItsFrame) {
  const Plan plan = make_plan("ipv4", 1518, {5});
  std::vector<uint8_t> reply(wire::kMaxTooBigReplySize);
  reply.resize(wire::build_too_big_reply(make_frame(plan, 3), 1482, reply));
  Receiver receiver(plan);
  receiver.handle_frame(0, reply, 2);
  EXPECT_EQ(receiver.get_signal_count(), 1);
  EXPECT_EQ(receiver.get_violation_count(), 0);
  reply[15] ^= 1;
  receiver.handle_frame(0, reply, 2);
  reply.erase(reply.begin() + 12, reply.begin() + 16);
  receiver.handle_frame(0, reply, 2);
  EXPECT_EQ(receiver.get_violation_count(), 2);
}

}  // namespace
}  // namespace overlay::traffic

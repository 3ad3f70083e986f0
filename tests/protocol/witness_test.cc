#include "protocol/membership/witness.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;
using Phase = WitnessCheck::Phase;

constexpr Time kStart(1h);
constexpr uint64_t kRevision = 7;

/// Host 1 asks hosts 2 and 3.
WitnessCheck make_check(Duration confirmation_delay) {
  schema::WitnessList list;
  for (const wire::Ipv4Address address : {1, 2, 3}) {
    list.add_witnesses()->set_address(address);
  }
  return {list, 1, kRevision, confirmation_delay};
}

TEST(WitnessCheck, ConfirmsAtOnceWhenEveryWitnessHas) {
  WitnessCheck check = make_check(300ms);
  EXPECT_EQ(check.advance_time(kStart), 0);
  check.on_answer(2, kRevision, kStart);
  EXPECT_THAT(check.get_pending_witnesses(), ::testing::ElementsAre(3));
  check.on_answer(3, kRevision - 1, kStart);
  EXPECT_EQ(check.get_phase(), Phase::kConfirmed);
  EXPECT_EQ(check.get_deadline(), kNever);
}

TEST(WitnessCheck, ASilentWitnessGetsTheConfirmationDelay) {
  WitnessCheck check = make_check(300ms);
  check.on_answer(2, kRevision, kStart);
  EXPECT_NE(check.advance_time(kStart + 299ms), std::nullopt);
  EXPECT_EQ(check.get_phase(), Phase::kPartlyConfirmed);
  check.advance_time(kStart + 300ms);
  EXPECT_EQ(check.get_phase(), Phase::kConfirmed);
}

TEST(WitnessCheck, OneObjectionOutweighsEveryConfirmation) {
  WitnessCheck check = make_check(300ms);
  check.on_answer(2, kRevision, kStart);
  check.on_answer(3, kRevision + 1, kStart);
  check.on_answer(3, kRevision, kStart);
  check.advance_time(kStart + 1s);
  EXPECT_EQ(check.get_phase(), Phase::kOutdated);
  EXPECT_EQ(check.get_objection().witness, 3);
}

TEST(WitnessCheck, AHostThatIsNoWitnessConfirmsNothing) {
  WitnessCheck check = make_check(0ms);
  check.on_answer(2, kUnknownRevision, kStart);
  check.on_answer(3, decode_witness_reply({}), kStart);
  check.on_answer(4, kRevision, kStart);
  check.advance_time(kStart + 1h);
  EXPECT_EQ(check.get_phase(), Phase::kAsking);
}

}  // namespace
}  // namespace overlay::protocol

// The shortcut must agree with judge.h wherever it gives an answer.
#include "policy/steady_packet.h"

#include <gtest/gtest.h>

#include <random>

#include "datapath/policy/tag_cache.h"
#include "policy/frame_judge.h"
#include "schema/rule.h"
#include "tests/policy/flows.h"

namespace overlay::testing {
namespace {

using namespace policy;

TEST(SteadyPacket, PlainParserAgreesWithTheFullOneOnMutatedFrames) {
  std::mt19937 generator(1);
  int valid_count = 0;
  for (int round = 0; round < 200'000; ++round) {
    const uint16_t port = std::array{67, 68, 5432}[generator() % 3];
    Buffer frame =
        build_frame({.protocol = round % 2 == 0 ? wire::kProtocolTcp : wire::kProtocolUdp,
                     .source_port = 68,
                     .destination_port = port,
                     .tcp_flags = kTcpAck});
    for (uint32_t count = generator() % 3; count != 0; --count) {
      frame[generator() % kPlainHeadersSize] =
          generator() >> generator() % 8 & 0xff >> generator() % 8;
    }
    const SteadyPacket plain = parse_plain_frame(frame.data());
    if (!plain.is_valid()) {
      continue;
    }
    ++valid_count;
    const Packet packet = parse_frame(frame);
    const auto to_pair = [](const ConnectionKey& key) {
      return std::pair(key.fields, key.addresses);
    };
    ASSERT_EQ(to_pair(plain), to_pair(make_steady_packet(packet))) << "round " << round;
    ASSERT_EQ(to_pair(plain.get_receiver_key()),
              to_pair(make_connection_key(packet, /*is_sent=*/false)));
    ASSERT_EQ(plain.get_service(), packet.service);
    ASSERT_EQ(plain.get_source_port(), packet.source_port);
  }
  EXPECT_GT(valid_count, 100'000);
}

TEST(SteadyPacket, AnEntryIsCurrentOnlyWithItsKeyItsPhaseAndThePresentTime) {
  constexpr Ticks kNow = 1000;
  const auto table = std::make_unique<ConnectionTable>();
  // All keys have the same ports, and the first buckets of many overflow.
  const auto make_key = [](uint64_t index) { return ConnectionKey{uint64_t{1} << 40, index}; };
  const auto get_phase = [](uint64_t index) {
    return index % 3 == 0 ? Phase::kAcceptedFlow : Phase::kOpenFlow;
  };
  constexpr uint64_t kKeyCount = 60'000;
  for (uint64_t index = 0; index < kKeyCount; ++index) {
    insert_connection(*table, make_key(index), get_phase(index), kNow - index % 2, kNow);
  }
  uint64_t current_count = 0;
  for (uint64_t index = 0; index < 2 * kKeyCount; ++index) {
    const ConnectionKey key = make_key(index);
    if (is_entry_current(get_first_bucket(*table, key), key,
                         get_receiver_phases(/*is_allowed=*/false), kNow)) {
      ASSERT_TRUE(index < kKeyCount && index % 2 == 0 && get_phase(index) == Phase::kOpenFlow)
          << index;
      ++current_count;
    }
  }
  EXPECT_GT(current_count, kKeyCount / 3 * 95 / 100);
}

TEST(TagCache, AgreesWithThePolicyForEachLengthAndByteOrder) {
  // Each is another one in the other byte order.
  constexpr std::array<uint32_t, 6> kTags = {1, 1 << 24, 2, 2 << 24, 3, 3 << 24};
  schema::Network network;
  for (const uint32_t tag : kTags) {
    network.add_rules()->set_source_tag(tag);
  }
  const Policy policy(network);
  datapath::TagCache cache;
  std::mt19937 generator(1);
  for (int round = 0; round < 200'000; ++round) {
    std::vector<uint32_t> tags(generator() % 7);
    std::ranges::generate(tags, [&] { return kTags[generator() % kTags.size()]; });
    const uint64_t expected_rules = policy.match_tags(tags).as_source[0];
    const bool is_big_endian = generator() % 2 == 0;
    if (is_big_endian) {
      std::ranges::transform(tags, tags.begin(), wire::swap_big_endian<uint32_t>);
    }
    const wire::Bytes bytes(reinterpret_cast<const uint8_t*>(tags.data()),
                            std::span(tags).size_bytes());
    ASSERT_EQ(cache.match_tags(policy, bytes, is_big_endian).as_source[0], expected_rules)
        << "round " << round;
  }
}

}  // namespace
}  // namespace overlay::testing

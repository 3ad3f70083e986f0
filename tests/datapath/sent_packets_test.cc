#include "datapath/transport/sent_packets.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "datapath/hold_pool.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

class SentPacketStoreTest : public ::testing::Test {
 protected:
  ~SentPacketStoreTest() override { store.free_packets(ring, nullptr); }

  SentPacket& add_packet(uint32_t size, uint32_t frame_count) {
    now += 1us;
    const std::vector<uint8_t> bytes(size, static_cast<uint8_t>(2 * size));
    const ValidatedFrame frame = ValidatedFrame::from_bytes(bytes);
    SentPacket& packet = store.add_packet(ring,
                                          {.encapsulation = encapsulation.get(),
                                           .sent_at = now,
                                           .frame_size = size,
                                           .frame_count = frame_count,
                                           .outer_size = static_cast<uint16_t>(size + 36)},
                                          frame);
    if (packet.is_large()) {
      store.add_crash_entry(packet, 1, 0, frame);
    }
    return packet;
  }

  size_t count_open_crash_entries() const {
    return std::ranges::count_if(crash_log->large_frames.list_entries(), [](const auto& entry) {
      return entry.sent_at != protocol::kDistantPast;
    });
  }

  Counters counters = {};
  std::unique_ptr<CrashLog> crash_log = std::make_unique<CrashLog>();
  SentPacketStore store{counters, crash_log.get()};
  SentRing ring;
  std::shared_ptr<Encapsulation> encapsulation = std::make_shared<Encapsulation>(
      VmKey{1, 2}, std::vector<uint32_t>(), false, wire::CodecTable{});
  protocol::Time now{1s};
};

TEST_F(SentPacketStoreTest, CountsAndPositionsAgreeWithAQueueAcrossChunks) {
  std::mt19937 random(1);
  std::deque<SentPacket*> expected;
  for (int round = 0; round < 500; ++round) {
    for (size_t count = random() % 200; count != 0; --count) {
      expected.push_back(&add_packet(
          random() % 4 == 0 ? 1200 + random() % 8000 : 14 + random() % 200, 1 + random() % 3));
    }
    const size_t cleared_count = random() % 4 == 0 ? random() % (expected.size() + 1) : 0;
    for (size_t index = 0; index < cleared_count; ++index) {
      ring.clear_outer_size(*expected[index]);
    }
    const size_t freed_count = std::min<size_t>(random() % 220, expected.size());
    store.free_packets(ring, ring.find_packet(freed_count).packet);
    expected.erase(expected.begin(), expected.begin() + static_cast<ptrdiff_t>(freed_count));

    SentCounts counts;
    for (SentPacket* packet : expected) {
      ASSERT_EQ(ring.find_packet(counts.packet_count).packet, packet);
      const SentRing::Cursor cursor = ring.find_frame(counts.frame_count + packet->frame_count - 1);
      ASSERT_EQ(cursor.packet, packet);
      ASSERT_EQ(cursor.packet_count, counts.packet_count++);
      ASSERT_EQ(cursor.frame_count, counts.frame_count);
      ASSERT_EQ(packet->get_bytes().back(), static_cast<uint8_t>(2 * packet->frame_size));
      counts.frame_count += packet->frame_count;
      counts.large_packet_count += packet->is_large() ? 1 : 0;
    }
    ASSERT_EQ(ring.find_frame(counts.frame_count).packet, nullptr);
    ASSERT_EQ(ring.packet_count, counts.packet_count);
    ASSERT_EQ(ring.large_packet_count, counts.large_packet_count);
  }
  store.free_packets(ring, nullptr);
  EXPECT_EQ(store.get_used_bytes(), 0);
  EXPECT_EQ(count_open_crash_entries(), 0);
}

TEST_F(SentPacketStoreTest, FreedPacketsLeaveNoCrashEntryAfterTheLogHasWrapped) {
  for (int count = 0; count < 3000; ++count) {
    add_packet(1400, 1);
  }
  store.free_packets(ring, ring.find_packet(2990).packet);
  EXPECT_EQ(count_open_crash_entries(), 10);
}

TEST_F(SentPacketStoreTest, EncapsulationLivesAsLongAsAPacketPointsToIt) {
  add_packet(64, 1);
  const std::weak_ptr<Encapsulation> reference = std::exchange(encapsulation, nullptr);
  store.expire_packets(now + kMaxHoldTime);
  ASSERT_NE(ring.head, nullptr);
  EXPECT_FALSE(reference.expired());
  store.expire_packets(now + 3 * kMaxHoldTime);
  EXPECT_TRUE(reference.expired());
}

}  // namespace
}  // namespace overlay::datapath

// Receivers on loopback sockets get datagrams with the phases that the classifier would write.
#include "io/udp/arrival_order.h"

#include <gmock/gmock.h>

#include <mutex>
#include <numeric>
#include <thread>

#include "io/udp/receiver.h"
#include "io/udp/socket.h"
#include "tests/adopt/private_network.h"

namespace overlay::io::udp {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using wire::make_arrival_phase;
using Sequences = std::vector<uint32_t>;

constexpr uint16_t kFirstPort = 14789;
constexpr uint32_t kWorkerCount = 4;

class ArrivalOrderTest : public adopt::PrivateNetworkTest {
 protected:
  ArrivalOrderTest() {
    run_shell("ip link set lo up");
    for (uint32_t index = 0; index < kWorkerCount; ++index) {
      sockets_.push_back(open_receive_socket(INADDR_LOOPBACK, kFirstPort + index, 0, 1, false));
    }
    create_receivers();
  }

  /// Replaces the receivers and their ArrivalOrder, and keeps the sockets.
  void create_receivers() {
    order_ = std::make_shared<ArrivalOrder>();
    for (uint32_t index = 0; index < kWorkerCount; ++index) {
      receivers_[index] = std::make_unique<Receiver>(
          common::duplicate_descriptor(sockets_[index].get()), wire::kOldFormat);
      receivers_[index]->join_arrival_order(order_, index);
    }
  }

  void send_packet(uint32_t worker_index, uint32_t phase, uint32_t sequence) const {
    const std::array words = {htonl(0x08000000 | phase), htonl(sequence)};
    const sockaddr_in address = make_socket_address(INADDR_LOOPBACK, kFirstPort + worker_index);
    ASSERT_EQ(::sendto(sender_.get(), words.data(), sizeof words, 0,
                       reinterpret_cast<const sockaddr*>(&address), sizeof address),
              std::ssize(words) * 4);
  }

  /// Does not release the packets.
  Sequences receive_batch(uint32_t worker_index, size_t max_count = 64) {
    std::vector<datapath::InboundPacket> packets(max_count);
    packets.resize(receivers_[worker_index]->receive(packets));
    Sequences sequences;
    for (const datapath::InboundPacket& packet : packets) {
      sequences.push_back(wire::load_big_endian<uint32_t>(&packet.payload[4]));
    }
    return sequences;
  }

  Sequences deliver_batch(uint32_t worker_index, size_t max_count = 64) {
    Sequences sequences = receive_batch(worker_index, max_count);
    receivers_[worker_index]->release_packets();
    return sequences;
  }

  common::FileDescriptor sender_ = create_socket();
  std::vector<common::FileDescriptor> sockets_;
  std::shared_ptr<ArrivalOrder> order_;
  std::array<std::unique_ptr<Receiver>, kWorkerCount> receivers_;
};

TEST_F(ArrivalOrderTest, LaterPhaseWaitsUntilTheEarlierOneIsDelivered) {
  send_packet(0, make_arrival_phase(1), 0);
  send_packet(1, make_arrival_phase(2), 1);
  EXPECT_THAT(deliver_batch(1), IsEmpty());
  EXPECT_THAT(receive_batch(0), ElementsAre(0));
  EXPECT_THAT(deliver_batch(1), IsEmpty());
  receivers_[0]->release_packets();
  EXPECT_THAT(deliver_batch(1), ElementsAre(1));
}

TEST_F(ArrivalOrderTest, BacklogTokenCoversAWaitingPacket) {
  send_packet(0, make_arrival_phase(1), 0);
  send_packet(1, make_arrival_phase(2), 1);
  const uint32_t token = receivers_[1]->mark_backlog();
  EXPECT_THAT(deliver_batch(1), IsEmpty());
  EXPECT_FALSE(receivers_[1]->is_backlog_read(token));
  EXPECT_THAT(deliver_batch(0), ElementsAre(0));
  EXPECT_THAT(deliver_batch(1), ElementsAre(1));
  EXPECT_TRUE(receivers_[1]->is_backlog_read(token));
}

TEST_F(ArrivalOrderTest, PacketsWithoutAnPhasePrecedeTheFirstPhase) {
  send_packet(0, wire::kNoArrivalPhase, 0);
  send_packet(1, make_arrival_phase(0), 1);
  EXPECT_THAT(deliver_batch(1), IsEmpty());
  EXPECT_THAT(deliver_batch(0), ElementsAre(0));
  EXPECT_THAT(deliver_batch(1), ElementsAre(1));
}

TEST_F(ArrivalOrderTest, FloodDelaysAnotherWorkerOnlyByItsEarlierPackets) {
  send_packet(0, make_arrival_phase(1), 0);
  send_packet(1, make_arrival_phase(2), 1);
  for (uint32_t count = 0; count < 1000; ++count) {
    send_packet(0, make_arrival_phase(2), 100);
  }
  EXPECT_THAT(deliver_batch(1), IsEmpty());
  EXPECT_THAT(deliver_batch(0), ElementsAre(0));
  EXPECT_THAT(deliver_batch(0, 1), ElementsAre(100));
  EXPECT_THAT(deliver_batch(1), ElementsAre(1));
  send_packet(2, make_arrival_phase(2), 2);
  EXPECT_THAT(deliver_batch(2), ElementsAre(2));
}

TEST_F(ArrivalOrderTest, PollingWorkersNeedNotBeIdleAtTheSameTime) {
  send_packet(0, make_arrival_phase(1), 0);
  order_->set_holding(2, true);
  EXPECT_THAT(deliver_batch(0), IsEmpty());
  order_->set_holding(1, true);
  order_->set_holding(2, false);
  EXPECT_THAT(deliver_batch(0), ElementsAre(0));
}

TEST_F(ArrivalOrderTest, HandoverKeepsTheOrderOfBufferedPackets) {
  send_packet(0, make_arrival_phase(1), 0);
  send_packet(0, make_arrival_phase(1), 1);
  send_packet(1, make_arrival_phase(2), 2);
  EXPECT_THAT(deliver_batch(1), IsEmpty());
  EXPECT_THAT(deliver_batch(0, 1), ElementsAre(0));
  std::array<state::UdpPosition, kWorkerCount> positions;
  for (uint32_t index = 0; index < kWorkerCount; ++index) {
    receivers_[index]->export_buffered_packets(positions[index]);
  }
  create_receivers();
  for (uint32_t index = 0; index < kWorkerCount; ++index) {
    receivers_[index]->import_buffered_packets(positions[index]);
  }
  EXPECT_THAT(deliver_batch(1), IsEmpty());
  EXPECT_THAT(deliver_batch(0), ElementsAre(1));
  EXPECT_THAT(deliver_batch(1), ElementsAre(2));
}

TEST_F(ArrivalOrderTest, ThreadsKeepTheOrderWhileThePhaseWrapsAround) {
  constexpr uint32_t kPacketCount = 3000;
  constexpr uint32_t kPacketsPerPhase = 3;
  std::mutex mutex;
  Sequences received;
  std::atomic<size_t> received_count = 0;
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  std::vector<std::jthread> threads;
  for (uint32_t index = 0; index < kWorkerCount; ++index) {
    threads.emplace_back([&, index] {
      while (received_count < kPacketCount && std::chrono::steady_clock::now() < deadline) {
        for (const uint32_t sequence : receive_batch(index)) {
          const std::scoped_lock lock(mutex);
          received.push_back(sequence);
          ++received_count;
        }
        receivers_[index]->release_packets();
        std::this_thread::yield();
      }
    });
  }
  Sequences sent(kPacketCount);
  std::iota(sent.begin(), sent.end(), 0);
  for (const uint32_t sequence : sent) {
    const uint32_t change_count = sequence / kPacketsPerPhase - 500;
    send_packet(change_count * 3 % kWorkerCount, make_arrival_phase(change_count), sequence);
  }
  threads.clear();
  EXPECT_EQ(received, sent);
}

}  // namespace
}  // namespace overlay::io::udp

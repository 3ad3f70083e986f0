// Runs the fabric between two vhost-user backends.
#include <gtest/gtest.h>

#include "io/factory.h"
#include "lab/fabric/fabric.h"
#include "tests/common/temporary_directory.h"
#include "tests/wire/packet_builder.h"

namespace overlay::fabric {
namespace {

using namespace std::chrono_literals;

class VhostUserAttachmentTest : public ::testing::Test {
 protected:
  void start_fabric(int ring_wait_ms) {
    fabric_.emplace(
        parse_config(
            {{"version", 1},
             {"control_socket", ""},
             {"output_directory", get_path("")},
             {"thread_count", 2},
             {"ring_size", 16},
             {"ring_wait_ms", ring_wait_ms},
             {"endpoints",
              {{{"name", "a"}, {"address", "10.0.0.1"}, {"vhost_user_socket", get_path("a")}},
               {{"name", "b"}, {"address", "10.0.0.2"}, {"vhost_user_socket", get_path("b")}}}}}),
        [](const nlohmann::json&) {});
  }

  std::string get_path(const char* name) const { return directory_.get_path() / name; }

  std::unique_ptr<io::Port> start_backend(const char* name) {
    auto backend = io::create_vhost_user_port(get_path(name), 2);
    backend->start(poller_, {});
    return backend;
  }

  void wait_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (!condition()) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      poller_.dispatch_events(100us);
    }
  }

  void send_packet(uint8_t number) {
    const auto frame =
        testing::PacketBuilder(50, number).add_udp().add_ipv4().add_ethernet().build();
    const wire::Bytes bytes = frame;
    wait_until([&] { return source_->send({&bytes, 1}) == 1; });
  }

  void expect_packet(uint8_t number) {
    wire::Bytes frame;
    ASSERT_NO_FATAL_FAILURE(wait_until([&] { return destination_->receive({&frame, 1}) == 1; }));
    EXPECT_EQ(frame[wire::kEthernetHeaderSize + wire::kOuterHeaderSize], number);
    destination_->release();
  }

  void wait_for_counter(const char* pointer, int expected_count) {
    wait_until([&] {
      return fabric_->execute_command({{"command", "get_counters"}})["counters"].at(
                 nlohmann::json::json_pointer(pointer)) == expected_count;
    });
  }

  common::TemporaryDirectory directory_;
  io::Poller poller_;
  std::unique_ptr<io::Port> source_ = start_backend("a");
  std::unique_ptr<io::Port> destination_;
  std::optional<Fabric> fabric_;
};

TEST_F(VhostUserAttachmentTest, PacketsWaitInOrderForALateAndSlowHost) {
  start_fabric(600'000);
  for (int number = 0; number < 200; ++number) {
    send_packet(number);
  }
  destination_ = start_backend("b");
  for (int number = 0; number < 200 && !HasFailure(); ++number) {
    expect_packet(number);
  }
}

TEST_F(VhostUserAttachmentTest, PacketForAnAbsentHostExpires) {
  start_fabric(10);
  send_packet(1);
  wait_for_counter("/dropped/undeliverable", 1);
}

TEST_F(VhostUserAttachmentTest, RestartedHostGetsNothingFromTheOldRing) {
  destination_ = start_backend("b");
  start_fabric(600'000);
  send_packet(1);
  wait_for_counter("/delivered_packets", 1);
  destination_->stop();
  destination_.reset();
  destination_ = start_backend("b");
  wait_until([&] { return destination_->get_guest_state() == datapath::GuestState::kAttached; });
  send_packet(2);
  expect_packet(2);
}

}  // namespace
}  // namespace overlay::fabric

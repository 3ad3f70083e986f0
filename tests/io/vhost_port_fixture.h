#pragma once

#include <gmock/gmock.h>

#include "tests/io/test_guest.h"

namespace overlay::testing {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using vhost::kReceiveQueue;
using vhost::kTransmitQueue;
using vhost::Request;

/// A started port with an attached guest.
class VhostPortTest : public ::testing::Test {
 protected:
  explicit VhostPortTest(uint64_t features = TestGuest::kModernFeatures)
      : guest_(poller_, features) {
    restart_port();
  }

  void start_port() {
    port_->start(poller_, {[this] { ++readable_count_; }, [this] { ++state_change_count_; }});
  }

  /// Discards the port as a crash would, and reconnects the guest to a new one.
  void restart_port() {
    port_ = io::create_vhost_user_port(socket_path_, kSourceMac);
    start_port();
    guest_.attach_device(socket_path_);
  }

  void expect_forwarding() {
    guest_.transmit_frame(frame_);
    EXPECT_THAT(receive_batch(*port_), ElementsAre(frame_));
    guest_.post_buffers(1);
    EXPECT_EQ(send_batch(*port_, {frame_}), 1);
    EXPECT_THAT(guest_.take_received_frames(), ElementsAre(frame_));
  }

  const Buffer frame_ = make_frame(200, 77);
  TemporaryDirectory directory_;
  std::filesystem::path socket_path_ = directory_ / "port.sock";
  io::Poller poller_;
  std::unique_ptr<io::Port> port_;
  TestGuest guest_;
  int readable_count_ = 0;
  int state_change_count_ = 0;
};

}  // namespace overlay::testing

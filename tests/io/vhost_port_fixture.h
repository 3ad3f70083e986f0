#pragma once

#include <gmock/gmock.h>

#include "io/vhost/port.h"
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
  explicit VhostPortTest(uint64_t features = TestGuest::kModernFeatures, uint32_t pair_count = 1)
      : guest_(poller_, features, pair_count),
        offers_offloads_(
            (features & (vhost::kTransmitOffloadFeatures | vhost::kReceiveOffloadFeatures)) != 0) {
    restart_port();
  }

  void start_port() {
    port_->start(poller_, {[this] { ++readable_count_; }, [this] { ++state_change_count_; }});
  }

  /// Discards the port as a crash would, and reconnects the guest to a new one.
  void restart_port() {
    port_ = io::create_vhost_user_port(socket_path_, kSourceMac);
    if (offers_offloads_) {
      static_cast<vhost::VhostUserPort&>(*port_).offer_offloads();
    }
    start_port();
    guest_.attach_device(socket_path_);
  }

  void hand_over_port() {
    port_->stop();
    std::unique_ptr<io::Port> successor = io::import_vhost_user_port(port_->export_device());
    successor->import_position(port_->export_position());
    port_ = std::move(successor);
    start_port();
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
  bool offers_offloads_;
  int readable_count_ = 0;
  int state_change_count_ = 0;
};

}  // namespace overlay::testing

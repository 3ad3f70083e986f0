// DPDK's virtio-user driver, an independent front end, echoes what a port sends it.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "common/file.h"
#include "tests/io/support.h"

namespace overlay::testing {
namespace {

struct Variant {
  const char* name;
  const char* device_options;
  const char* testpmd_options;
  size_t max_frame_size;
};

class TestpmdTest : public ::testing::TestWithParam<Variant> {};

TEST_P(TestpmdTest, EchoesEveryFrameInOrderAcrossAHandover) {
  const TemporaryDirectory directory;
  io::Poller poller;
  auto port = io::create_vhost_user_port(directory / "port.sock", kSourceMac);
  port->start(poller, {});
  constexpr size_t kBurstSize = 32;
  const int cpu = ::sched_getcpu();
  const std::string command = fmt::format(
      "XDG_RUNTIME_DIR={0} RUNTIME_DIRECTORY={0} exec dpdk-testpmd --lcores=0@{1},1@{1} --no-pci "
      "--no-huge -m 256 --no-shconf --no-telemetry --vdev net_virtio_user0,path={0}/port.sock,{2} "
      "-- --total-num-mbufs=4096 --no-flush-rx --forward-mode=io --tx-first --burst={4} {3} "
      ">{0}/log 2>&1",
      (directory / "").string(), cpu, GetParam().device_options, GetParam().testpmd_options,
      kBurstSize);
  // testpmd exits when its standard input closes, and needs the port to answer until then.
  const auto close_testpmd = [&](FILE* input) {
    port.reset();
    ::pclose(input);
  };
  const std::unique_ptr<FILE, decltype(close_testpmd)> testpmd(::popen(command.c_str(), "we"),
                                                               close_testpmd);

  // DPDK's driver discards what it receives while it starts. Its own first burst follows that.
  size_t burst_count = 0;
  wait_until(poller, [&] { return (burst_count += receive_batch(*port).size()) >= kBurstSize; });
  ASSERT_EQ(burst_count, kBurstSize) << common::read_file(directory / "log");

  constexpr uint32_t kFrameCount = 5000;
  const auto get_frame = [](uint32_t index) {
    return make_frame(60 + index * 37 % (GetParam().max_frame_size - 59), index);
  };
  uint32_t sent_count = 0;
  uint32_t received_count = 0;
  bool is_handed_over = false;
  const bool is_complete = wait_until(poller, [&] {
    // The window fits the rings, so that testpmd drops nothing.
    while (sent_count < std::min(kFrameCount, received_count + 32) &&
           send_batch(*port, {get_frame(sent_count)}) == 1) {
      ++sent_count;
    }
    for (const Buffer& frame : receive_batch(*port)) {
      EXPECT_TRUE(frame == get_frame(received_count++)) << received_count;
    }
    if (received_count > kFrameCount / 2 && !std::exchange(is_handed_over, true)) {
      port = io::import_vhost_user_port(port->export_device());
      port->start(poller, {});
    }
    return received_count >= kFrameCount || HasFailure();
  });
  EXPECT_TRUE(is_complete) << received_count << " of " << sent_count << " frames returned\n"
                           << common::read_file(directory / "log");
}

INSTANTIATE_TEST_SUITE_P(
    Rings, TestpmdTest,
    ::testing::Values(Variant{"InOrder", "in_order=1,mrg_rxbuf=1", "", 1514},
                      Variant{"Plain", "in_order=0,mrg_rxbuf=0", "", 1514},
                      Variant{"Jumbo", "in_order=0,mrg_rxbuf=1,queue_size=1024",
                              "--max-pkt-len=9018 --enable-scatter --tx-offloads=0x8000", 9000}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace overlay::testing

#include "daemon/event_stream.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "common/unix_socket.h"
#include "tests/common/temporary_directory.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

class EventStreamTest : public ::testing::Test {
 protected:
  void publish_events(uint32_t event_count, uint32_t vni = 1) {
    for (uint32_t index = 0; index < event_count; ++index) {
      stream_.queue_event(format_too_big_event(
          {.vm = {vni, 2}, .frame_size = next_number_++, .header_size = 128}, "web"));
    }
    stream_.write_queues();
  }

  void run_loop_once() {
    EventLoop::Timer timer(loop_, [] {});
    timer.start(2ms);
    loop_.run_once();
  }

  /// Reads until the stream has accounted for every published event, checks that each is delivered
  /// or counted at its position, and returns the number that were lost.
  uint64_t read_events(const common::FileDescriptor& socket, uint64_t position = 0) {
    uint64_t lost_count = 0;
    std::string text;
    const protocol::Time deadline = get_monotonic_time() + 60s;
    while (position < next_number_ && get_monotonic_time() < deadline) {
      run_loop_once();
      std::array<char, 65536> buffer;
      const ssize_t size = ::recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      text.append(buffer.data(), std::max<ssize_t>(size, 0));
      for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
        const auto event = nlohmann::json::parse(text.substr(0, end));
        if (event["type"] == "lost") {
          lost_count += event["count"].get<uint64_t>();
          position += event["count"].get<uint64_t>();
        } else {
          EXPECT_EQ(event["frame_size"], position++);
        }
      }
    }
    EXPECT_EQ(position, next_number_);
    return lost_count;
  }

  common::TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "events.sock";
  EventLoop loop_;
  EventStream stream_{loop_, common::listen_unix(path_, SOCK_STREAM | SOCK_NONBLOCK),
                      directory_.get_path()};
  uint32_t next_number_ = 0;
};

TEST_F(EventStreamTest, EventsWithoutSubscriberGoToNextOne) {
  publish_events(3);
  EXPECT_EQ(read_events(common::connect_unix(path_)), 0U);
  run_loop_once();
  publish_events(2);
  EXPECT_EQ(read_events(common::connect_unix(path_), 3), 0U);
}

TEST_F(EventStreamTest, StalledSubscriberIsToldItsLossAndDelaysNoOther) {
  const common::FileDescriptor stalled = common::connect_unix(path_);
  const common::FileDescriptor reading = common::connect_unix(path_);
  run_loop_once();
  for (int round = 0; round < 4; ++round) {
    const uint32_t position = next_number_;
    publish_events(5000);
    EXPECT_EQ(read_events(reading, position), 0U);
  }
  EXPECT_GT(read_events(stalled), 0U);
}

class EventStreamRestartTest : public EventStreamTest {
 protected:
  /// Returns a subscriber of a stream that has only the file in common with `stream_`.
  common::FileDescriptor subscribe_after_restart() {
    const std::filesystem::path path = directory_.get_path() / "next.sock";
    next_stream_.emplace(loop_, common::listen_unix(path, SOCK_STREAM | SOCK_NONBLOCK),
                         directory_.get_path());
    next_stream_->load_events();
    return common::connect_unix(path);
  }

  std::optional<EventStream> next_stream_;
};

TEST_F(EventStreamRestartTest, QueuedEventsAndTheirOverflowSurviveAStop) {
  publish_events(20'000);
  stream_.save_events();
  EXPECT_LT(read_events(subscribe_after_restart()), 15'000U);
}

TEST_F(EventStreamRestartTest, ACrashCountsOnlyTheUnsentEventsAsLost) {
  publish_events(3);
  read_events(common::connect_unix(path_));
  run_loop_once();
  publish_events(5);
  EXPECT_EQ(read_events(subscribe_after_restart(), 3), 5U);
}

TEST_F(EventStreamRestartTest, ALineThatAStopCutsOffIsSentAgainWhole) {
  const common::FileDescriptor stalled = common::connect_unix(path_);
  run_loop_once();
  publish_events(5000);
  stream_.save_events();
  std::string text(size_t{4} << 20, '\0');
  text.resize(::recv(stalled.get(), text.data(), text.size(), MSG_DONTWAIT | MSG_PEEK));
  EXPECT_EQ(read_events(subscribe_after_restart(), std::ranges::count(text, '\n')), 0U);
}

TEST_F(EventStreamTest, HalfClosedSubscriberKeepsReceiving) {
  const common::FileDescriptor socket = common::connect_unix(path_);
  ::shutdown(socket.get(), SHUT_WR);
  run_loop_once();
  run_loop_once();
  publish_events(1);
  EXPECT_EQ(read_events(socket), 0U);
}

TEST_F(EventStreamTest, AFloodLeavesRoomForAnotherNetwork) {
  publish_events(30'000, 2);
  publish_events(30'000, 3);
  const common::FileDescriptor socket = common::connect_unix(path_);
  publish_events(300);
  std::string text;
  const protocol::Time deadline = get_monotonic_time() + 60s;
  while (text.find(R"("frame_size":60299)") == std::string::npos &&
         get_monotonic_time() < deadline) {
    run_loop_once();
    std::array<char, 1 << 18> buffer;
    const ssize_t size = ::recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    text.append(buffer.data(), std::max<ssize_t>(size, 0));
  }
  for (int number = 60'000; number < 60'300; ++number) {
    text.erase(0, text.find(R"("frame_size":)" + std::to_string(number)));
    ASSERT_FALSE(text.empty()) << number;
  }
}

TEST_F(EventStreamTest, EventsThatASubscriberLeftUnreadCountAsLost) {
  for (const uint32_t event_count : {3, 2000}) {
    const uint32_t position = next_number_;
    common::FileDescriptor first = common::connect_unix(path_);
    run_loop_once();
    publish_events(event_count);
    first.reset();
    stream_.write_queues();
    run_loop_once();
    EXPECT_GT(read_events(common::connect_unix(path_), position), 0U);
    run_loop_once();
  }
}

TEST_F(EventStreamTest, AHandoverPassesOnlyTheLatestEventsInItsPause) {
  const common::FileDescriptor socket = common::connect_unix(path_);
  run_loop_once();
  publish_events(5000);
  admin::FrozenState state;
  DescriptorList descriptors;
  stream_.prepare_export(state, descriptors);
  stream_.queue_event(format_too_big_event({.frame_size = next_number_++}, "web"));
  stream_.export_queues(state, descriptors);
  EXPECT_LT(state.ByteSizeLong(), 500U);

  std::destroy_at(&stream_);
  std::construct_at(&stream_, loop_,
                    common::listen_unix(directory_.get_path() / "new.sock", SOCK_STREAM),
                    directory_.get_path());
  stream_.import_queues(state, descriptors);
  stream_.write_queues();
  EXPECT_EQ(read_events(socket), 0U);
}

TEST(WorkerNotificationsTest, AFloodLeavesRoomForAnotherNetwork) {
  WorkerNotifications notifications([] {}, [] {});
  for (int index = 0; index < 100'300; ++index) {
    notifications.add_too_big_event({.vm = {index < 100'000 ? 2U : 1U, 2}});
  }
  const WorkerNotifications::Batch batch = notifications.take_batch();
  EXPECT_EQ(std::ranges::count(batch.too_big_events, 1U,
                               [](const TooBigEvent& event) { return event.vm.vni; }),
            300);
  EXPECT_EQ(batch.too_big_events.size() + batch.lost_event_count, 100'300U);
}

TEST(EventFormatTest, NameStaysText) {
  const std::string name = "a\"\n{}\\";
  const auto event = nlohmann::json::parse(
      format_too_big_event({.vm = {7, 0x02}, .header_size = 2, .headers = {0x0A, 0xFF}}, name));
  EXPECT_EQ(event["vm"], name);
  EXPECT_EQ(event["mac"], "00:00:00:00:00:02");
  EXPECT_EQ(event["headers"], "0aff");
  EXPECT_FALSE(event.contains("suspected"));
  EXPECT_EQ(nlohmann::json::parse(format_too_big_event({.is_suspected = true}, name))["suspected"],
            true);
}

}  // namespace
}  // namespace overlay::daemon

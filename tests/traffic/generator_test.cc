// Runs the generator against a switch made of two of the product's vhost-user ports.
#include "lab/traffic/generator.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <thread>

#include "common/unix_socket.h"
#include "io/factory.h"
#include "lab/traffic/record_file.h"
#include "tests/traffic/two_vm_plan.h"

namespace overlay::traffic {
namespace {

using namespace std::chrono_literals;

/// Forwards from the first port to the second, and holds what that one does not accept.
class TwoPortSwitch {
 public:
  TwoPortSwitch(const std::filesystem::path& input, const std::filesystem::path& output)
      : input_(io::create_vhost_user_port(input, 2)),
        output_(io::create_vhost_user_port(output, 4)) {
    input_->start(poller_, {});
    output_->start(poller_, {});
  }
  ~TwoPortSwitch() {
    input_->stop();
    output_->stop();
  }

  void forward_frames() {
    if (is_paused) {
      std::this_thread::sleep_for(1ms);
      return;
    }
    poller_.dispatch_events(1ms);
    std::array<wire::Bytes, 64> frames;
    while (const size_t count = is_reading ? input_->receive(frames) : 0) {
      for (const wire::Bytes frame : std::span(frames).first(count)) {
        held_frames.emplace_back(frame.begin(), frame.end());
      }
      input_->release();
    }
    while (!held_frames.empty() &&
           output_->send(std::array{wire::Bytes(held_frames.front())}) == 1) {
      held_frames.pop_front();
    }
  }

  bool is_reading = true;
  bool is_paused = false;
  std::deque<std::vector<uint8_t>> held_frames;

 private:
  io::Poller poller_;
  std::unique_ptr<io::Port> input_;
  std::unique_ptr<io::Port> output_;
};

class GeneratorTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string directory = testing::TempDir() + "traffic-XXXXXX";
    ASSERT_NE(::mkdtemp(directory.data()), nullptr);
    directory_ = directory;
    Json document = make_two_vm_document();
    for (const std::string_view kind : kFrameKindNames) {
      add_stream(
          document,
          {{"kind", kind}, {"fps", 300}, {"flows", 50}, {"burst", 3}, {"sweep", {60, 1600}}});
    }
    plan_ = parse_plan(document);
    generator_.emplace(plan_, GeneratorOptions{directory_ / "control", directory_ / "result"});
    thread_ = std::jthread([this] { generator_->run_until_finished(); });
    control_.emplace(common::connect_unix(directory_ / "control"));
    attach_guest("a");
    attach_guest("b");
    restart_switch();
    wait_until([](const Json& status) { return status["connected"] == 2; });
    send_command({{"command", "start"}, {"origin_ns", ReferenceClock(0).now()}});
    wait_for_more("frames_received", 200);
  }

  void TearDown() override {
    if (std::filesystem::exists(directory_ / "control") && !is_finished_) {
      send_command({{"command", "finish"}});
    }
    thread_.join();
    std::filesystem::remove_all(directory_);
  }

  void restart_switch() { switch_.emplace(directory_ / "a", directory_ / "b"); }

  Json send_command(const Json& command) {
    common::write_all(control_->get_socket(), command.dump() + "\n", "control socket");
    while (true) {
      switch_ ? switch_->forward_frames() : std::this_thread::sleep_for(1ms);
      control_->read_input();
      if (const auto line = control_->take_line()) {
        return Json::parse(*line);
      }
    }
  }

  void attach_guest(const std::string& vm, Json port = Json::object()) {
    port.update({{"vm", vm}, {"host", "h0"}, {"socket", directory_ / vm}});
    ASSERT_EQ(send_command({{"command", "attach"}, {"ports", Json::array({port})}})["ok"], true);
  }

  Json get_status() { return send_command({{"command", "get_status"}}); }

  void wait_until(const std::function<bool(const Json&)>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!condition(get_status())) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << get_status();
    }
  }

  void wait_for_more(const char* counter, uint64_t count) {
    const uint64_t target = get_status()[counter].get<uint64_t>() + count;
    wait_until([&](const Json& status) { return status[counter] >= target; });
  }

  /// Expects that every frame that was sent arrives once, intact and in order.
  void finish_without_loss() {
    wait_for_more("frames_received", 200);
    send_command({{"command", "stop"}});
    wait_until(
        [](const Json& status) { return status["frames_received"] == status["frames_sent"]; });
    EXPECT_EQ(get_status()["violations"], 0);
    is_finished_ = send_command({{"command", "finish"}})["ok"];
    const auto record = read_record_file<records::GuestRecord>(directory_ / "result");
    EXPECT_EQ(record.receptions_size(), kFrameKindNames.size());
  }

  std::filesystem::path directory_;
  Plan plan_;
  std::optional<Generator> generator_;
  std::jthread thread_;
  std::optional<LineReader> control_;
  std::optional<TwoPortSwitch> switch_;
  bool is_finished_ = false;
};

TEST_F(GeneratorTest, GuestsReconnectAndKeepTheFramesQueuedMeanwhile) {
  wait_until([&](const Json&) { return switch_->held_frames.empty(); });
  switch_.reset();
  wait_for_more("frames_skipped", 10);
  restart_switch();
  finish_without_loss();
}

TEST_F(GeneratorTest, MovedSenderTakesItsUnsentFramesAlong) {
  switch_->is_reading = false;
  wait_for_more("frames_sent", 50);
  const Json reply = send_command({{"command", "detach"}, {"vm", "a"}});
  wait_until([&](const Json&) { return switch_->held_frames.empty(); });
  restart_switch();
  attach_guest("a", {{"state", reply.at("state")}});
  finish_without_loss();
}

TEST_F(GeneratorTest, MovedSenderLeavesItsFramesWithABackendThatDoesNotStop) {
  switch_->is_paused = true;
  wait_for_more("frames_sent", 50);
  const Json reply = send_command({{"command", "detach"}, {"vm", "a"}});
  std::string bytes;
  records::GuestState state;
  ASSERT_TRUE(absl::Base64Unescape(reply.at("state").get<std::string>(), &bytes) &&
              state.ParseFromString(bytes));
  EXPECT_EQ(state.unsent_frames_size(), 0);
}

TEST_F(GeneratorTest, MovedReceiverContinuesAtItsRingPosition) {
  const Json reply = send_command({{"command", "detach"}, {"vm", "b"}});
  wait_for_more("frames_sent", 50);
  attach_guest("b", {{"state", reply.at("state")}});
  finish_without_loss();
}

TEST_F(GeneratorTest, StalledGuestReadsNothingUntilItResumes) {
  send_command({{"command", "stall"}, {"vm", "b"}});
  const Json received_count = get_status()["frames_received"];
  wait_until([&](const Json&) { return switch_->held_frames.size() > 100; });
  EXPECT_EQ(get_status()["frames_received"], received_count);
  send_command({{"command", "unstall"}, {"vm", "b"}});
  finish_without_loss();
}

TEST_F(GeneratorTest, InvalidCommandsAreRefusedAndChangeNothing) {
  const std::vector<std::pair<const char*, const char*>> cases = {
      {R"({"command": "dance"})", "'dance' is not a command"},
      {R"({"command": "stall", "vm": "z"})", "is not in the plan"},
      {R"({"command": "start", "origin_ns": 1})", "already started"},
      {R"({"command": "attach", "ports": [{"vm": "a", "host": "h0"}]})", "already attached"},
      {"[]", "must be an object"},
  };
  for (const auto& [command, message] : cases) {
    EXPECT_THAT(send_command(Json::parse(command)).value("error", ""), testing::HasSubstr(message));
  }
  finish_without_loss();
}

}  // namespace
}  // namespace overlay::traffic

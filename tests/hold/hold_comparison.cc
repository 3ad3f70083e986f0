// Measures a format switch under one gapless flow, in virtual time.
// Usage: hold-comparison MIN_DELAY_US MAX_DELAY_US CONTROL_LOSS RESTART_RECEIVER
#include <cstdio>
#include <map>
#include <random>

#include "datapath/engine.h"

using namespace overlay;
using namespace overlay::datapath;
using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

namespace {

constexpr wire::MacAddress kMacBase = 0x020000000000;

struct Packet {
  InboundPacket header;
  std::vector<uint8_t> payload;
};

struct World : Clock, EngineObserver {
  Time now() override { return time; }
  void on_too_big(VmKey, wire::Bytes, uint32_t, uint32_t) override {}
  void on_guest_arrived(VmKey) override {}
  void on_redirect(uint32_t, const InboundPacket&) override {}

  Time time{10s};
  std::mt19937_64 random;
  double control_loss = 0;
  Duration delays[2][wire::kLaneCount][wire::kFormatCount];
  std::multimap<Time, Packet> in_flight[2];
  std::vector<Time> sent_at;
  std::vector<Duration> path_delays;
  std::vector<std::pair<Time, Duration>> extra_delays;
  std::optional<Time> switched_at;
  uint32_t newest_sequence = 0;
  size_t reordered_count = 0;
};

struct Host : Uplink, Port {
  Host(World& world, int index) : world(world), index(index) {}

  void start(schema::Stage stage) {
    engine =
        std::make_unique<Engine>(EngineConfig{.address = index + 1U,
                                              .codecs = {&wire::kVxlanCodec, &wire::kGeneveCodec},
                                              .control_keys = {{}},
                                              .incarnation = world.random()},
                                 world, *this, world);
    schema::TableUpdate tables;
    tables.add_networks()->set_vni(1);
    for (uint32_t address : {1, 2}) {
      tables.add_hosts()->set_address(address);
      schema::Vm& vm = *tables.add_vms();
      vm.set_vni(1);
      vm.set_mac(kMacBase + address);
      vm.set_host_address(address);
    }
    engine->apply_tables(tables);
    engine->attach_port({1, kMacBase + index + 1}, *this);
    set_stage(stage);
  }
  void set_stage(schema::Stage stage) {
    schema::Assignment assignment;
    assignment.set_stage(stage);
    engine->set_assignment(assignment);
  }

  size_t receive(std::span<InboundPacket> packets) override {
    auto& queue = world.in_flight[index];
    if (queue.empty() || queue.begin()->first > world.time) {
      return 0;
    }
    current = std::move(queue.extract(queue.begin()).mapped());
    packets[0] = current.header;
    packets[0].payload = current.payload;
    return 1;
  }
  size_t send(std::span<const OutboundPacket> packets) override {
    for (const OutboundPacket& packet : packets) {
      const Duration delay = world.delays[index][packet.lane][packet.format];
      if (wire::load_big_endian<uint32_t>(&packet.header[4]) >> 8 != wire::kManagementVni) {
        world.path_delays[wire::load_big_endian<uint32_t>(&packet.body[2])] = delay;
        if (packet.format == wire::kGeneve && !world.switched_at) {
          world.switched_at = world.time;
        }
      } else if (std::bernoulli_distribution(world.control_loss)(world.random)) {
        continue;
      }
      Packet copy{{{}, index + 1U, uint16_t(wire::kFirstLanePort + packet.lane), packet.format, 0},
                  {packet.header.begin(), packet.header.begin() + packet.header_size}};
      copy.payload.insert(copy.payload.end(), packet.body.begin(), packet.body.end());
      world.in_flight[1 - index].emplace(world.time + delay, std::move(copy));
    }
    return 0;
  }
  void release() override {}
  std::span<const UplinkError> receive_errors() override { return {}; }
  uint64_t mark_backlog() override { return 0; }
  bool is_backlog_read(uint64_t) const override { return true; }

  size_t receive(std::span<wire::Bytes> frames) override {
    wire::store_mac(&frame[0], kMacBase + 2);
    wire::store_mac(&frame[6], kMacBase + 1);
    wire::store_big_endian<uint32_t>(&frame[14], world.sent_at.size());
    world.sent_at.push_back(world.time);
    world.path_delays.emplace_back();
    frames[0] = frame;
    return 1;
  }
  size_t send(std::span<const wire::Bytes> frames) override {
    for (wire::Bytes received : frames) {
      const auto sequence = wire::load_big_endian<uint32_t>(&received[14]);
      world.reordered_count += sequence < world.newest_sequence ? 1 : 0;
      world.newest_sequence = std::max(world.newest_sequence, sequence);
      world.extra_delays.emplace_back(
          world.sent_at[sequence],
          world.time - world.sent_at[sequence] - world.path_delays[sequence]);
    }
    return frames.size();
  }
  GuestState get_guest_state() const override { return GuestState::kAttached; }

  World& world;
  int index;
  Packet current;
  std::array<uint8_t, 64> frame = {};
  std::unique_ptr<Engine> engine;
};

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  std::vector<Duration> extra_delays;
  int reordered_switch_count = 0;
  for (int seed = 0; seed < 300; ++seed) {
    World world;
    world.random.seed(seed);
    std::uniform_int_distribution draw_delay(std::stoi(arguments[1]) / 10,
                                             std::stoi(arguments[2]) / 10);
    for (Duration& delay :
         std::span(&world.delays[0][0][0], 2 * wire::kLaneCount * wire::kFormatCount)) {
      delay = draw_delay(world.random) * 10us;
    }
    Host hosts[] = {{world, 0}, {world, 1}};
    hosts[0].start(schema::STAGE_EXPANDED);
    hosts[1].start(schema::STAGE_EXPANDED);
    world.time += 3s;
    const Time command_at = world.time + 100ms;
    for (; !world.switched_at || world.time < *world.switched_at + 300ms; world.time += 10us) {
      if (world.time == command_at) {
        hosts[0].set_stage(schema::STAGE_SWITCHED);
        world.control_loss = std::stod(arguments[3]);
      }
      if (std::stoi(arguments[4]) != 0 && world.switched_at == world.time - 10us) {
        hosts[1].start(schema::STAGE_EXPANDED);
      }
      hosts[0].engine->poll_port(0);
      for (Host& host : hosts) {
        while (host.engine->poll_uplink() != 0) {
        }
        if (host.engine->get_next_deadline() <= world.time) {
          host.engine->run_timers();
        }
      }
    }
    reordered_switch_count += world.reordered_count != 0 ? 1 : 0;
    for (const auto& [sent_at, delay] : world.extra_delays) {
      if (sent_at >= command_at && std::chrono::abs(sent_at - *world.switched_at) < 50ms) {
        extra_delays.push_back(delay);
      }
    }
  }
  std::ranges::sort(extra_delays);
  std::printf("extra delay p99.9 %ld us, max %ld us; %d of 300 switches reordered\n",
              extra_delays[extra_delays.size() * 999 / 1000] / 1us, extra_delays.back() / 1us,
              reordered_switch_count);
}

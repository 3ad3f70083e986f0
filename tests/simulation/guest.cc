#include "tests/simulation/guest.h"

#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

constexpr size_t kTransmitQueueSize = 128;
/// Outer IPv4, UDP, a tunnel header without options, and the inner Ethernet header.
constexpr int kMinOverhead = 50;

}  // namespace

Guest::Guest(World& world, int vm) : world_(world), vm_(vm) {
  world.history.guest_host[vm] = Timeline<int>(world.fleet.vms[vm].initial_host);
}

int Guest::get_host() const { return world_.history.guest_host[vm_].get_value(); }

void Guest::set_host(int host) {
  world_.scheduler.trace("vm{} now runs on h{}", vm_, host);
  const int previous_host = get_host();
  world_.history.guest_host[vm_].set_value(world_.scheduler.now(), host);
  for (int affected_host : {previous_host, host}) {
    if (affected_host != kNoHost) {
      world_.hosts[affected_host]->on_guest_state_changed(vm_);
    }
  }
}

void Guest::migrate(int host) {
  Scheduler& scheduler = world_.scheduler;
  const Duration delay = scheduler.random.draw_duration(100us, 20ms);
  is_migrating_ = true;
  scheduler.run_after(delay, [this] { set_host(kNoHost); });
  scheduler.run_after(delay + scheduler.random.draw_duration(10us, 300ms), [this, host] {
    is_migrating_ = false;
    set_host(host);
    world_.start_bursts(host);
  });
}

void Guest::stop_run() {
  transmit_queue.clear();
  set_host(kNoHost);
}

bool Guest::is_stalled() const { return world_.history.is_guest_stalled[vm_].get_value(); }

void Guest::stall(Duration duration) {
  Timeline<bool>& timeline = world_.history.is_guest_stalled[vm_];
  timeline.set_value(world_.scheduler.now(), true);
  world_.scheduler.run_after(
      duration, [this, &timeline] { timeline.set_value(world_.scheduler.now(), false); });
}

void Guest::run_flow(int flow) {
  Random& random = world_.scheduler.random;
  const Duration duration = random.draw_duration(200ms, 7s);
  if (random.draw_chance(0.2)) {
    start_burst(flow);
  }
  if (random.draw_chance(0.7)) {
    const int frame_count = random.draw_integer(1, 40);
    send_frames(flow, frame_count, duration / frame_count);
  }
  if (world_.has_traffic) {
    world_.scheduler.run_after(duration, [this, flow] { run_flow(flow); });
  }
}

void Guest::start_burst(int flow) {
  Random& random = world_.scheduler.random;
  const int frame_count = random.draw_integer(5, 60);
  send_frames(flow, frame_count, random.draw_duration(20us, 10ms));
}

void Guest::send_frames(int flow, int frame_count, Duration interval) {
  if (!world_.has_traffic) {
    return;
  }
  if (get_host() != kNoHost && transmit_queue.size() < kTransmitQueueSize &&
      world_.delivery_checker.has_free_id()) {
    const size_t packet_size = draw_packet_size(flow);
    const FrameId id = world_.delivery_checker.add_frame(flow, packet_size);
    Buffer frame = build_test_frame(world_.fleet, flow, id, packet_size);
    Host& host = *world_.hosts[get_host()];
    if (host.get_classifier() == nullptr || !host.get_classifier()->send_frame(flow, frame)) {
      transmit_queue.push_back(std::move(frame));
      host.on_guest_frame(vm_);
    }
  }
  if (frame_count > 1) {
    world_.scheduler.run_after(interval,
                               [=, this] { send_frames(flow, frame_count - 1, interval); });
  }
}

size_t Guest::draw_packet_size(int flow) {
  Random& random = world_.scheduler.random;
  const FlowSpec& spec = world_.fleet.flows[flow];
  if (!random.draw_chance(spec.large_frame_share)) {
    return random.draw_integer(46, 120);
  }
  if (random.draw_chance(0.5)) {
    return random.draw_integer(1000, world_.fleet.underlay_mtu);
  }
  // Within one byte of a real limit, with or without the tag option.
  const int peer =
      spec.destination_vm == kBroadcast ? 0 : world_.fleet.vms[spec.destination_vm].initial_host;
  const uint32_t mtu =
      random.draw_element(world_.underlay.get_link(get_host(), peer).routes).mtu.get_value();
  const int option_size = 4 + 4 * world_.fleet.vms[vm_].tag_history.back().size();
  const int overhead = kMinOverhead + random.draw_choice({0, option_size});
  return mtu - overhead + random.draw_integer(-1, 1);
}

bool GuestPort::has_frames() const {
  const Guest& guest = *world_.guests[vm_];
  const Classifier* classifier = world_.hosts[host_]->get_classifier();
  return guest.get_host() == host_ && !guest.transmit_queue.empty() &&
         (classifier == nullptr || !classifier->has_unsent_frames(vm_));
}

size_t GuestPort::receive(std::span<wire::Bytes> frames) {
  std::deque<Buffer>& queue = world_.guests[vm_]->transmit_queue;
  size_t count = 0;
  for (; count < frames.size() && has_frames(); ++count) {
    frames[count] = taken_frames_.emplace_back(std::move(queue.front()));
    queue.pop_front();
    const FrameId id = read_frame_id(frames[count]);
    world_.delivery_checker.on_frame_taken(host_, id);
    world_.filter_checker.on_frame_taken(vm_, id);
  }
  return count;
}

size_t GuestPort::send(std::span<const wire::Bytes> frames) {
  const Guest& guest = *world_.guests[vm_];
  if (guest.get_host() != host_ || guest.is_stalled() || frames.empty()) {
    return 0;
  }
  Random& random = world_.scheduler.random;
  const size_t count =
      random.draw_chance(0.02) ? random.draw_integer(0, frames.size()) : frames.size();
  for (wire::Bytes frame : frames.first(count)) {
    world_.delivery_checker.on_guest_received(vm_, frame);
  }
  return count;
}

datapath::GuestState GuestPort::get_guest_state() const {
  return world_.guests[vm_]->get_host() == host_ ? datapath::GuestState::kAttached
                                                 : datapath::GuestState::kDetached;
}

}  // namespace overlay::simulation

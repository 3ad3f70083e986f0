#include "tests/simulation/start_check_driver.h"

#include "tests/simulation/world.h"
#include "wire/control_codec.h"

namespace overlay::simulation {
namespace {

std::vector<datapath::Uplink*> list_uplinks(std::span<const std::unique_ptr<Sockets>> sockets) {
  std::vector<datapath::Uplink*> uplinks(sockets.size());
  std::ranges::transform(sockets, uplinks.begin(), &std::unique_ptr<Sockets>::get);
  return uplinks;
}

datapath::EngineConfig make_start_config(World& world, Host& host) {
  datapath::EngineConfig config = {.address = get_host_address(host.get_index()),
                                   .underlay_mtu = world.fleet.underlay_mtu,
                                   .control_keys = {kControlKey},
                                   .incarnation = world.scheduler.random.draw_bits(),
                                   .worker_count = world.fleet.hosts[host.get_index()].worker_count,
                                   .runtime_record = host.get_runtime_record()};
  for (const wire::Format format : wire::kFormats) {
    config.codecs[format] =
        wire::has_format(host.get_build_formats(), format) ? kAllCodecs[format] : nullptr;
  }
  return config;
}

}  // namespace

StartCheckDriver::StartCheckDriver(World& world, Host& host,
                                   const datapath::StartCheck::Options& options,
                                   std::span<const std::unique_ptr<Sockets>> sockets,
                                   const schema::TableUpdate& snapshot)
    : world_(world),
      host_(host),
      sockets_(sockets),
      formats_(host.get_build_formats() | options.leaving_formats),
      check_(make_start_config(world, host), host.get_clock(), list_uplinks(sockets), snapshot,
             options) {}

void StartCheckDriver::receive_packet(Packet packet) {
  if (wire::TunnelHeader header = {}; wire::kControlCodecs[packet.format]->decode_header(
                                          packet.payload, header) != wire::DecodeResult::kOk) {
    world_.delivery_checker.excuse_packet(packet, "excused: receiver not live");
    return;
  }
  const uint32_t worker = wire::select_receive_worker(get_host_address(packet.source),
                                                      packet.source_port, sockets_.size());
  sockets_[worker]->add_packet(std::move(packet));
  wake();
}

void StartCheckDriver::wake() {
  run_at(world_.scheduler.now() + world_.scheduler.random.draw_duration(1us, 200us));
}

void StartCheckDriver::run_at(Instant time) {
  if (time >= next_poll_) {
    return;
  }
  next_poll_ = time;
  host_.run_in_process(time - world_.scheduler.now(), [weak_driver = weak_from_this()] {
    const std::shared_ptr<StartCheckDriver> driver = weak_driver.lock();
    if (driver && driver->next_poll_ <= driver->world_.scheduler.now()) {
      driver->next_poll_ = kEndOfTime;
      driver->poll_once();
    }
  });
}

void StartCheckDriver::poll_once() {
  const size_t packet_count = check_.poll_uplinks();
  const protocol::Time deadline = check_.get_next_deadline();
  if (packet_count != 0 || deadline <= host_.get_clock().now()) {
    wake();
  } else if (deadline != protocol::kNever) {
    run_at(host_.get_clock().to_instant(deadline));
  }
  host_.start_if_ready();
}

}  // namespace overlay::simulation

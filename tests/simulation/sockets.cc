#include "tests/simulation/sockets.h"

#include "tests/simulation/world.h"

namespace overlay::simulation {

void Sockets::add_packet(Packet packet) {
  std::deque<QueuedPacket>& queue = queues_[packet.format];
  queue.push_back({arrival_count_++, std::move(packet)});
}

void Sockets::add_error(datapath::UplinkError::Kind kind, Packet packet) {
  queued_errors_.push_back({kind, std::move(packet)});
}

bool Sockets::is_readable() const {
  return !queued_errors_.empty() || !is_backlog_read(arrival_count_);
}

bool Sockets::has_frames(int vm) const {
  const auto is_for_vm = [&](const QueuedPacket& queued) {
    const std::optional<FrameId>& id = queued.packet.frame_id;
    return id &&
           world_.fleet.flows[world_.delivery_checker.get_frames()[*id].flow].destination_vm == vm;
  };
  return std::ranges::any_of(
      queues_, [&](const auto& queue) { return std::ranges::any_of(queue, is_for_vm); });
}

std::vector<Packet> Sockets::close_socket(wire::Format format) {
  std::vector<Packet> packets;
  for (QueuedPacket& queued : std::exchange(queues_[format], {})) {
    packets.push_back(std::move(queued.packet));
  }
  std::erase_if(queued_errors_,
                [&](const QueuedError& error) { return error.packet.format == format; });
  return packets;
}

size_t Sockets::receive(std::span<datapath::InboundPacket> packets) {
  Random& random = world_.scheduler.random;
  const size_t max_count = std::min<size_t>(packets.size(), random.draw_choice({1, 4, 64, 64}));
  const size_t first_format = random.draw_integer(0, wire::kFormatCount - 1);
  size_t count = 0;
  for (size_t offset = 0; offset < wire::kFormatCount; ++offset) {
    std::deque<QueuedPacket>& queue = queues_[(first_format + offset) % wire::kFormatCount];
    for (; count < max_count && !queue.empty(); queue.pop_front()) {
      Packet& packet = queue.front().packet;
      world_.scheduler.trace("h{}.{} reads h{} {}/{} frame {}", host_, worker_, packet.source,
                             wire::kFormatInfo[packet.format].name, packet.get_port_index(),
                             packet.frame_id ? int{*packet.frame_id} : -1);
      world_.delivery_checker.on_packet_read(packet);
      packets[count++] = {.payload = taken_packets_.emplace_back(std::move(packet.payload)),
                          .source = get_host_address(packet.source),
                          .source_port = packet.source_port,
                          .format = packet.format};
    }
  }
  return count;
}

size_t Sockets::send(std::span<const datapath::OutboundPacket> packets) {
  for (const datapath::OutboundPacket& packet : packets) {
    Buffer payload(packet.header_size + packet.body.size());
    std::ranges::copy(packet.body,
                      std::copy_n(packet.header.begin(), packet.header_size, payload.begin()));
    if (wire::kOuterHeaderSize + payload.size() > world_.fleet.underlay_mtu) {
      world_.scheduler.fail("P5 silent",
                            "host {} sent a {}-byte UDP payload, which exceeds its link's MTU",
                            host_, payload.size());
    }
    world_.underlay.send_packet(
        {.source = host_,
         .destination = get_host_index(packet.destination),
         .source_port =
             static_cast<uint16_t>(wire::kFirstLanePort + worker_ * wire::kLaneCount + packet.lane),
         .format = packet.format,
         .payload = std::move(payload)});
  }
  return 0;
}

std::span<const datapath::UplinkError> Sockets::receive_errors() {
  taken_errors_ = std::exchange(queued_errors_, {});
  error_views_.clear();
  for (const auto& [kind, packet] : taken_errors_) {
    world_.scheduler.trace("h{}.{} reads ICMP kind {} about h{} {}", host_, worker_,
                           static_cast<int>(kind), packet.destination,
                           wire::kFormatInfo[packet.format].name);
    error_views_.push_back({kind, get_host_address(packet.destination),
                            static_cast<uint8_t>(packet.source_port % wire::kLaneCount),
                            packet.format, packet.payload});
  }
  return error_views_;
}

bool Sockets::is_backlog_read(uint64_t token) const {
  return std::ranges::all_of(queues_, [&](const auto& queue) {
    return queue.empty() || queue.front().arrival_index >= token;
  });
}

}  // namespace overlay::simulation

// One worker's UDP sockets. Each format has its own receive queue, and they are read in any order.
#pragma once

#include <deque>

#include "datapath/uplink.h"
#include "tests/simulation/packet.h"

namespace overlay::simulation {

struct World;

class Sockets final : public datapath::Uplink {
 public:
  Sockets(World& world, int host, uint32_t worker) : world_(world), host_(host), worker_(worker) {}

  void add_packet(Packet packet);
  void add_error(datapath::UplinkError::Kind kind, Packet packet);
  bool is_readable() const;
  /// True if a queue holds a unicast frame for `vm`.
  bool has_frames(int vm) const;
  /// Returns the packets that the socket still held.
  std::vector<Packet> close_socket(wire::Format format);

  size_t receive(std::span<datapath::InboundPacket> packets) override;
  void release() override { taken_packets_.clear(); }
  size_t send(std::span<const datapath::OutboundPacket> packets) override;
  std::span<const datapath::UplinkError> receive_errors() override;
  uint64_t mark_backlog() override { return arrival_count_; }
  bool is_backlog_read(uint64_t token) const override;

 private:
  struct QueuedPacket {
    uint64_t arrival_index;
    Packet packet;
  };
  struct QueuedError {
    datapath::UplinkError::Kind kind;
    Packet packet;
  };

  World& world_;
  int host_;
  uint32_t worker_;
  uint64_t arrival_count_ = 0;
  std::array<std::deque<QueuedPacket>, wire::kFormatCount> queues_;
  std::vector<Buffer> taken_packets_;
  std::vector<QueuedError> queued_errors_;
  std::vector<QueuedError> taken_errors_;
  std::vector<datapath::UplinkError> error_views_;
};

}  // namespace overlay::simulation

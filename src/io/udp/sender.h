#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <bitset>

#include "datapath/uplink.h"
#include "io/udp/lane_socket.h"

namespace overlay::io::udp {

using LaneSockets = std::array<LaneSocket, wire::kLaneCount>;

/// Sends a batch with one sendmmsg() per lane, and one message per run of packets that the kernel
/// can segment. A frame for an unmanaged host has no DF, like the kernel's, because no probe
/// measures its path.
class Sender {
 public:
  /// A larger batch is sent in parts.
  static constexpr size_t kMaxPacketCount = 128;

  /// A receiver's GRO keeps no order between the packets with and without a UDP checksum, and a
  /// classifier sends none. So `omits_checksums` where one may send the same flows. Linux cannot
  /// segment such packets.
  ///
  /// On an adopted host, a run gets the priority and the mark of its first frame. So
  /// `separates_flows` there.
  Sender(wire::Ipv4Address address, const LaneSockets& sockets, bool segmentation_offload,
         bool omits_checksums, bool separates_flows)
      : address_(address),
        sockets_(sockets),
        segmentation_offload_(segmentation_offload && !omits_checksums),
        omits_checksums_(omits_checksums),
        separates_flows_(separates_flows) {}

  /// Returns the number of packets that were dropped.
  size_t send(std::span<const datapath::OutboundPacket> packets);
  /// Makes all sockets set DF and the checksum again, as another process expects.
  void restore_sockets();

 private:
  using Packets = std::span<const datapath::OutboundPacket* const>;

  struct Slot {
    Packets packets;
    sockaddr_in destination;
    alignas(cmsghdr) std::array<char, 3 * CMSG_SPACE(sizeof(int))> control;
  };

  size_t send_lane(Packets packets);
  void set_fragmentable(uint8_t lane, bool is_fragmentable);
  void set_checksum_omitted(uint8_t lane, bool is_omitted);
  size_t count_segments(Packets packets) const;
  static mmsghdr build_message(Packets packets, Slot& slot, iovec* vectors);
  /// Sends a run that the kernel has refused as a whole.
  static size_t send_separately(int socket, Packets packets);
  /// Returns false if the packet is dropped.
  bool send_raw(const LaneSocket& lane, const datapath::OutboundPacket& packet) const;

  wire::Ipv4Address address_;
  const LaneSockets& sockets_;
  bool segmentation_offload_;
  bool omits_checksums_;
  bool separates_flows_;
  /// The lanes whose socket does not set DF.
  std::bitset<wire::kLaneCount> fragmentable_lanes_;
  std::bitset<wire::kLaneCount> unchecked_lanes_;
  std::array<Slot, kMaxPacketCount> slots_;
  std::array<mmsghdr, kMaxPacketCount> messages_;
  std::array<iovec, 2 * kMaxPacketCount> vectors_;
};

}  // namespace overlay::io::udp

#include "io/udp/sender.h"

#include <netinet/udp.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "io/copy.h"
#include "io/socket_option.h"
#include "io/udp/socket.h"
#include "wire/flow_hash.h"
#include "wire/headers.h"
#include "wire/outer_settings.h"
#include "wire/udp_port.h"

namespace overlay::io::udp {
namespace {

using datapath::OutboundPacket;

constexpr size_t kMaxSegmentCount = 64;
constexpr size_t kMaxDatagramSize = 65535 - wire::kOuterHeaderSize;

size_t get_payload_size(const OutboundPacket& packet) {
  return packet.header_size + packet.body.size();
}

/// Of a tenant's packet. It covers the VLAN tags, the DSCP and wire::FlowInfo::hash.
uint64_t hash_flow(const OutboundPacket& packet) {
  // The MAC addresses are in the packet's header.
  constexpr size_t kAddressesSize = 12;
  std::array<uint8_t, 128> frame = {};
  std::copy_n(packet.body.begin(), std::min(packet.body.size(), frame.size() - kAddressesSize),
              &frame[kAddressesSize]);
  const wire::FlowInfo flow = wire::classify_flow(frame);
  uint64_t hash = uint64_t{flow.hash} << 8 | flow.dscp;
  for (const uint8_t byte :
       std::span(frame).first(wire::parse_link_header(frame).size).subspan(kAddressesSize)) {
    hash = wire::mix_bits(hash) + byte;
  }
  return hash;
}

bool have_one_flow(const OutboundPacket& first, const OutboundPacket& second) {
  return std::ranges::equal(std::span(first.header).first(first.header_size),
                            std::span(second.header).first(second.header_size)) &&
         hash_flow(first) == hash_flow(second);
}

template <typename Value>
void append_control(msghdr& message, int level, int type, Value value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof(value));
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  message.msg_controllen += CMSG_SPACE(sizeof(value));
}

/// Returns the length of the prefix that was sent, which is 0 only if the first message is refused.
size_t send_messages(int socket, std::span<mmsghdr> messages) {
  return std::max(::sendmmsg(socket, messages.data(), messages.size(), 0), 0);
}

/// DF is an option of the socket, so each change of it costs two system calls. This moves the runs
/// of one lane and destination that begin with an unleased packet behind all others.
void group_by_fragmentation(std::span<const OutboundPacket*> sorted) {
  std::array<const OutboundPacket*, Sender::kMaxPacketCount> unleased;
  size_t unleased_count = 0;
  size_t leased_count = 0;
  const OutboundPacket* first = nullptr;
  for (const OutboundPacket* packet : sorted) {
    if (first == nullptr || packet->lane != first->lane ||
        packet->destination != first->destination) {
      first = packet;
    }
    (first->is_unleased ? unleased[unleased_count++] : sorted[leased_count++]) = packet;
  }
  std::copy_n(unleased.begin(), unleased_count, sorted.begin() + leased_count);
}

}  // namespace

size_t Sender::send(std::span<const OutboundPacket> packets) {
  size_t drop_count = 0;
  while (!packets.empty()) {
    std::array<const OutboundPacket*, kMaxPacketCount> storage;
    const auto sorted = std::span(storage).first(std::min(packets.size(), storage.size()));
    for (size_t index = 0; index < sorted.size(); ++index) {
      sorted[index] = &packets[index];
    }
    packets = packets.subspan(sorted.size());
    // The address of a packet keeps the order within a lane and destination, across formats too.
    std::ranges::sort(sorted, [](const OutboundPacket* first, const OutboundPacket* second) {
      return std::tie(first->lane, first->destination, first) <
             std::tie(second->lane, second->destination, second);
    });
    group_by_fragmentation(sorted);
    for (auto begin = sorted.begin(); begin != sorted.end();) {
      const auto end = std::find_if(begin, sorted.end(), [&](const OutboundPacket* packet) {
        return packet->lane != (*begin)->lane || packet->is_unleased != (*begin)->is_unleased;
      });
      drop_count += send_lane({begin, end});
      begin = end;
    }
  }
  return drop_count;
}

void Sender::restore_sockets() {
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    set_fragmentable(lane, false);
    set_checksum_omitted(lane, false);
  }
}

void Sender::set_checksum_omitted(uint8_t lane, bool is_omitted) {
  if (unchecked_lanes_[lane] != is_omitted) {
    set_socket_option(sockets_[lane].sender.get(), SOL_SOCKET, SO_NO_CHECK, int{is_omitted});
    unchecked_lanes_[lane] = is_omitted;
  }
}

void Sender::set_fragmentable(uint8_t lane, bool is_fragmentable) {
  if (fragmentable_lanes_[lane] != is_fragmentable) {
    set_socket_option(sockets_[lane].sender.get(), IPPROTO_IP, IP_MTU_DISCOVER,
                      is_fragmentable ? IP_PMTUDISC_DONT : IP_PMTUDISC_PROBE);
    fragmentable_lanes_[lane] = is_fragmentable;
  }
}

size_t Sender::send_lane(Packets packets) {
  const LaneSocket& lane = sockets_[packets[0]->lane];
  if (lane.is_raw()) [[unlikely]] {
    return std::ranges::count_if(
        packets, [&](const OutboundPacket* packet) { return !send_raw(lane, *packet); });
  }
  set_fragmentable(packets[0]->lane, packets[0]->is_unleased);
  set_checksum_omitted(packets[0]->lane, omits_checksums_);
  const int socket = lane.sender.get();
  size_t message_count = 0;
  for (size_t offset = 0; offset < packets.size(); ++message_count) {
    const Packets run = packets.subspan(offset, count_segments(packets.subspan(offset)));
    messages_[message_count] = build_message(run, slots_[message_count], &vectors_[2 * offset]);
    offset += run.size();
  }
  size_t drop_count = 0;
  for (size_t index = 0; index < message_count;) {
    const size_t sent_count = send_messages(socket, {&messages_[index], message_count - index});
    index += sent_count;
    if (sent_count == 0) {
      const Packets run = slots_[index++].packets;
      drop_count += run.size() == 1 ? 1 : send_separately(socket, run);
    }
  }
  return drop_count;
}

size_t Sender::count_segments(Packets packets) const {
  const OutboundPacket& first = *packets[0];
  const size_t segment_size = get_payload_size(first);
  if (!segmentation_offload_ || segment_size == 0) {
    return 1;
  }
  const size_t limit =
      std::min({packets.size(), kMaxSegmentCount, kMaxDatagramSize / segment_size});
  size_t count = 1;
  // Only the last segment may be shorter. A virtual link passes the datagram on whole, and a router
  // then drops all of it if the first segment is too large.
  while (count < limit && get_payload_size(*packets[count - 1]) == segment_size) {
    const OutboundPacket& next = *packets[count];
    if (next.destination != first.destination || next.format != first.format ||
        next.traffic_class != first.traffic_class || get_payload_size(next) > segment_size ||
        (next.is_control && get_payload_size(next) != segment_size) ||
        (separates_flows_ && !(first.is_control && next.is_control) &&
         !have_one_flow(first, next))) {
      break;
    }
    ++count;
  }
  return count;
}

mmsghdr Sender::build_message(Packets packets, Slot& slot, iovec* vectors) {
  const OutboundPacket& first = *packets[0];
  slot.packets = packets;
  slot.destination = make_socket_address(first.destination, wire::get_udp_port(first.format));
  msghdr message = {.msg_name = &slot.destination,
                    .msg_namelen = sizeof(slot.destination),
                    .msg_iov = vectors,
                    .msg_iovlen = 2 * packets.size(),
                    .msg_control = slot.control.data()};
  for (const OutboundPacket* packet : packets) {
    *vectors++ = {const_cast<uint8_t*>(packet->header.data()), packet->header_size};
    *vectors++ = {const_cast<uint8_t*>(packet->body.data()), packet->body.size()};
  }
  const wire::OuterSettings settings = wire::get_outer_settings();
  if (const uint8_t traffic_class = settings.apply_dscp(first.traffic_class); traffic_class != 0) {
    append_control<int>(message, IPPROTO_IP, IP_TOS, traffic_class);
  }
  if (settings.time_to_live != 0) {
    append_control<int>(message, IPPROTO_IP, IP_TTL, settings.time_to_live);
  }
  if (packets.size() > 1) {
    append_control<uint16_t>(message, IPPROTO_UDP, UDP_SEGMENT, get_payload_size(first));
  }
  return {message, 0};
}

size_t Sender::send_separately(int socket, Packets packets) {
  size_t drop_count = 0;
  for (size_t index = 0; index < packets.size(); ++index) {
    Slot slot;
    std::array<iovec, 2> vectors;
    mmsghdr message = build_message(packets.subspan(index, 1), slot, vectors.data());
    drop_count += 1 - send_messages(socket, {&message, 1});
  }
  return drop_count;
}

bool Sender::send_raw(const LaneSocket& lane, const OutboundPacket& packet) const {
  std::vector<uint8_t> bytes(wire::kOuterHeaderSize + get_payload_size(packet));
  const wire::OuterSettings settings = wire::get_outer_settings();
  wire::write_ipv4_header(bytes.data(),
                          {.source = address_,
                           .destination = packet.destination,
                           .total_size = static_cast<uint16_t>(bytes.size()),
                           .traffic_class = settings.apply_dscp(packet.traffic_class),
                           .fragment_field = packet.is_unleased ? uint16_t{0} : wire::kDontFragment,
                           .time_to_live = settings.get_time_to_live()});
  const wire::MutableBytes datagram = std::span(bytes).subspan(wire::kIpv4HeaderSize);
  uint8_t* payload = wire::write_udp_header(
      datagram.data(), lane.port, wire::get_udp_port(packet.format), get_payload_size(packet));
  copy_bytes(copy_bytes(payload, {packet.header.data(), packet.header_size}), packet.body);
  if (!omits_checksums_) {
    wire::Checksum checksum;
    checksum
        .add_ipv4_pseudo_header(address_, packet.destination, wire::kProtocolUdp, datagram.size())
        .add_bytes(datagram);
    wire::store_big_endian(payload - sizeof(uint16_t), wire::finish_udp_checksum(checksum));
  }
  const sockaddr_in destination = make_socket_address(packet.destination, 0);
  return ::sendto(lane.sender.get(), bytes.data(), bytes.size(), 0,
                  reinterpret_cast<const sockaddr*>(&destination), sizeof(destination)) >= 0;
}

}  // namespace overlay::io::udp

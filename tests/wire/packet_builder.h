// Composes test packets layer by layer, innermost first:
//   PacketBuilder(100).add_udp().add_ipv4().add_ethernet().build()
#pragma once

#include <numeric>
#include <vector>

#include "wire/headers.h"

namespace overlay::testing {

using Buffer = std::vector<uint8_t>;

inline constexpr wire::MacAddress kSourceMac = 0x020000000001;
inline constexpr wire::MacAddress kDestinationMac = 0x020000000002;
inline constexpr wire::Ipv4Address kSourceIpv4 = 0x0A000001;
inline constexpr wire::Ipv4Address kDestinationIpv4 = 0x0A000002;
inline constexpr wire::Ipv6Address kSourceIpv6 = {0xFD, 0, 0, 0, 0, 0, 0, 0,
                                                  0,    0, 0, 0, 0, 0, 0, 1};
inline constexpr wire::Ipv6Address kDestinationIpv6 = {0xFD, 0, 0, 0, 0, 0, 0, 0,
                                                       0,    0, 0, 0, 0, 0, 0, 2};

struct Ipv4Fields {
  wire::Ipv4Address source = kSourceIpv4;
  wire::Ipv4Address destination = kDestinationIpv4;
  uint8_t protocol = wire::kProtocolUdp;
  uint8_t traffic_class = 0;
  uint16_t fragment_field = wire::kDontFragment;
  Buffer options = {};
};

struct Ipv6Fields {
  wire::Ipv6Address source = kSourceIpv6;
  wire::Ipv6Address destination = kDestinationIpv6;
  uint8_t next_header = wire::kProtocolUdp;
  uint8_t traffic_class = 0;
};

inline Buffer to_buffer(wire::Bytes bytes) { return {bytes.begin(), bytes.end()}; }

class PacketBuilder {
 public:
  /// Starts with `payload_size` bytes that count up from `first_byte`.
  explicit PacketBuilder(size_t payload_size, uint8_t first_byte = 0) : bytes_(payload_size) {
    std::iota(bytes_.begin(), bytes_.end(), first_byte);
  }

  PacketBuilder& add_bytes(const Buffer& header) {
    std::copy(header.begin(), header.end(), prepend(header.size()));
    return *this;
  }

  PacketBuilder& add_udp(uint16_t source_port = 1000, uint16_t destination_port = 2000) {
    const size_t payload_size = bytes_.size();
    wire::write_udp_header(prepend(wire::kUdpHeaderSize), source_port, destination_port,
                           payload_size);
    return *this;
  }

  PacketBuilder& add_ipv4(const Ipv4Fields& fields = {}) {
    add_bytes(fields.options);
    uint8_t* header = prepend(wire::kIpv4HeaderSize);
    wire::write_ipv4_header(header, {.source = fields.source,
                                     .destination = fields.destination,
                                     .protocol = fields.protocol,
                                     .total_size = static_cast<uint16_t>(bytes_.size()),
                                     .traffic_class = fields.traffic_class,
                                     .identification = 0x1234,
                                     .fragment_field = fields.fragment_field,
                                     .header_size = static_cast<uint8_t>(wire::kIpv4HeaderSize +
                                                                         fields.options.size())});
    ether_type_ = wire::kEtherTypeIpv4;
    return *this;
  }

  PacketBuilder& add_ipv6(const Ipv6Fields& fields = {}) {
    const auto payload_size = static_cast<uint16_t>(bytes_.size());
    wire::write_ipv6_header(prepend(wire::kIpv6HeaderSize),
                            {fields.source, fields.destination, fields.next_header, payload_size,
                             fields.traffic_class});
    ether_type_ = wire::kEtherTypeIpv6;
    return *this;
  }

  PacketBuilder& add_vlan(uint16_t vlan_id) {
    uint8_t* tag = prepend(wire::kVlanTagSize);
    wire::store_big_endian(tag, vlan_id);
    wire::store_big_endian(tag + 2, ether_type_);
    ether_type_ = wire::kEtherTypeVlan;
    return *this;
  }

  /// The EtherType follows from the previous layer. Without one it is ARP.
  PacketBuilder& add_ethernet(wire::MacAddress destination = kDestinationMac,
                              wire::MacAddress source = kSourceMac) {
    wire::write_ethernet_header(prepend(wire::kEthernetHeaderSize), destination, source,
                                ether_type_);
    return *this;
  }

  PacketBuilder& set_byte(size_t offset, uint8_t value) {
    bytes_.at(offset) = value;
    return *this;
  }

  PacketBuilder& resize(size_t size) {
    bytes_.resize(size);
    return *this;
  }

  Buffer build() const { return bytes_; }

 private:
  uint8_t* prepend(size_t size) {
    Buffer extended(size + bytes_.size());
    std::copy(bytes_.begin(), bytes_.end(), extended.begin() + size);
    bytes_ = std::move(extended);
    return bytes_.data();
  }

  Buffer bytes_;
  uint16_t ether_type_ = wire::kEtherTypeArp;
};

}  // namespace overlay::testing

// The XDP program and the socket's reader must charge and credit the same network.
#pragma once

#include "io/queue_shares.h"
#include "wire/headers.h"

namespace overlay::io::xdp {

inline constexpr size_t kChargedHeaderSize =
    wire::kEthernetHeaderSize + wire::kOuterHeaderSize + kMinTunnelHeaderSize;

/// `frame` has at least kChargedHeaderSize bytes, and an IPv4 header without options. Only a first
/// fragment has a VNI, so all fragments count as VNI 0, like the frames that are too short.
[[gnu::always_inline]] inline uint32_t get_charged_vni(const uint8_t* frame) {
  const uint8_t* ip = frame + wire::kEthernetHeaderSize;
  const uint8_t* vni = ip + wire::kOuterHeaderSize + kVniOffset;
  const bool is_fragment =
      ((ip[6] << 8 | ip[7]) & (wire::kMoreFragments | wire::kFragmentOffsetMask)) != 0;
  return is_fragment ? 0 : vni[0] << 16 | vni[1] << 8 | vni[2];
}

}  // namespace overlay::io::xdp

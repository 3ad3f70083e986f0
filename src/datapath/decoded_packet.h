#pragma once

#include "datapath/policy/rule_enforcer.h"
#include "datapath/uplink.h"

namespace overlay::datapath {

/// An element of a received batch.
struct DecodedPacket {
  const InboundPacket* packet;
  wire::TunnelHeader header;
  Vm* source;
  Vm* destination;
  uint64_t source_hash;
  /// See SenderTags.
  uint16_t allowing_rule;
};

}  // namespace overlay::datapath

// A further address does not identify a VM, so aliases (wire/address_alias.h) do.
//
// A frame for an address that several VMs list becomes a directed copy for each of its receivers,
// with the receiver's alias as its VM. It is held, transferred and sent in that form.
//
// A frame's sender is encoded only on the wire, because that depends on the peer's release.
#pragma once

#include <optional>

#include "datapath/encapsulation.h"

namespace overlay::datapath {

class Tables;
struct Vm;

/// `vm` may be null.
struct AttributedFrame {
  Vm* vm;
  ValidatedFrame frame;
};

struct DecodedFrame {
  /// May be null.
  Vm* sender;
  ValidatedFrame frame;
  /// Not null for a directed copy without its trailer. `frame` is then the original.
  Vm* receiver = nullptr;
  /// The frame has no alias, so `sender` is only a guess until a wire/gateway_notice.h names it.
  bool needs_notice = false;
};

/// A directed copy for `destination` if it shares the frame's destination address, else `frame`.
ValidatedFrame direct_shared_frame(const Vm& destination, const ValidatedFrame& frame);
/// The VM that the unicast frame or directed copy `frame` is for, or null.
Vm* find_addressed_vm(const Tables& tables, uint32_t vni, wire::Bytes frame);
/// Undoes direct_shared_frame() or wire::make_directed_copy() in place, and finds the copy's VM.
/// `is_complete` is as for wire::restore_directed_copy().
AttributedFrame restore_directed_frame(const Tables& tables, uint32_t vni, wire::MutableBytes copy,
                                       bool is_complete = true);
/// Undoes direct_shared_frame() for a host without aliases, which gives a frame to all its
/// receivers. Empty if the copy for another VM of that host serves this one too.
std::optional<ValidatedFrame> remove_destination_alias(const Tables& tables, uint32_t vni,
                                                       const ValidatedFrame& frame);

/// True if `frame` is a directed copy with a trailer that encode_sender() removes.
bool can_omit_trailer(const Tables& tables, VmKey sender, const ValidatedFrame& frame);
/// Any VM of the network that may send from `host`, or null. A wire/gateway_notice.h counts as its
/// frame.
Vm* find_notice_sender(const Tables& tables, uint32_t vni, wire::Ipv4Address host);
/// Replaces the addresses of `frame` with ones that identify `sender`.
ValidatedFrame encode_sender(const Tables& tables, VmKey sender, ValidatedFrame frame);
/// Undoes encode_sender() for a frame from `host`. `sender` is null unless the frame identifies a
/// VM that may use its source address. Without `is_encoded`, the frame may or may not be encoded.
/// `is_outbound` is true if `host` is this one.
DecodedFrame decode_sender(const Tables& tables, uint32_t vni, wire::Ipv4Address host,
                           ValidatedFrame frame, bool is_encoded, bool is_outbound = false);

}  // namespace overlay::datapath

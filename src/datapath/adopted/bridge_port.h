#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/time.h"
#include "wire/headers.h"

namespace overlay::datapath {

/// Replaces the source address of a frame from a relay, and has the group bit set. It tells what
/// the bridge has done with the frame, and only the BridgePort interprets it.
using Annotation = wire::MacAddress;

/// An adopted VM's port on its Linux bridge. The bridge carries the frames between two local guests
/// by itself, except around a move of either: it then diverts them to the engine. Any worker may
/// call is_ready(), has_port(), has_arrived() and make_shared_copy(). The other methods belong to
/// the one that polls the VM's port.
class BridgePort {
 public:
  virtual ~BridgePort() = default;

  /// False until the bridge has the forwarding entry of a guest that moves here.
  virtual bool is_ready() = 0;
  /// False while no port of the bridge is identified as the VM's.
  virtual bool has_port() { return true; }
  /// Returns what to write to the relay so that this guest and those with `other_macs` each get
  /// the group-addressed `frame`. Empty if each needs its own copy.
  virtual std::vector<uint8_t> make_shared_copy(wire::Bytes frame,
                                                std::span<const wire::MacAddress> other_macs) = 0;
  /// Rises for each frame from any relay that enters the backlog of `cpu`, and falls when that
  /// frame reaches its VXLAN device. Several CPUs share a count. Any worker may call it.
  virtual uint32_t get_backlog_count(int /*cpu*/) { return 0; }
  /// True once a guest that moves here has sent a frame, whether or not that has reached the relay.
  virtual bool has_arrived() = 0;
  /// The guest has arrived on another host, so the bridge must give it no further frame.
  virtual void leave_bridge() = 0;

  /// The source address that the annotation of `frame` has replaced, or 0 if the VM no longer has
  /// it.
  virtual wire::MacAddress get_source(wire::Bytes frame) = 0;
  /// The MTU of the VXLAN device if the frame exceeds it, or 0. Such a frame has not passed the
  /// bridge's filters, so it gets only its signal.
  virtual uint32_t get_exceeded_mtu(Annotation annotation) = 0;
  /// Call once for each other annotated frame, in order. Returns the only VM that a diverted frame
  /// is for, which is 0 if its port has gone, and nothing for the tunnel's copy of a broadcast.
  virtual std::optional<wire::MacAddress> read_annotation(Annotation annotation) = 0;
  /// True if the bridge has made its own copy of that broadcast for `destination`.
  virtual bool has_copy(Annotation annotation, wire::MacAddress destination) = 0;

  /// True while the bridge diverts this guest's frames for `destination`.
  virtual bool is_diverted(wire::MacAddress destination) = 0;
  /// When to call resume_bridging(). kNever if no frames of this guest are diverted.
  virtual protocol::Time get_resume_time(protocol::Time now) = 0;
  /// Call after the port was found empty. Ends the diversion unless a frame has been diverted
  /// since, or `is_drained` is false for a destination.
  virtual void resume_bridging(const std::function<bool(wire::MacAddress)>& is_drained) = 0;
};

}  // namespace overlay::datapath

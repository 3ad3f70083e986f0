#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "datapath/adopted/bridge_port.h"
#include "datapath/discard_counter.h"
#include "wire/bytes.h"

namespace overlay::datapath {

inline constexpr size_t kBatchSize = 64;
/// The largest IPv6 packet, with its link header. A port passes on frames that no path carries, so
/// that they get their too-big signal.
inline constexpr size_t kMaxGuestFrameSize = (size_t{64} << 10) + 64;

using OwnedFrame = std::vector<uint8_t>;

/// A frame that exceeded its receiver's buffers, and that ICMP cannot answer.
struct OversizeFrameReport {
  /// The frame's first bytes, at most wire::kDigestedSize.
  OwnedFrame headers;
  uint32_t frame_size;
  uint32_t ip_mtu;
};

enum class GuestState : uint8_t { kUnknown, kAttached, kDetached };

/// A VM's network interface. Frames are complete and checksummed. Those from the guest have at most
/// kMaxGuestFrameSize bytes, and those for it at most wire::kMaxFrameSize.
/// One worker calls receive() and release(). With several workers, any of them calls send().
class Port {
 public:
  virtual ~Port() = default;

  /// Fills `frames` with frames from the guest and returns their count. They may point into guest
  /// memory and stay readable until release(). After a crash they are never returned again.
  virtual size_t receive(std::span<wire::Bytes> frames) = 0;
  /// Follows every receive() that returned a frame.
  virtual void release() = 0;

  /// For a relay: its next packet, if that is a TCP aggregate of which receive() has returned no
  /// segment. Returns nothing if the relay is empty. After an empty span, call receive() at once.
  virtual std::optional<wire::Bytes> peek_aggregate() { return wire::Bytes(); }
  /// Writes a copy of that packet to the relay, where the classifier gets it.
  virtual void return_aggregate() {}
  /// Removes that packet.
  virtual void pop_aggregate() {}

  /// Copies a prefix of `frames` to the guest without blocking, and returns its length. The caller
  /// offers the rest again later. A frame that can never be delivered is counted and consumed.
  virtual size_t send(std::span<const wire::Bytes> frames) = 0;
  /// Those frames, since the previous call. Call it after send().
  virtual Discards take_output_discards() { return {}; }
  /// Those of the discards that need a too-big event.
  virtual std::vector<OversizeFrameReport> take_oversize_reports() { return {}; }
  /// The number of the guest's frames that receive() has discarded since the previous call.
  virtual uint64_t take_input_discard_count() { return 0; }
  /// The same, but it may also stop after any frame once `timeout` has passed.
  virtual size_t send_with_timeout(std::span<const wire::Bytes> frames,
                                   std::chrono::nanoseconds /*timeout*/) {
    return send(frames);
  }

  /// Tells a VM move whether the guest runs here. kUnknown if the port type cannot tell.
  virtual GuestState get_guest_state() const = 0;
  /// For a guest that has moved to another host: the frames that it has left unread on this one,
  /// oldest first, unless they have moved with its memory.
  virtual std::vector<OwnedFrame> take_unread_frames() { return {}; }
  /// True while a shaper may have frames that take_unread_frames() cannot return yet. That call
  /// gives them up, since they would follow newer ones.
  virtual bool has_frames_in_shaper() { return false; }

  /// Null unless the port is the relay of an adopted VM.
  std::unique_ptr<BridgePort> bridge;
};

}  // namespace overlay::datapath

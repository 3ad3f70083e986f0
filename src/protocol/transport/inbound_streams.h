#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "wire/format.h"

namespace overlay::protocol {

/// By the index of a Geneve path's source port.
using SequenceNumbers = std::array<uint32_t, wire::kLaneCount>;

/// The receiver's position in the numbered frames of one worker process of a peer.
struct InboundStream {
  uint32_t id = 0;
  /// A bit for each port whose next number is known. On the others, an earlier process of this host
  /// may have delivered any frame.
  uint16_t synchronized_ports = 0;
  /// No frame with an earlier number is delivered any more.
  SequenceNumbers next_numbers = {};

  bool is_synchronized(uint8_t port_index) const {
    return (synchronized_ports >> port_index & 1) != 0;
  }
};

/// `position` is a paths::StreamPosition or a state::InboundStream.
template <typename Position>
void write_stream(const InboundStream& stream, Position& position) {
  position.set_stream_id(stream.id);
  position.set_synchronized_ports(stream.synchronized_ports);
  position.mutable_next_numbers()->Add(stream.next_numbers.begin(), stream.next_numbers.end());
}

/// The stream of a peer's worker, and those of earlier processes, whose frames may be in flight.
class InboundStreams {
 public:
  /// Adds an unknown stream, which is `is_new` if no earlier process of this host can have seen it.
  InboundStream& get_stream(uint32_t id, bool is_new) {
    if (streams_.empty() || streams_.front().id != id) [[unlikely]] {
      const auto known = std::ranges::find(streams_, id, &InboundStream::id);
      const InboundStream stream =
          known != streams_.end() ? *known : InboundStream{id, uint16_t(is_new ? UINT16_MAX : 0)};
      if (known != streams_.end() || streams_.size() == kMaxStreamCount) {
        streams_.erase(known != streams_.end() ? known : std::prev(known));
      }
      streams_.insert(streams_.begin(), stream);
    }
    return streams_.front();
  }
  /// The last one that was used is first.
  const std::vector<InboundStream>& get_all() const { return streams_; }

 private:
  /// Above the restarts that a sender can make within a packet's lifetime. A stream that is evicted
  /// while it is in use would count as new, and its frames would be requested again.
  static constexpr size_t kMaxStreamCount = 32;

  std::vector<InboundStream> streams_;
};

}  // namespace overlay::protocol

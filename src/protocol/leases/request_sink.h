#pragma once

#include "protocol/time.h"
#include "wire/control_message.h"

namespace overlay::protocol {

/// A request's nonce is the time at which it was sent. The caller's clock never repeats a reading
/// across a frame, so an authentic reply also says which frames preceded its request.
constexpr uint64_t to_nonce(Time time) { return time.time_since_epoch().count(); }
constexpr Time get_request_time(const wire::ControlMessage& message) {
  return Time(Duration(static_cast<int64_t>(message.nonce)));
}

/// Sends requests to one peer, behind every frame sent so far.
class RequestSink {
 public:
  virtual ~RequestSink() = default;
  /// Sends on the path (request.lane, request.format), after filling in the fields that identify
  /// this host.
  virtual void send_request(const wire::ControlMessage& request) = 0;
};

}  // namespace overlay::protocol

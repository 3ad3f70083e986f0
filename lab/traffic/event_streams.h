#pragma once

#include "lab/traffic/line_reader.h"
#include "lab/traffic/receiver.h"

namespace overlay::traffic {

/// Subscriptions to the event streams of hosts, which are renewed after a restart.
class EventStreams {
 public:
  EventStreams(const ReferenceClock& clock, Receiver& receiver, int epoll_descriptor)
      : clock_(clock), receiver_(receiver), epoll_descriptor_(epoll_descriptor) {}

  /// Does nothing if `path` is already watched.
  void add_stream(const std::filesystem::path& path);
  void on_stream_ready(uint32_t index);
  /// Does nothing before get_next_deadline().
  void retry_connections();
  Nanoseconds get_next_deadline() const { return next_retry_time_; }
  size_t count_connected() const;

 private:
  struct Stream {
    std::filesystem::path path;
    std::optional<LineReader> reader;
  };

  const ReferenceClock& clock_;
  Receiver& receiver_;
  int epoll_descriptor_;
  std::vector<Stream> streams_;
  Nanoseconds next_retry_time_ = kNever;
};

}  // namespace overlay::traffic

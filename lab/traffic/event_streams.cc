#include "lab/traffic/event_streams.h"

#include <spdlog/spdlog.h>

#include "common/unix_socket.h"
#include "lab/traffic/poller.h"

namespace overlay::traffic {

constexpr Nanoseconds kRetryInterval = 100 * kMillisecond;

void EventStreams::add_stream(const std::filesystem::path& path) {
  if (std::ranges::find(streams_, path, &Stream::path) == streams_.end()) {
    streams_.push_back({path});
    next_retry_time_ = 0;
  }
}

void EventStreams::on_stream_ready(uint32_t index) {
  Stream& stream = streams_[index];
  if (!stream.reader) {
    return;
  }
  const bool is_open = stream.reader->read_input();
  const Nanoseconds now = clock_.now();
  while (const auto line = stream.reader->take_line()) {
    try {
      receiver_.handle_event(*line, now);
    } catch (const std::exception& error) {
      // The frame that this event was about will be reported as a silent drop.
      spdlog::warn("{}: invalid event {}: {}", stream.path.string(), *line, error.what());
    }
  }
  if (!is_open) {
    stream.reader.reset();
    next_retry_time_ = std::min(next_retry_time_, now + kRetryInterval);
  }
}

void EventStreams::retry_connections() {
  if (next_retry_time_ == kNever || clock_.now() < next_retry_time_) {
    return;
  }
  next_retry_time_ = kNever;
  for (uint32_t index = 0; index < streams_.size(); ++index) {
    Stream& stream = streams_[index];
    if (stream.reader) {
      continue;
    }
    try {
      stream.reader.emplace(common::connect_unix(stream.path, SOCK_STREAM | SOCK_NONBLOCK));
      watch_descriptor(epoll_descriptor_, stream.reader->get_socket(),
                       make_token(EventSource::kEventStream, index));
    } catch (const std::system_error&) {
      next_retry_time_ = clock_.now() + kRetryInterval;
    }
  }
}

size_t EventStreams::count_connected() const {
  return std::ranges::count_if(streams_,
                               [](const Stream& stream) { return stream.reader.has_value(); });
}

}  // namespace overlay::traffic

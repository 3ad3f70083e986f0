// Writes messages to hosts on a few threads. gRPC encrypts and sends in the caller's thread, which
// for an update to every host would stop the decisions for tens of milliseconds. The messages are
// paced, because gRPC polls all connections in one queue: after a burst, every answer of etcd and
// every operator's call would wait behind the hosts' replies.
#pragma once

#include <array>
#include <condition_variable>
#include <thread>

#include "controller/membership/host_stream.h"

namespace overlay::controller {

/// Used from one thread. A stream's messages keep their order.
class UpdateSender {
 public:
  UpdateSender();

  void queue_message(std::shared_ptr<HostStream> stream, schema::ControllerMessage message);
  /// Starts to send the queued messages.
  void flush_messages();
  /// False once the unsent messages outlast the caller's usual wait for etcd.
  bool has_capacity() const;

 private:
  using Messages = std::vector<std::pair<std::shared_ptr<HostStream>, schema::ControllerMessage>>;
  struct Worker {
    Messages queued;
    std::mutex mutex;
    std::condition_variable_any has_flushed;
    Messages flushed;
    std::jthread thread;
  };

  void send_until_stopped(Worker& worker, const std::stop_token& stop_token);

  std::atomic<size_t> unsent_count_ = 0;
  std::array<Worker, 4> workers_;
};

}  // namespace overlay::controller

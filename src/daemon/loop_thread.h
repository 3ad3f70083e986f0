#pragma once

#include <thread>

#include "daemon/event_loop.h"

namespace overlay::daemon {

/// An EventLoop with a thread of its own. While that is stopped, the loop's objects belong to the
/// caller of stop().
class LoopThread {
 public:
  /// An exception of a callback ends the thread, and is thrown again in `owner_loop`.
  explicit LoopThread(EventLoop& owner_loop) : owner_loop_(owner_loop) {}
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;
  ~LoopThread() { stop(); }

  EventLoop& get_loop() { return loop_; }

  /// Each does nothing if the thread is in that state already.
  void start() {
    if (!thread_.joinable()) {
      thread_ = std::jthread([this](const std::stop_token& token) { run_loop(token); });
    }
  }
  void stop() {
    if (thread_.joinable()) {
      thread_.request_stop();
      loop_.post_task([] {});
      thread_.join();
    }
  }

 private:
  void run_loop(const std::stop_token& token) {
    try {
      while (!token.stop_requested()) {
        loop_.run_once();
      }
    } catch (const std::exception&) {
      owner_loop_.post_task([error = std::current_exception()] { std::rethrow_exception(error); });
    }
  }

  EventLoop& owner_loop_;
  EventLoop loop_;
  std::jthread thread_;
};

}  // namespace overlay::daemon

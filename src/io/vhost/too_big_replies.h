// A guest without mergeable buffers never sees a packet that exceeds one buffer. Its port answers
// in its name, with the ICMP error that a router before a smaller link would send.
#pragma once

#include <atomic>
#include <mutex>

#include "datapath/port.h"

namespace overlay::io::vhost {

class TooBigReplies {
 public:
  /// Any worker. A multicast frame, and one that ICMP cannot answer, gets a report instead.
  void add_reply(wire::Bytes frame, uint32_t max_frame_size);
  /// Any worker.
  std::vector<datapath::OversizeFrameReport> take_reports();
  bool has_replies() const { return has_replies_.load(std::memory_order_acquire); }
  /// As datapath::Port::receive(). The frames are valid until the next call.
  size_t take_replies(std::span<wire::Bytes> frames) {
    return has_replies() ? move_replies(frames) : 0;
  }

 private:
  size_t move_replies(std::span<wire::Bytes> frames);

  std::atomic<bool> has_replies_ = false;
  std::vector<datapath::OwnedFrame> taken_replies_;
  std::mutex mutex_;
  std::vector<datapath::OwnedFrame> replies_;
  std::vector<datapath::OversizeFrameReport> reports_;
};

}  // namespace overlay::io::vhost

#pragma once

#include <vector>

#include "io/poller.h"

namespace overlay::io {

/// Watches a device's descriptors, except while the device is polled under sustained load.
///
/// The kernel runs epoll's callback, under two locks, for every packet that it queues on a watched
/// socket or frees from it, whether or not anybody waits. See journal/kernel-uplinks.md.
class InputWatch {
 public:
  /// The registrations end after this many packets for each descriptor without a call to arm().
  /// Their callbacks have by then cost more than the two epoll_ctl() calls of a suspension.
  static constexpr size_t kSuspendPacketCount = 64;

  /// `trigger` must not be kEdge: an event during a suspension has to be reported after it.
  void add_descriptor(Poller& poller, int descriptor, Poller::Trigger trigger,
                      std::function<void()> callback) {
    poller_ = &poller;
    watches_.push_back(poller.watch_descriptor(descriptor, trigger, callback));
    entries_.push_back({descriptor, trigger, std::move(callback)});
  }
  void clear() { *this = {}; }
  bool is_empty() const { return entries_.empty(); }

  /// Call from Device::enable_notifications().
  void arm() {
    is_armed_ = true;
    packet_count_ = 0;
    if (is_suspended()) {
      // Deferred, so that it follows a deferred removal of the same descriptor.
      poller_->defer_changes([this] {
        for (const auto& [descriptor, trigger, callback] : entries_) {
          watches_.push_back(poller_->watch_descriptor(descriptor, trigger, callback));
        }
      });
    }
  }
  /// Call from Device::disable_notifications().
  void disarm() { is_armed_ = false; }

  void count_packets(size_t packet_count) {
    packet_count_ += is_armed_ ? 0 : packet_count;
    if (packet_count_ >= kSuspendPacketCount * entries_.size()) {
      watches_.clear();
    }
  }
  /// While this is true no callback runs, and the device has to find events itself.
  bool is_suspended() const { return watches_.size() < entries_.size(); }

 private:
  struct Entry {
    int descriptor;
    Poller::Trigger trigger;
    std::function<void()> callback;
  };

  Poller* poller_ = nullptr;
  std::vector<Entry> entries_;
  std::vector<Poller::Watch> watches_;
  bool is_armed_ = true;
  size_t packet_count_ = 0;
};

}  // namespace overlay::io

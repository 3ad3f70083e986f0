#pragma once

#include <optional>
#include <vector>

#include "io/vhost/virtqueue.h"

namespace overlay::io::vhost {

/// One front end's connection, and the configuration that it has sent. It writes to no ring.
class Session {
 public:
  /// `offers_offloads` adds the offloads and multiqueue to the features of release 0.4.0.
  Session(common::FileDescriptor connection, bool offers_offloads)
      : connection_(std::move(connection)), offers_offloads_(offers_offloads) {}
  Session(const state::VhostSession& state, ExportReader& reader);
  void export_state(state::VhostSession& state, ExportWriter& writer) const;

  enum class ReadResult : uint8_t { kIncomplete, kComplete, kClosed };
  /// Reads toward the next message without blocking. Throws if its header is invalid.
  ReadResult read_message();
  /// True if read_message() would find input. It takes a system call.
  bool has_unread_input() const;
  /// Applies and answers a complete message. No Virtqueue may refer to the session meanwhile.
  /// Throws if the message is invalid. Call acknowledge_request() afterwards in either case.
  void handle_message();
  /// Sends the status that the last message has asked for with kFlagNeedReply, if any. Throws only
  /// if `is_success` is true.
  void acknowledge_request(bool is_success);

  /// QEMU 7.2 forgets the features that its guest negotiates, or brings from a migration, while no
  /// backend is connected, and later sets none. This replaces them with what the receive queue
  /// shows. That queue must be started.
  void restore_lost_features();
  /// True while the features are lost, and the driver has not yet offered a buffer that shows them.
  bool is_awaiting_features() const;

  int get_connection() const { return connection_.get(); }
  uint64_t get_features() const { return features_; }
  uint64_t get_protocol_features() const { return protocol_features_; }
  const GuestMemory& get_memory() const { return memory_; }
  /// Covers all pairs that the front end has mentioned, and at least one.
  uint32_t get_queue_count() const { return queues_.size(); }
  /// Throws if the device cannot have that queue. A new queue invalidates references to the others.
  QueueConfig& get_queue(uint64_t queue_index);
  bool is_queue_started(uint32_t queue_index) const { return queues_[queue_index].kick.is_valid(); }
  /// True while a migration needs a dirty log that the front end has not sent yet. QEMU sends it
  /// only after it has started the first pair's rings, and no ring may be touched until then.
  bool is_awaiting_log() const;
  /// True if the queue is started and enabled, and the session awaits no log.
  bool is_queue_running(uint32_t queue_index) const;
  /// The number of pairs, from the first on, whose receive queue is enabled. At least 1.
  uint32_t count_enabled_pairs() const;
  /// True if the guest's latest change of that number was downward.
  bool has_pair_count_decreased() const { return has_pair_count_decreased_; }
  /// True once after each VHOST_USER_SEND_RARP.
  bool take_announcement_request() {
    return is_announcement_requested_ && is_announcement_requested_.exchange(false);
  }

 private:
  bool has_lost_features() const;
  uint64_t get_offered_features() const;
  uint64_t get_offered_protocol_features() const;
  uint32_t get_max_pair_count() const { return offers_offloads_ ? kMaxQueuePairCount : 1; }
  MessageHeader get_header() const;
  template <typename Value>
  Value get_payload(size_t offset = 0) const;
  common::FileDescriptor take_descriptor(size_t index);
  /// Returns the reply, if the request has one of its own.
  std::optional<uint64_t> apply_request(Request request);
  void set_memory_table();
  void set_ring_addresses();
  void set_ring_enable();
  void set_ring_descriptor(Request request);
  /// Throws if the socket is full, unless `may_fail` is true.
  void send_reply(Request request, uint64_t value, bool may_fail = false) const;

  common::FileDescriptor connection_;
  bool offers_offloads_;
  std::vector<uint8_t> message_;
  std::vector<common::FileDescriptor> message_descriptors_;
  std::optional<Request> unacknowledged_request_;
  uint64_t features_ = 0;
  uint64_t protocol_features_ = 0;
  GuestMemory memory_;
  std::vector<QueueConfig> queues_ = std::vector<QueueConfig>(kQueuesPerPair);
  bool has_pair_count_decreased_ = false;
  std::atomic<bool> is_announcement_requested_ = false;
};

}  // namespace overlay::io::vhost

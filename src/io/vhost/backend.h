#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "io/copy.h"
#include "io/link.h"
#include "io/peer_filter.h"
#include "io/vhost/receive_queues.h"
#include "io/vhost/session.h"
#include "io/vhost/transmit_queues.h"

namespace overlay::io::vhost {

/// A virtio-net device on a listening vhost-user socket. It serves one front end at a time, and
/// further connections wait in the listen queue.
///
/// The queues are derived from the session: they are destroyed before each control message and
/// rebuilt from guest memory after it. A handover or a reconnection takes the same path.
class Backend final : public Link {
 public:
  Backend(const std::filesystem::path& socket_path, size_t max_frame_size);
  Backend(const state::VhostBackend& state, ExportReader& reader, size_t max_frame_size);
  void set_peer_filter(PeerFilter admit_peer) { admit_peer_ = std::move(admit_peer); }
  /// `handler` runs on any worker, and on_readable follows it.
  void set_oversize_handler(ReceiveQueue::OversizeHandler handler);
  /// Later connections are offered the offloads and multiqueue. Any thread may call it.
  void offer_offloads() { offers_offloads_ = true; }
  void export_state(state::VhostBackend& state, ExportWriter& writer) const;
  std::string export_position() const;
  void import_position(const std::string& position);

  // See io/vhost/port.h.
  /// Returns the obsolescence event, or an invalid descriptor instead of a checkpoint.
  common::FileDescriptor export_checkpoint(state::VhostBackend& state, ExportWriter& writer);
  bool has_current_checkpoint() const;
  void invalidate_checkpoint() const;
  void resume_session(const state::VhostBackend& state, ExportReader& reader);
  void close_session();

  void start(Poller& poller, DeviceCallbacks callbacks) override;
  void stop() override;
  bool enable_notifications() override;
  void disable_notifications() override;
  uint64_t get_generation() const override { return generation_; }
  void append_counters(std::vector<DeviceCounter>& counters) const override;

  size_t receive(std::span<wire::Bytes> frames) override {
    if (is_awaiting_features_) [[unlikely]] {
      check_awaited_features();
    }
    const size_t count = transmit_queues_.read_frames(frames);
    if (is_discarding_ && count > 0) [[unlikely]] {
      discarded_frame_count_ += count;
      transmit_queues_.release_frames();
      return 0;
    }
    return count;
  }
  void release() override { transmit_queues_.release_frames(); }
  uint64_t mark_backlog() override;
  bool is_backlog_read(uint64_t token) const override;
  /// The driver reports no drops, so this counts the backlog marks that found the ring nearly full.
  uint64_t get_overflow_count() const override { return full_ring_count_; }

  /// As datapath::Port::send(), with all receive queues and the guest's offloads.
  size_t deliver_frames(std::span<const wire::Bytes> frames);
  /// These use the first receive queue.
  size_t reserve_frames(std::span<const uint32_t> frame_sizes, uint8_t** buffers) override;
  void commit_frames() override;
  bool request_space_notification() override;

  datapath::Discards take_output_discards() { return receive_counters_.discards.take_discards(); }
  /// The frames that receive() has not returned.
  uint64_t get_input_discard_count() const {
    return transmit_counters_.invalid_buffers + transmit_counters_.oversize_frames +
           discarded_frame_count_;
  }

  /// True while the first pair of queues runs. Any thread may call it.
  bool is_attached() const { return is_attached_; }
  bool take_announcement_request() {
    if (!session_ || !session_->take_announcement_request()) [[likely]] {
      return false;
    }
    // No successor may repeat the announcement, which could follow the guest's next migration.
    ++generation_;
    invalidate_checkpoint();
    return true;
  }
  const std::filesystem::path& get_socket_path() const { return socket_path_; }

 private:
  void import_session(const state::VhostBackend& state, ExportReader& reader);
  /// Needs `mutex_`.
  void signal_obsolescence() const;
  void watch_socket();
  bool admit_connection(int connection, int memory_file = -1) const;
  void accept_connection();
  void serve_message();
  void announce_queues();
  /// Runs `change` without the queues and rebuilds them. If either throws, the session ends.
  void reconfigure_queues(const std::function<void()>& change);
  void create_queues();
  /// Leaves the queues to check_awaited_features(), which receive() calls after each kick.
  void await_features();
  void check_awaited_features();
  void create_receive_queues();
  void create_transmit_queues();
  void watch_kicks(uint32_t queue_index, const std::function<void()>& callback);
  void start_poll_timer();
  void schedule_discard();
  void destroy_queues();
  void end_session();
  void report_error(const std::exception& error);
  bool are_queues_running() const;

  std::filesystem::path socket_path_;
  /// Invalid in a backend that is imported from a checkpoint.
  common::FileDescriptor listener_;
  PeerFilter admit_peer_;
  std::atomic<bool> offers_offloads_ = false;
  ReceiveQueue::OversizeHandler on_oversize_;
  std::optional<Session> session_;
  /// The session comes from resume_session(), and has not been admitted.
  bool is_resuming_ = false;
  bool is_awaiting_features_ = false;
  /// Valid while a checkpoint is current.
  mutable common::FileDescriptor obsolescence_event_;
  std::atomic<uint64_t> generation_ = 0;
  std::atomic<bool> is_attached_ = false;
  std::atomic<uint64_t> full_ring_count_ = 0;
  uint64_t connection_count_ = 0;
  uint64_t protocol_error_count_ = 0;

  Poller* poller_ = nullptr;
  DeviceCallbacks callbacks_;
  Poller::Watch socket_watch_;
  std::vector<Poller::Watch> kick_watches_;
  /// Stands in for the kicks of polled queues.
  common::FileDescriptor poll_timer_;
  Poller::Watch poll_watch_;
  std::atomic<bool> is_waiting_for_space_ = false;

  QueueCounters transmit_counters_;
  TransmitQueues transmit_queues_;
  /// The first transmit queue is started but disabled, so all buffers are returned unsent.
  bool is_discarding_ = false;
  uint64_t discarded_frame_count_ = 0;
  common::FileDescriptor discard_timer_;
  Poller::Watch discard_watch_;

  /// Guards the receive queues, which all workers write, and changes to the session.
  alignas(kCacheLineSize) mutable std::mutex mutex_;
  QueueCounters receive_counters_;
  ReceiveQueues receive_queues_;
};

}  // namespace overlay::io::vhost

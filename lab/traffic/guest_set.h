#pragma once

#include "lab/traffic/receiver.h"
#include "lab/traffic/sender.h"

namespace overlay::traffic {

/// The VMs that run in this process: their ports, connections and receive polling.
class GuestSet {
 public:
  GuestSet(const Plan& plan, const ReferenceClock& clock, Sender& sender, Receiver& receiver,
           int epoll_descriptor, bool use_hugepages);

  /// `port` is a PORT object of the control protocol.
  void attach_guest(const Json& port);
  void begin_detach(uint32_t vm);
  /// Returns the guest's encoded state once its device has stopped.
  std::optional<std::string> try_finish_detach(uint32_t vm);
  void set_stalled(uint32_t vm, bool is_stalled);

  void on_frames_ready(uint32_t vm);
  void on_socket_ready(uint32_t vm);
  /// Reads the guests' frames, and retries connections that are due. With `is_polling`, busy guests
  /// keep their interrupts disabled, and the caller calls again soon while has_polled_guests().
  void poll_guests(bool is_polling);
  bool has_polled_guests() const { return !readable_vms_.empty(); }
  /// When poll_guests() has work.
  Nanoseconds get_next_deadline() const { return has_backlog_ ? 0 : next_retry_time_; }
  /// The planned frames per second that the attached guests send and receive.
  double get_attached_fps() const { return attached_fps_; }

  size_t get_attached_count() const { return attached_count_; }
  size_t count_connected() const;
  /// Reads the frames that are left, also those of stalled guests.
  void add_to_record(records::GuestRecord& record);

 private:
  struct Guest {
    std::unique_ptr<GuestPort> port;
    /// Null unless the port is a vhost-user port.
    virtio::NetDriver* driver = nullptr;
    Nanoseconds last_receive_time = 0;
    /// In readable_vms_, with interrupts disabled.
    bool is_readable = false;
    bool is_stalled = false;
    bool has_connected = false;
    /// In connecting_vms_.
    bool is_connecting = false;
    bool is_moved = false;
    uint32_t host = 0;
    Nanoseconds resume_time = 0;
    Nanoseconds retry_time = 0;
    Nanoseconds retry_interval = 0;
    /// kNever unless a detach has begun.
    Nanoseconds detach_time = kNever;
  };
  struct Load {
    double fps = 0;
    uint32_t burst_frame_count = 0;
  };

  Guest& get_attached_guest(uint32_t vm);
  std::unique_ptr<GuestPort> open_port(uint32_t vm, const Json& port,
                                       const records::GuestState& state) const;
  void start_sending(uint32_t vm);
  void poll_group(std::span<const uint32_t> vms, Nanoseconds now);
  void retry_connections();
  size_t receive_batch(uint32_t vm);

  const Plan& plan_;
  const ReferenceClock& clock_;
  Sender& sender_;
  Receiver& receiver_;
  int epoll_descriptor_;
  bool use_hugepages_;
  /// By VM. A guest without a port is not attached.
  std::vector<Guest> guests_;
  std::vector<Load> transmit_loads_;
  std::vector<Load> receive_loads_;
  std::vector<uint32_t> readable_vms_;
  std::vector<uint32_t> connecting_vms_;
  Nanoseconds next_retry_time_ = kNever;
  bool has_backlog_ = false;
  double attached_fps_ = 0;
  size_t attached_count_ = 0;
  uint64_t overflow_count_ = 0;
};

}  // namespace overlay::traffic

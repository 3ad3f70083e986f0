// A VM: it generates the frames of its flows and gives what it receives to the checker.
#pragma once

#include <deque>

#include "datapath/port.h"
#include "tests/simulation/test_frame.h"

namespace overlay::simulation {

struct World;

class Guest {
 public:
  Guest(World& world, int vm);

  /// kNoHost while the guest is stopped for a move.
  int get_host() const;
  /// Stops the guest shortly, and starts it on `host` after some downtime.
  void migrate(int host);
  bool is_migrating() const { return is_migrating_; }
  /// Shuts the guest down, which discards `transmit_queue`.
  void stop_run();
  void set_host(int host);
  bool is_stalled() const;
  /// Stops accepting frames for `duration`.
  void stall(Duration duration);

  /// Alternates between silence, sparse frames and bursts until the traffic ends.
  void run_flow(int flow);
  /// Sends frames so close together that the flow's lane is never empty.
  void start_burst(int flow);
  void send_frames(int flow, int frame_count, Duration interval);

  /// Frames that no host has taken yet. They move with the guest.
  std::deque<Buffer> transmit_queue;

 private:
  size_t draw_packet_size(int flow);

  World& world_;
  int vm_;
  bool is_migrating_ = false;
};

/// One host's port for a VM.
class GuestPort final : public datapath::Port {
 public:
  GuestPort(World& world, int vm, int host) : world_(world), vm_(vm), host_(host) {}

  bool has_frames() const;
  size_t receive(std::span<wire::Bytes> frames) override;
  void release() override { taken_frames_.clear(); }
  size_t send(std::span<const wire::Bytes> frames) override;
  datapath::GuestState get_guest_state() const override;

 private:
  World& world_;
  int vm_;
  int host_;
  std::vector<Buffer> taken_frames_;
};

}  // namespace overlay::simulation

// One forwarding thread. It alone touches the devices of the endpoints that it owns. A frame passes
// these stages in order, each of them FIFO for one path:
//   1. The source's worker reads the frame, and its router gives it a due time.
//   2. The frame waits in the delay queue of the destination's worker or, if the destination is on
//      another machine, in that of the source's worker. It then crosses the machine link and enters
//      the queue of the destination's worker, already due.
//   3. The destination's worker writes it to the TAP device or the vhost-user ring.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "lab/fabric/delay_queue.h"
#include "lab/fabric/machine_link.h"
#include "lab/fabric/pcap_writer.h"
#include "lab/fabric/router.h"
#include "lab/fabric/tap_device.h"
#include "lab/virtio/net_driver.h"

namespace overlay::fabric {

class Worker;

/// What all workers share.
struct WorkerContext {
  Config config;
  std::vector<std::unique_ptr<Worker>> workers;
  /// The index of the worker that owns each local endpoint.
  std::vector<uint32_t> owners;
  std::unique_ptr<PcapWriter> pcap_writer;
  /// Called on a worker's thread.
  std::function<void(const nlohmann::json&)> publish_event;
};

class Worker : private RouterOutput {
 public:
  /// Creates the devices of the endpoints that worker `index` owns. `link_sockets` is by machine.
  Worker(WorkerContext& context, uint32_t index, std::vector<common::FileDescriptor> link_sockets);

  /// Forwards frames until request_stop().
  void run_loop();

  // Any thread may call these.
  void request_stop();
  /// Runs `task` between two iterations of the loop.
  void pause_and_run(const std::function<void(Router&, const Counters&)>& task);
  uint64_t read_device_overflow_count() const;

  /// Call after run_loop() has returned.
  void write_wire_record() const;

 private:
  struct Port {
    std::optional<TapDevice> tap;
    std::unique_ptr<virtio::NetDriver> driver;
    /// Due records that the driver's ring has not accepted yet.
    std::deque<RecordPointer> backlog;
    /// Whether the port is in polled_ports_ and in sending_ports_.
    bool is_polled = false;
    bool is_sending = false;
    /// When the ring last took a packet from the backlog.
    int64_t last_progress_ns = 0;
  };
  enum class EventSource : uint8_t { kWakeup, kTap, kRing, kVhostUserSocket, kLink };

  static uint64_t make_token(EventSource source, uint32_t index);
  void watch_descriptor(int descriptor, EventSource source, uint32_t index);
  void create_driver(EndpointIndex endpoint);
  void service_connection(EndpointIndex endpoint);
  void reconnect_drivers();

  int64_t get_deadline_ns() const;
  size_t wait_for_events(int64_t deadline_ns, std::span<uint64_t> tokens);
  void handle_event(uint64_t token);
  void receive_frame(EndpointIndex source, Attachment attachment, wire::Bytes frame);
  void read_tap(EndpointIndex endpoint);
  size_t read_ring(EndpointIndex endpoint);
  void poll_rings();
  void read_link(uint32_t machine_index);

  void send_batches();
  void post_batch(RecordBatch batch);
  void take_posted_batches();
  void enqueue_batch(RecordBatch batch);

  void deliver_due_records();
  void deliver_record(RecordPointer pointer);
  void flush_rings();
  void finish_record(const RecordView& record, bool is_delivered);

  RecordBatch& get_batch(EndpointIndex destination) override;
  void on_path_selected(const RoutedPacket& packet, uint32_t path_mtu) override;
  void on_packet_dropped(const RoutedPacket& packet, check::WireOutcome outcome) override;
  void on_rule_matched(const Rule& rule, const RoutedPacket& packet) override;

  WorkerContext& context_;
  const Config& config_;
  uint32_t index_;
  common::FileDescriptor epoll_;
  common::FileDescriptor wakeup_;
  /// By endpoint index. Null for the endpoints of others.
  std::vector<std::unique_ptr<Port>> ports_;
  std::vector<MachineLink> links_;
  Counters counters_;
  Router router_;
  check::WireRecorder recorder_;

  int64_t now_ns_ = 0;
  /// A read of this iteration filled its buffer.
  bool has_unread_input_ = false;
  int64_t reconnect_deadline_ns_ = 0;
  int64_t backlog_deadline_ns_ = kNever;
  /// Ports whose ring has interrupts disabled, and ports with frames to publish or a backlog.
  std::vector<EndpointIndex> polled_ports_;
  std::vector<EndpointIndex> sending_ports_;
  /// By the index of the worker that will receive them.
  std::vector<RecordBatch> outgoing_batches_;
  DelayQueue delay_queue_;
  /// Bytes of the records in delay_queue_ and in backlogs.
  size_t held_size_ = 0;

  /// Held by the loop except while it waits for events.
  std::mutex iteration_mutex_;
  std::atomic<bool> is_pause_requested_ = false;
  std::atomic<bool> is_stop_requested_ = false;

  alignas(64) std::mutex posted_mutex_;
  std::vector<RecordBatch> posted_batches_;
  bool is_sleeping_ = false;
};

}  // namespace overlay::fabric

// One forwarding thread: the product's engine and the event loop that overlayd runs around it.
#pragma once

#include <map>
#include <memory>

#include "daemon/membership/table_set.h"
#include "tests/simulation/guest.h"
#include "tests/simulation/host_clock.h"
#include "tests/simulation/sockets.h"

namespace overlay::datapath {
class Pipeline;
}

namespace overlay::simulation {

class Host;

class Worker final : public datapath::EngineObserver, public std::enable_shared_from_this<Worker> {
 public:
  Worker(World& world, Host& host, uint32_t index, wire::FormatSet build_formats, Sockets& sockets);

  datapath::Engine& get_engine() { return engine_; }
  datapath::Pipeline& get_pipeline();
  /// True if the engine has read frames of `vm` that it has not forwarded.
  bool has_unsent_frames(int vm);
  /// Reads the classifier's records of sent packets.
  void collect_records();
  /// Attaches the ports that `tables` place on this host and detaches the others.
  void update_ports(const daemon::TableSet& tables);
  void update_guest_state(int vm);
  std::string export_state();
  void import_state(const std::string& state);
  /// Handles the packets that other workers passed to this one.
  void drain_redirected_packets();
  void read_backlog();
  /// Runs the event loop soon. Call after any engine call from outside it.
  void wake();
  void resume_after(Duration delay);

  void on_too_big(datapath::VmKey vm, wire::Bytes headers, uint32_t frame_size,
                  uint32_t ip_mtu) override;
  void on_suspected_too_big(datapath::VmKey vm, wire::Bytes headers, uint32_t frame_size,
                            uint32_t ip_mtu) override;
  void on_move_progress() override;
  void wake_worker(uint32_t worker_index) override;
  void on_redirect(uint32_t worker_index, const datapath::InboundPacket& packet) override;

 private:
  struct Attachment {
    GuestPort* port;
    datapath::Engine::PortId id;
  };
  struct RedirectedPacket {
    datapath::InboundPacket packet;
    Buffer payload;
  };

  void run_at(Instant time);
  void poll_once();
  void report_counters();

  World& world_;
  Host& host_;
  uint32_t index_;
  Sockets& sockets_;
  std::map<int, Attachment> attachments_;
  datapath::Engine engine_;
  std::vector<RedirectedPacket> redirected_packets_;
  datapath::Counters reported_counters_ = {};
  Instant resumes_at_ = kLongAgo;
  Instant next_poll_ = kEndOfTime;
  int overdue_poll_count_ = 0;
};

}  // namespace overlay::simulation

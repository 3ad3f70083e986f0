// Real engines on in-memory links. Time, delay, MTU and filters are plain fields, and every
// datagram is logged.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "datapath/engine.h"
#include "datapath/transport/crash_log.h"
#include "tests/wire/packet_builder.h"
#include "wire/sequence_number.h"

namespace overlay::testing {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

inline constexpr uint32_t kVni = 100;
inline constexpr wire::ControlKey kKey = {1, 2, 3};
inline constexpr wire::CodecTable kAllCodecs = {&wire::kVxlanCodec, &wire::kGeneveCodec};

constexpr wire::Ipv4Address get_address(int host) { return 0xC0000201 + host; }

struct Datagram {
  /// Valid while the datagram is.
  wire::TunnelHeader decode_header() const;
  /// Empty for a tenant frame.
  std::optional<wire::ControlMessage> decode_message() const;
  bool is_message(wire::MessageType type) const;
  bool is_tenant_frame() const { return !decode_header().is_control; }
  bool is_repair() const {
    return wire::load_sequence_number(decode_header()).role != wire::FrameRole::kOriginal;
  }

  int source;
  int destination;
  wire::Format format;
  Buffer payload;
  uint16_t source_port = wire::kFirstLanePort;
  uint8_t ecn = 0;
  uint8_t dscp = 0;
  Time sent_at = {};
};

/// A tenant frame in a tunnel header, as a host would send it.
Datagram encapsulate_frame(int source, int destination, wire::Format format, uint32_t vni,
                           const Buffer& frame, const std::vector<uint32_t>& tags = {});

schema::TableUpdate make_host_update(int host, bool is_unmanaged, uint64_t revision = 0);

/// One direction between two hosts. Each path is FIFO.
struct TestLink {
  std::array<Duration, wire::kFormatCount> delays = {100us, 100us};
  std::array<std::array<Duration, wire::kLaneCount>, wire::kFormatCount> extra_lane_delays = {};
  std::array<std::array<Time, wire::kLaneCount>, wire::kFormatCount> last_arrivals = {};
  size_t mtu = 1600;
  wire::FormatSet blocked_formats = 0;
  /// Sees each datagram that would pass. It may change it, and returns false to drop it.
  std::function<bool(Datagram&)> filter;
};

struct TestVm final : datapath::Port {
  /// An IPv4 frame from this VM whose payload starts with `sequence`.
  Buffer make_frame(wire::MacAddress destination, size_t packet_size = 100, uint8_t sequence = 0,
                    const Ipv4Fields& fields = {}) const;

  size_t receive(std::span<wire::Bytes> frames) override;
  void release() override { taken_frames.clear(); }
  size_t send(std::span<const wire::Bytes> frames) override;
  datapath::GuestState get_guest_state() const override { return guest_state; }

  int host = 0;
  uint32_t vni = 0;
  wire::MacAddress mac = 0;
  datapath::Engine::PortId port_id = 0;
  bool is_stalled = false;
  /// How many more frames the guest accepts.
  size_t free_buffer_count = SIZE_MAX;
  datapath::GuestState guest_state = datapath::GuestState::kAttached;
  std::deque<Buffer> queued_frames;
  std::vector<Buffer> taken_frames;
  std::vector<Buffer> received_frames;
  /// Runs at the end of each receive(), as another CPU could.
  std::function<void()> on_read;
};

class TestFleet final : public datapath::Clock {
 public:
  struct TooBigEvent {
    Buffer headers;
    uint32_t ip_mtu;
    bool is_suspected;
  };

  struct Host final : datapath::Uplink, datapath::EngineObserver {
    Host(TestFleet& fleet, int index) : fleet(fleet), index(index) {}

    size_t receive(std::span<datapath::InboundPacket> packets) override;
    void release() override { taken_datagrams.clear(); }
    size_t send(std::span<const datapath::OutboundPacket> packets) override;
    std::span<const datapath::UplinkError> receive_errors() override;
    bool is_congested() const override {
      return fleet.sent_datagrams.size() > congestion_threshold;
    }
    bool is_stalled() const override { return fleet.sent_datagrams.size() > stall_threshold; }
    protocol::Time get_expired_until() const override { return expired_until; }
    uint64_t mark_backlog() override { return read_count + inbox.size(); }
    bool is_backlog_read(uint64_t token) const override {
      return read_count >= token && !is_other_worker_stopped;
    }
    uint64_t get_overflow_count() const override { return overflow_count; }
    double get_receive_queue_usage() const override { return receive_queue_usage; }
    void on_too_big(datapath::VmKey vm, wire::Bytes headers, uint32_t frame_size,
                    uint32_t ip_mtu) override;
    void on_suspected_too_big(datapath::VmKey vm, wire::Bytes headers, uint32_t frame_size,
                              uint32_t ip_mtu) override;
    void on_move_progress() override {}
    void wake_worker(uint32_t /*worker_index*/) override {}
    void on_redirect(uint32_t /*worker_index*/,
                     const datapath::InboundPacket& /*packet*/) override {}

    TestFleet& fleet;
    int index;
    std::deque<Datagram> inbox;
    std::vector<Datagram> taken_datagrams;
    uint64_t read_count = 0;
    uint64_t overflow_count = 0;
    double receive_queue_usage = 0;
    /// The uplink is congested while the fleet has sent more datagrams than this.
    size_t congestion_threshold = SIZE_MAX;
    /// The same for a stall.
    size_t stall_threshold = SIZE_MAX;
    protocol::Time expired_until = protocol::kDistantPast;
    /// An Ethernet uplink's backlog is read only once every worker has read its part.
    bool is_other_worker_stopped = false;
    /// The engine does not run, and `inbox` grows.
    bool is_paused = false;
    std::vector<datapath::UplinkError> queued_errors;
    std::vector<datapath::UplinkError> taken_errors;
    std::vector<TooBigEvent> too_big_events;
    std::shared_ptr<protocol::RuntimeRecord> runtime_record =
        std::make_shared<protocol::RuntimeRecord>();
    std::shared_ptr<datapath::CrashLog> crash_log = std::make_shared<datapath::CrashLog>();
    /// That of `engine`.
    std::shared_ptr<datapath::SharedState> shared_state;
    /// For the next restart_host().
    wire::DscpClasses dscp_classes;
    bool shares_kernel_port = true;
    bool is_starting = false;
    std::unique_ptr<datapath::Engine> engine;
  };

  /// The hosts share the network kVni and have been in `stage` for long enough to be idle.
  TestFleet(int host_count, schema::Stage stage, size_t hold_capacity_bytes = 1 << 20,
            Time start_time = Time(1h));

  Time now() override { return now_; }
  Host& get_host(int host) { return *hosts_.at(host); }
  datapath::Engine& get_engine(int host) { return *get_host(host).engine; }
  uint64_t get_counter(int host, datapath::Counter counter) {
    return get_engine(host).get_counters()[counter];
  }
  TestLink& get_link(int source, int destination) { return links_[{source, destination}]; }

  void apply_tables(const schema::TableUpdate& update);
  void set_network(uint32_t vni, schema::Network network = {});
  /// Without `mac`, the VM gets an unused one.
  TestVm& add_vm(int host, const std::vector<uint32_t>& tags = {}, uint32_t vni = kVni,
                 wire::MacAddress mac = 0);
  void set_stage(int host, schema::Stage stage);
  /// Replaces the host's engine with a new one that has the tables and ports, but no assignment.
  void restart_host(int host, wire::CodecTable codecs = kAllCodecs);
  /// The same, with an empty runtime record.
  void reboot_host(int host, wire::CodecTable codecs = kAllCodecs);
  /// Replaces the host's engine with one that imports its state.
  void hand_over(int host, const std::function<void(state::Engine&)>& edit_state = nullptr);

  /// Gives the frame to the VM's host, without advancing the time.
  void send_frame(TestVm& vm, Buffer frame);
  /// The datagram arrives at once.
  void inject_datagram(const Datagram& datagram);
  /// An ICMP error that quotes `datagram` reaches its source.
  void inject_error(datapath::UplinkError::Kind kind, const Datagram& datagram, uint16_t mtu = 0);
  void advance(Duration duration);

  /// Everything that the engines sent, whether or not it arrived.
  std::vector<Datagram> sent_datagrams;

 private:
  void run_engines();

  Time now_;
  size_t hold_capacity_bytes_;
  uint64_t start_count_ = 0;
  std::vector<schema::TableUpdate> table_updates_;
  std::deque<TestVm> vms_;
  std::vector<std::unique_ptr<Host>> hosts_;
  std::map<std::pair<int, int>, TestLink> links_;
  std::multimap<Time, Datagram> in_flight_;
};

}  // namespace overlay::testing

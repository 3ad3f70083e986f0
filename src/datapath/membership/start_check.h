// What a starting host settles with its peers before it is live: its witnesses confirm its tables,
// and the formats that its build lacks are released and drained. It runs engines that know hosts
// but no VM, so they carry no frame, and that grant no lease. They answer as witnesses, so a fleet
// that lost power as a whole starts without a controller.
//
// One thread drives all engines. Like Engine, this class does no I/O of its own.
#pragma once

#include "datapath/engine.h"
#include "protocol/membership/table_source.h"
#include "protocol/membership/witness.h"

namespace overlay::datapath {

class StartCheck final : private EngineObserver {
 public:
  struct Options {
    protocol::TableSource table_source;
    /// The uplinks must receive these too.
    wire::FormatSet leaving_formats;
  };

  /// `config` is that of worker 0, and `uplinks` has one for each worker.
  StartCheck(const EngineConfig& config, Clock& clock, std::span<Uplink* const> uplinks,
             const schema::TableUpdate& snapshot, const Options& options);
  ~StartCheck() override;

  /// Newer tables may name more lease holders.
  void apply_tables(const schema::TableUpdate& snapshot);
  void set_control_keys(const std::vector<wire::ControlKey>& keys);
  /// Reads one batch from each uplink and runs the timers. Returns the number of packets.
  size_t poll_uplinks();
  protocol::Time get_next_deadline() const;

  const protocol::WitnessCheck& get_witness_check() const { return witness_check_; }
  bool has_left_formats() const;
  bool are_tables_confirmed() const {
    return witness_check_.get_phase() == protocol::WitnessCheck::Phase::kConfirmed;
  }

 private:
  struct RedirectedPacket {
    uint32_t worker_index;
    InboundPacket packet;
    std::vector<uint8_t> payload;
  };

  void on_too_big(VmKey, wire::Bytes, uint32_t, uint32_t) override {}
  void on_suspected_too_big(VmKey, wire::Bytes, uint32_t, uint32_t) override {}
  void on_move_progress() override {}
  void wake_worker(uint32_t) override {}
  void on_redirect(uint32_t worker_index, const InboundPacket& packet) override;

  Clock& clock_;
  const wire::FormatSet leaving_formats_;
  protocol::WitnessCheck witness_check_;
  std::vector<std::unique_ptr<Engine>> engines_;
  std::vector<RedirectedPacket> redirected_packets_;
};

}  // namespace overlay::datapath

#pragma once

#include "datapath/adopted/transmit_tables.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {

/// The port of a guest that is alone on its bridge.
class LoneBridgePort final : public datapath::BridgePort {
 public:
  bool is_ready() override { return true; }
  std::vector<uint8_t> make_shared_copy(wire::Bytes, std::span<const wire::MacAddress>) override {
    return {};
  }
  bool has_arrived() override { return true; }
  void leave_bridge() override {}
  wire::MacAddress get_source(wire::Bytes) override { return 0; }
  uint32_t get_exceeded_mtu(datapath::Annotation) override { return 0; }
  std::optional<wire::MacAddress> read_annotation(datapath::Annotation) override { return {}; }
  bool has_copy(datapath::Annotation, wire::MacAddress) override { return false; }
  bool is_diverted(wire::MacAddress) override { return false; }
  Time get_resume_time(Time) override { return protocol::kNever; }
  void resume_bridging(const std::function<bool(wire::MacAddress)>&) override {}
};

inline TestVm& add_adopted_vm(TestFleet& fleet, int host, const std::vector<uint32_t>& tags = {},
                              uint32_t vni = kVni) {
  TestVm& vm = fleet.add_vm(host, tags, vni);
  vm.bridge = std::make_unique<LoneBridgePort>();
  return vm;
}

/// Reads the relay of `vm` as a worker does.
inline void poll_relay(TestFleet& fleet, TestVm& vm) {
  datapath::Engine& engine = fleet.get_engine(vm.host);
  while (!vm.queued_frames.empty() || engine.needs_poll(vm.port_id)) {
    engine.poll_port(vm.port_id);
  }
}

/// As a process does before it forwards.
inline void share_tables(TestFleet& fleet, int host,
                         const std::shared_ptr<datapath::TransmitTables>& tables) {
  datapath::reset_transmit_tables(*tables, wire::mix_bits(fleet.now().time_since_epoch().count()),
                                  fleet.now());
  fleet.get_engine(host).set_transmit_tables(tables);
}

}  // namespace overlay::testing

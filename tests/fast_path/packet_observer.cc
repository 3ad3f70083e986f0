// Usage: packet_observer DEVICE. Observes the device's egress, behind all of Overlay's programs.
// For each line of input, it prints a JSON list of the packets since the previous one.
#include "packet_observer.h"

#include <absl/strings/escaping.h>
#include <bpf/libbpf.h>
#include <net/if.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "bridge/bpf_object.h"
#include "bridge/tc_hook.h"
#include "common/system_error.h"

OVERLAY_EMBED_FILE(observer_object, BPF_OBJECT_PATH);

namespace {

using namespace overlay;

int append_packet(void* packets, void* data, size_t /*size*/) {
  const auto& packet = *static_cast<const Observation*>(data);
  static_cast<nlohmann::json*>(packets)->push_back(
      {{"protocol", packet.protocol},
       {"vlan_tag", packet.vlan_tag},
       {"priority", packet.priority},
       {"mark", packet.mark},
       {"hash", packet.hash},
       {"is_encapsulated", packet.is_encapsulated},
       {"segment_size", packet.segment_size},
       {"headers", absl::BytesToHexString(
                       {reinterpret_cast<const char*>(packet.headers), sizeof packet.headers})}});
  return 0;
}

void observe_device(int ifindex) {
  const bridge::BpfObject object({observer_object_begin, observer_object_end}, {},
                                 "load the observer");
  const common::FileDescriptor program = object.open_program("observe_packet");
  bridge::add_clsact_qdisc(ifindex);
  const bpf_tc_hook hook = {.sz = sizeof hook, .ifindex = ifindex, .attach_point = BPF_TC_EGRESS};
  bpf_tc_opts filter = {
      .sz = sizeof filter, .prog_fd = program.get(), .priority = bridge::kFilterPriority + 1};
  common::check_system_call(bpf_tc_attach(&hook, &filter), "attach the observer");
  const common::FileDescriptor map = object.open_map("ring_map");
  nlohmann::json packets = nlohmann::json::array();
  const std::unique_ptr<ring_buffer, decltype(&ring_buffer__free)> ring(
      ring_buffer__new(map.get(), append_packet, &packets, nullptr), ring_buffer__free);
  for (std::string line; std::getline(std::cin, line); packets.clear()) {
    ring_buffer__consume(ring.get());
    std::cout << packets << std::endl;
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    observe_device(static_cast<int>(if_nametoindex(arguments[argument_count - 1])));
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}

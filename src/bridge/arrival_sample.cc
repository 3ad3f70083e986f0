#include "bridge/arrival_sample.h"

#include <netinet/in.h>

#include <thread>

#include "bridge/bpf_map.h"
#include "bridge/bpf_object.h"
#include "io/socket_option.h"
#include "wire/udp_port.h"

OVERLAY_EMBED_FILE(arrival_sample_object, BPF_OBJECT_PATH);

namespace overlay::bridge {

std::vector<Arrival> sample_arrivals(std::chrono::milliseconds duration) {
  constexpr std::string_view kOperation = "sample the arriving VXLAN packets";
  const common::FileDescriptor program =
      BpfObject({arrival_sample_object_begin, arrival_sample_object_end}, {}, kOperation)
          .open_program("overlay_sample");
  HashMap<uint32_t, uint32_t>(program.get(), "port_map").set_entry(0, wire::get_vxlan_port());
  {
    const auto socket = common::check_descriptor(
        ::socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_UDP), kOperation);
    io::set_socket_option(socket.get(), SOL_SOCKET, SO_ATTACH_BPF, program.get());
    std::this_thread::sleep_for(duration);
  }
  uint32_t count = kMaxArrivalCount;
  std::vector<Arrival> arrivals(count);
  std::vector<uint32_t> values(count);
  uint32_t position = 0;
  // ENOENT means that the batch has reached the end of the map.
  if (const int result =
          bpf_map_lookup_batch(open_map(program.get(), "sample_map").get(), nullptr, &position,
                               arrivals.data(), values.data(), &count, nullptr);
      result != -ENOENT) {
    common::check_system_call(result, kOperation);
  }
  arrivals.resize(count);
  return arrivals;
}

}  // namespace overlay::bridge

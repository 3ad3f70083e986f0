#include "bridge/fast_path/lane_packets.h"

#include "bridge/bpf_object.h"

OVERLAY_EMBED_FILE(lane_object, BPF_OBJECT_PATH);

namespace overlay::bridge {

common::FileDescriptor load_lane_program(const Steering& steering, int ifindex) {
  const int classifier = steering.get_ingress_program();
  const common::FileDescriptor previous = find_program(ifindex, kLaneSite);
  return BpfObject({lane_object_begin, lane_object_end},
                   {previous ? previous.get() : classifier, classifier}, "load the lane filter")
      .open_program(std::string(kLaneSite.program_name));
}

}  // namespace overlay::bridge

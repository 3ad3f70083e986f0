// Conversions for the fields about moves in engine_state.proto.
#pragma once

#include "datapath/vm_key.h"
#include "protocol/state_fields.h"
#include "wire/inner_frame.h"

namespace overlay::datapath {

inline void write_vm_key(VmKey key, schema::VmKey& saved) {
  saved.set_vni(key.vni);
  saved.set_mac(key.mac);
}

inline VmKey read_vm_key(const schema::VmKey& saved) { return {saved.vni(), saved.mac()}; }

inline void write_unmanaged_frame(VmKey destination, wire::Ipv4Address sender, wire::Bytes frame,
                                  state::UnmanagedFrame& saved) {
  write_vm_key(destination, *saved.mutable_destination());
  saved.set_sender(sender);
  saved.set_data(frame.data(), frame.size());
}

/// Throws std::runtime_error if the frame has an invalid size.
inline wire::Bytes read_unmanaged_frame(const state::UnmanagedFrame& saved) {
  const std::string& data = saved.data();
  protocol::check_state(
      data.size() >= wire::kEthernetHeaderSize && data.size() <= wire::kMaxFrameSize,
      "unmanaged host's frame");
  return {reinterpret_cast<const uint8_t*>(data.data()), data.size()};
}

}  // namespace overlay::datapath

// A VM's ID tells it from an earlier or later VM with its name or address.
#pragma once

#include "schema/tables.pb.h"

namespace overlay::protocol {

/// For a VM that is added with `mac` at `revision`. No other VM of its network has both.
inline uint64_t make_vm_id(uint64_t revision, uint64_t mac) {
  return (revision * 0x9E3779B97F4A7C15) ^ mac;
}

/// A VM without an ID counts as added at revision 0.
inline uint64_t get_vm_id(const schema::Vm& vm) {
  return vm.id() != 0 ? vm.id() : make_vm_id(0, vm.mac());
}

}  // namespace overlay::protocol

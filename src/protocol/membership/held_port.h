#pragma once

#include "schema/host_api.pb.h"

namespace overlay::protocol {

/// The entry of Hello.held_ports for `vm`.
inline schema::ReportedPort make_held_port(const schema::Vm& vm) {
  schema::ReportedPort port;
  port.mutable_vm()->set_vni(vm.vni());
  port.mutable_vm()->set_mac(vm.mac());
  port.set_interface(vm.interface());
  port.set_guest_mtu(vm.guest_mtu());
  if (vm.is_reported()) {
    *port.mutable_tags() = vm.tags();
    *port.mutable_tag_names() = vm.reported_tag_names();
  }
  return port;
}

}  // namespace overlay::protocol

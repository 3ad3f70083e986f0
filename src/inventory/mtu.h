// Predicts how the new format's options change the MTU that VMs can use.
#pragma once

#include <map>
#include <string>

#include "schema/operator_api.pb.h"
#include "schema/tables.pb.h"
#include "wire/format.h"

namespace overlay::inventory {

/// The bytes that `format` adds to an inner IP packet of a VM with `tag_count` tags.
uint32_t get_overhead(wire::Format format, size_t tag_count, bool has_loss_repair);

/// The largest IP packet that `vm` both sends and gets through a path of `path_mtu` bytes.
uint32_t get_usable_mtu(const schema::Vm& vm, const schema::Network& network, wire::Format format,
                        uint32_t path_mtu);

/// Groups VMs that lose MTU by network.
class MtuReductions {
 public:
  /// Records `vm` if its usable MTU in `format`, over `path_mtu`, is below `current_mtu`.
  void check_vm(const schema::Vm& vm, const schema::Network& network, uint32_t current_mtu,
                uint32_t path_mtu, wire::Format format = wire::kNewFormat);

  /// By network name.
  const std::map<std::string, schema::v1::MtuReduction>& get_networks() const { return networks_; }

 private:
  std::map<std::string, schema::v1::MtuReduction> networks_;
};

/// One sentence that names the loss and its remedies.
std::string describe_mtu_reduction(const schema::v1::MtuReduction& reduction);

}  // namespace overlay::inventory

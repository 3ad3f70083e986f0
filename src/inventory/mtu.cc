#include "inventory/mtu.h"

#include <fmt/format.h>

#include <algorithm>

#include "wire/sequence_number.h"

namespace overlay::inventory {

uint32_t get_overhead(wire::Format format, size_t tag_count, bool has_loss_repair) {
  constexpr uint32_t kEthernetHeaderSize = 14;
  return wire::kOuterHeaderSize + wire::get_tunnel_header_size(format, tag_count) +
         (has_loss_repair && wire::has_sequence_option(format) ? wire::kSequenceOptionSize : 0) +
         kEthernetHeaderSize;
}

uint32_t get_usable_mtu(const schema::Vm& vm, const schema::Network& network, wire::Format format,
                        uint32_t path_mtu) {
  const uint32_t overhead =
      get_overhead(format, network.omit_tags_to_fit() ? 0 : vm.tags_size(), network.loss_repair());
  return std::min(vm.guest_mtu(), std::max(path_mtu, overhead) - overhead);
}

void MtuReductions::check_vm(const schema::Vm& vm, const schema::Network& network,
                             uint32_t current_mtu, uint32_t path_mtu, wire::Format format) {
  const uint32_t reduced_mtu = get_usable_mtu(vm, network, format, path_mtu);
  if (reduced_mtu >= current_mtu) {
    return;
  }
  schema::v1::MtuReduction& reduction = networks_[network.name()];
  const bool is_avoidable =
      current_mtu + get_overhead(format, 0, network.loss_repair()) <= path_mtu;
  reduction.set_is_avoided_by_omitting_tags(
      is_avoidable && (reduction.vm_count() == 0 || reduction.is_avoided_by_omitting_tags()));
  reduction.set_network(network.name());
  reduction.set_vm_count(reduction.vm_count() + 1);
  reduction.set_path_mtu(path_mtu);
  reduction.set_required_underlay_mtu(
      std::max(reduction.required_underlay_mtu(), path_mtu + current_mtu - reduced_mtu));
  if (current_mtu - reduced_mtu > reduction.current_mtu() - reduction.reduced_mtu()) {
    reduction.set_vm(vm.name());
    reduction.set_current_mtu(current_mtu);
    reduction.set_reduced_mtu(reduced_mtu);
  }
}

std::string describe_mtu_reduction(const schema::v1::MtuReduction& reduction) {
  return fmt::format(
      "network '{}': the usable MTU falls for {} of its VMs (vm '{}': {} to {}); raise the "
      "underlay MTU from {} to {}{}",
      reduction.network(), reduction.vm_count(), reduction.vm(), reduction.current_mtu(),
      reduction.reduced_mtu(), reduction.path_mtu(), reduction.required_underlay_mtu(),
      reduction.is_avoided_by_omitting_tags() ? ", or set omit_tags_to_fit on the network" : "");
}

}  // namespace overlay::inventory

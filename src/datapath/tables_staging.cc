// The part of a table update that is built between polls, before it takes effect.
#include <absl/container/flat_hash_set.h>

#include "datapath/tables.h"

namespace overlay::datapath {
namespace {

/// Each is below a millisecond's work.
constexpr int kHostsPerSlice = 32;
constexpr int kVmsPerSlice = 512;

}  // namespace

void Tables::start_staging(const schema::TableUpdate& update) {
  staged_ = std::make_unique<StagedEntries>();
  staged_->revision = update.revision();
  absl::flat_hash_set<uint32_t> removed_vnis(update.removed_networks().begin(),
                                             update.removed_networks().end());
  for (const schema::VmKey& key : update.removed_vms()) {
    removed_vnis.insert(key.vni());
  }
  for (const schema::Network& entry : update.networks()) {
    if (entry.vni() < wire::kManagementVni && !networks_.contains(entry.vni()) &&
        !removed_vnis.contains(entry.vni())) {
      Network& network = *(staged_->networks[entry.vni()] = std::make_unique<Network>());
      network.name = entry.name();
      network.policy = policy::Policy(entry);
      network.may_omit_tags = entry.omit_tags_to_fit();
      network.has_loss_repair = entry.loss_repair();
    }
  }
  if (staged_->networks.empty()) {
    staged_.reset();
    return;
  }
  staged_->vm_index = vm_index_;
  staged_->vm_index.reserve_entries(vm_index_.get_entry_count() + update.vms_size());
}

bool Tables::stage_slice(const schema::TableUpdate& update) {
  if (!staged_) {
    return true;
  }
  if (int& index = staged_->host_count; index < update.hosts_size()) {
    for (const int end = std::min(index + kHostsPerSlice, update.hosts_size()); index < end;
         ++index) {
      const wire::Ipv4Address address = update.hosts(index).address();
      if (address != context_.config.address && !hosts_.contains(address)) {
        staged_->hosts[address] = create_host(address);
        if (update.hosts(index).unmanaged()) {
          staged_->peers[address] =
              std::make_unique<Peer>(context_, transmitter_, schedule_, *this, address);
        }
      }
    }
    return false;
  }
  std::vector<bool>& is_vm_staged = staged_->is_vm_staged;
  for (int count = 0; count < kVmsPerSlice && std::ssize(is_vm_staged) < update.vms_size();
       ++count) {
    is_vm_staged.push_back(stage_vm(update.vms(static_cast<int>(is_vm_staged.size()))));
  }
  return std::ssize(is_vm_staged) == update.vms_size();
}

bool Tables::stage_vm(const schema::Vm& entry) {
  const auto network = staged_->networks.find(entry.vni());
  protocol::Placement placement(entry);
  const wire::Ipv4Address host = placement.get_current().host;
  const auto staged_host = staged_->hosts.find(host);
  RemoteHost* remote =
      staged_host != staged_->hosts.end() ? staged_host->second.get() : find_host(host);
  // Any other VM has effects beyond its own entry.
  if (network == staged_->networks.end() || remote == nullptr ||
      network->second->vms.contains(entry.mac()) || placement.is_moving() ||
      placement.awaits_acknowledgements() || entry.is_gateway() || entry.extra_macs_size() != 0 ||
      entry.tags_size() > int{wire::kMaxTagCount}) {
    return false;
  }
  Vm& vm = *(network->second->vms[entry.mac()] = std::make_unique<Vm>());
  vm.peer = PeerPointer(remote);
  vm.network = network->second.get();
  vm.host = host;
  vm.key = {entry.vni(), entry.mac()};
  vm.tags.assign(entry.tags().begin(), entry.tags().end());
  vm.placement = std::move(placement);
  staged_->vm_index.insert_entry(vm);
  return true;
}

std::unique_ptr<RemoteHost> Tables::create_host(wire::Ipv4Address address) {
  // Staged VMs point to a staged host.
  if (staged_ && staged_->hosts.contains(address)) {
    return std::move(staged_->hosts.extract(address).mapped());
  }
  return std::make_unique<RemoteHost>(*this, address);
}

void Tables::commit_staged_entries(const schema::TableUpdate& update) {
  if (!staged_ || staged_->revision != update.revision() ||
      std::ssize(staged_->is_vm_staged) != update.vms_size()) {
    staged_ = std::make_unique<StagedEntries>();
    staged_->is_vm_staged.resize(update.vms_size());
    return;
  }
  vm_index_ = std::move(staged_->vm_index);
  for (auto& [vni, network] : staged_->networks) {
    networks_[vni] = std::move(network);
  }
}

}  // namespace overlay::datapath

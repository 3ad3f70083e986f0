#include "bridge/fast_path/policy_publisher.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "bridge/bpf_map.h"

namespace overlay::bridge {
namespace {

constexpr uint32_t kCacheLineSize = 64;

uint32_t align_size(size_t size) {
  return (size + kCacheLineSize - 1) / kCacheLineSize * kCacheLineSize;
}

/// Sets the mask and the seed of `network`, whose `vm_index_offset` must still be 0.
std::vector<uint64_t> build_vm_index(std::span<const NetworkRules::Vm> vms,
                                     PublishedNetwork& network) {
  for (std::vector<uint64_t> elements;; ++network.vm_index_seed) {
    // Every eighth seed that fails doubles the size.
    elements.assign(std::bit_ceil(2 * vms.size()) << network.vm_index_seed / 8, 0);
    network.vm_index_mask = elements.size() - 1;
    const auto insert_vm = [&](const NetworkRules::Vm& vm) {
      for (uint32_t step = 0; step < PublishedNetwork::kProbeCount; ++step) {
        if (uint64_t& element = elements[network.get_index_offset(vm.mac, step) / 8];
            element == 0) {
          element = vm.mac << 16 | (&vm - vms.data());
          return true;
        }
      }
      return false;
    };
    if (std::ranges::all_of(vms, insert_vm)) {
      return elements;
    }
  }
}

}  // namespace

PolicyPublisher::PolicyPublisher(int program, PolicyBlocks& blocks)
    : blocks_(blocks),
      directory_(std::static_pointer_cast<PolicyDirectory>(
          map_array(program, "policy_map", sizeof(PolicyDirectory)))) {
  for (const auto& [id, owner] : blocks.list_owners()) {
    if (owner == PolicyBlocks::kRulesOwner) {
      rule_blocks_[id] = protocol::kNever;
    }
  }
}

void PolicyPublisher::publish_network(uint32_t vni, const NetworkRules& rules, protocol::Time now) {
  if (const auto current = versions_.find(vni);
      current != versions_.end() && current->second.rules == rules) {
    return;
  }
  try {
    Version version = write_version(vni, rules);
    set_directory_entry(vni, uint64_t{vni} << 40 | uint64_t{version.block} << 24 | version.offset);
    retire_version(vni, now);
    versions_[vni] = std::move(version);
    tombstone_end_times_.erase(vni);
  } catch (const std::runtime_error&) {
    withdraw_network(vni, now);
    throw;
  }
}

PolicyPublisher::Version PolicyPublisher::write_version(uint32_t vni, const NetworkRules& rules) {
  if (rules.policy.is_stateful() && probe_overflow_block_ == 0) {
    // The next process frees it with this one's rules.
    probe_overflow_block_ = blocks_.allocate_block(PolicyBlocks::kRulesOwner);
  }
  PublishedNetwork network = {.probe_overflow_block = probe_overflow_block_};
  const std::vector<uint64_t> vm_index = build_vm_index(rules.vms, network);
  const std::span<const uint8_t> compiled = rules.policy.get_bytes();
  const std::array<std::pair<uint32_t*, size_t>, 4> parts = {
      {{&network.frame_counts_offset, rules.policy.get_rule_ids().size() * sizeof(uint64_t)},
       {&network.vm_index_offset, vm_index.size() * sizeof(uint64_t)},
       {&network.vms_offset, rules.vms.size() * sizeof(PublishedVm)},
       {&network.rules_offset, compiled.size()}}};
  uint32_t size = align_size(sizeof network);
  for (const auto& [offset, part_size] : parts) {
    *offset = std::exchange(size, size + align_size(part_size));
  }
  if (size > policy::kBlockSize) {
    throw std::runtime_error(fmt::format("fit the {} bytes of the rules of VNI {} in {}", size, vni,
                                         policy::kBlockSize));
  }
  if (current_block_ == 0 || used_size_ + size > policy::kBlockSize) {
    current_block_ = blocks_.allocate_block(PolicyBlocks::kRulesOwner);
    rule_blocks_[current_block_] = protocol::kDistantPast;
    used_size_ = 0;
  }
  for (const auto& [offset, part_size] : parts) {
    *offset += used_size_;
  }
  uint8_t* const block = blocks_.get_block(current_block_)->bytes;
  std::memcpy(block + used_size_, &network, sizeof network);
  std::memcpy(block + network.vm_index_offset, vm_index.data(), vm_index.size() * sizeof(uint64_t));
  std::ranges::transform(rules.vms, reinterpret_cast<PublishedVm*>(block + network.vms_offset),
                         [&](const NetworkRules::Vm& vm) {
                           return PublishedVm{rules.policy.match_tags(vm.tags), vm.table_block};
                         });
  std::ranges::copy(compiled, block + network.rules_offset);
  return {vni, rules, current_block_, std::exchange(used_size_, used_size_ + size), size};
}

void PolicyPublisher::set_directory_entry(uint32_t vni, uint64_t entry) {
  uint64_t* free_entry = nullptr;
  for (uint32_t step = 0; step < PolicyDirectory::kProbeCount; ++step) {
    uint64_t& candidate = directory_->get_entry(vni, step);
    if (candidate >> 40 == vni) {
      policy::store_word(candidate, entry != 0 ? entry : PolicyDirectory::kRemovedEntry);
      // No search needs the removed entries before a free one.
      for (; directory_->get_entry(vni, step) == PolicyDirectory::kRemovedEntry &&
             directory_->get_entry(vni, step + 1) == 0;
           --step) {
        policy::store_word(directory_->get_entry(vni, step), 0);
      }
      return;
    }
    if (free_entry == nullptr && (candidate == 0 || candidate == PolicyDirectory::kRemovedEntry)) {
      free_entry = &candidate;
    }
  }
  if (entry == 0) {
    return;
  }
  if (free_entry == nullptr) {
    throw std::runtime_error(fmt::format("add VNI {} to the classifier's full directory", vni));
  }
  policy::store_word(*free_entry, entry);
}

void PolicyPublisher::retire_version(uint32_t vni, protocol::Time now) {
  if (auto node = versions_.extract(vni)) {
    node.mapped().replaced_at = now;
    retired_versions_.push_back(std::move(node.mapped()));
  }
}

void PolicyPublisher::set_tombstone(uint32_t vni, PolicyDirectory::Tombstone tombstone,
                                    protocol::Time now) {
  for (uint32_t step = 0; step < PolicyDirectory::kProbeCount; ++step) {
    if (uint64_t& entry = directory_->get_entry(vni, step); entry >> 40 == vni) {
      policy::store_word(entry, uint64_t{vni} << 40 | tombstone);
      tombstone_end_times_.try_emplace(vni, now + kTombstoneLifetime);
      break;
    }
  }
  retire_version(vni, now);
}

void PolicyPublisher::remove_network(uint32_t vni, protocol::Time now) {
  set_tombstone(vni, PolicyDirectory::kUnrestricted, now);
}

void PolicyPublisher::withdraw_network(uint32_t vni, protocol::Time now) {
  set_tombstone(vni, PolicyDirectory::kUnavailable, now);
}

void PolicyPublisher::remove_inherited_networks(protocol::Time now) {
  for (const uint64_t entry : directory_->entries) {
    if (entry != 0 && entry != PolicyDirectory::kRemovedEntry && !versions_.contains(entry >> 40) &&
        !tombstone_end_times_.contains(entry >> 40)) {
      withdraw_network(entry >> 40, now);
    }
  }
  for (auto& [id, end_time] : rule_blocks_) {
    end_time = std::min(end_time, now + kReuseDelay);
  }
}

void PolicyPublisher::reclaim_blocks(protocol::Time now) {
  std::erase_if(tombstone_end_times_, [&](const auto& entry) {
    const auto& [vni, end_time] = entry;
    if (now >= end_time) {
      set_directory_entry(vni, 0);
    }
    return now >= end_time;
  });
  for (; !retired_versions_.empty() && now >= retired_versions_.front().replaced_at + kReuseDelay;
       retired_versions_.pop_front()) {
    collect_counts(retired_versions_.front());
  }
  std::map<BlockId, uint32_t> used_sizes;
  for (const auto& [vni, version] : versions_) {
    used_sizes[version.block] += version.size;
  }
  std::vector<Version> moved_versions;
  for (const auto& [vni, version] : versions_) {
    if (version.block != current_block_ && used_sizes[version.block] < policy::kBlockSize / 4) {
      moved_versions.push_back(version);
    }
  }
  for (const Version& version : retired_versions_) {
    used_sizes[version.block] += version.size;
  }
  std::erase_if(rule_blocks_, [&](const auto& entry) {
    const auto& [id, end_time] = entry;
    const bool is_unused = id != current_block_ && !used_sizes.contains(id) && now >= end_time;
    if (is_unused) {
      blocks_.free_block(id);
    }
    return is_unused;
  });
  for (const Version& version : moved_versions) {
    retire_version(version.vni, now);
    publish_network(version.vni, version.rules, now);
  }
}

PublishedNetwork& PolicyPublisher::get_network(const Version& version) const {
  return reinterpret_cast<PublishedNetwork&>(
      blocks_.get_block(version.block)->bytes[version.offset]);
}

policy::ProbeOverflow* PolicyPublisher::get_probe_overflow() const {
  return probe_overflow_block_ != 0 ? reinterpret_cast<policy::ProbeOverflow*>(
                                          blocks_.get_block(probe_overflow_block_).get())
                                    : nullptr;
}

void PolicyPublisher::collect_counts(const Version& version) {
  auto* count = reinterpret_cast<uint64_t*>(blocks_.get_block(version.block)->bytes +
                                            get_network(version).frame_counts_offset);
  for (const uint32_t id : version.rules.policy.get_rule_ids()) {
    if (policy::load_word(*count) != 0) {
      counts_[{version.vni, id}] += std::atomic_ref(*count).exchange(0);
    }
    ++count;
  }
}

void PolicyPublisher::add_rule_counts(policy::RuleCounts& counts) {
  for (const auto& [vni, version] : versions_) {
    collect_counts(version);
  }
  for (const Version& version : retired_versions_) {
    collect_counts(version);
  }
  std::erase_if(counts_, [&](const auto& entry) {
    const auto version = versions_.find(entry.first.first);
    return version != versions_.end() &&
           std::ranges::count(version->second.rules.policy.get_rule_ids(), entry.first.second) == 0;
  });
  for (const auto& [key, count] : counts_) {
    counts[key] += count;
  }
}

void PolicyPublisher::take_retired_counts(policy::RuleCounts& counts) {
  for (const Version& version : retired_versions_) {
    collect_counts(version);
  }
  std::erase_if(counts_, [&](const auto& entry) {
    const bool is_retired = !versions_.contains(entry.first.first);
    if (is_retired) {
      counts[entry.first] += entry.second;
    }
    return is_retired;
  });
}

void PolicyPublisher::take_drop_events(std::vector<policy::DropEvent>& events) {
  for (const Version& version : retired_versions_) {
    policy::take_drop_events(get_network(version).samples, version.vni, version.rules.policy,
                             events);
  }
  for (const auto& [vni, version] : versions_) {
    policy::take_drop_events(get_network(version).samples, vni, version.rules.policy, events);
  }
}

}  // namespace overlay::bridge

#include "bridge/fast_path/policy_blocks.h"

#include <fmt/format.h>

#include <algorithm>

#include "bridge/bpf_map.h"
#include "io/mapping.h"

namespace overlay::bridge {

PolicyBlocks::PolicyBlocks(int program) : chunk_map_(open_map(program, "chunk_map")) {
  map_chunks();
}

void PolicyBlocks::map_chunks() {
  for (uint32_t id = 0; bpf_map_lookup_elem(chunk_map_.get(), &next_chunk_index_, &id) == 0;) {
    const auto chunk = common::check_descriptor(bpf_map_get_fd_by_id(id), "open a chunk of rules");
    bpf_map_info info{};
    uint32_t size = sizeof info;
    common::check_system_call(bpf_obj_get_info_by_fd(chunk.get(), &info, &size), "query a map");
    map_chunk(chunk.get(), info.max_entries);
  }
}

void PolicyBlocks::map_chunk(int chunk, uint32_t block_count) {
  const std::shared_ptr<uint8_t> memory =
      io::map_shared_file(chunk, block_count * sizeof(PolicyBlock));
  for (uint32_t index = 0; index < block_count; ++index) {
    blocks_[next_chunk_index_ * kMaxChunkSize + index] = {
        memory, reinterpret_cast<PolicyBlock*>(memory.get()) + index};
  }
  ++next_chunk_index_;
}

std::map<BlockId, PolicyBlocks::Owner> PolicyBlocks::list_owners() const {
  std::map<BlockId, Owner> owners;
  for (const auto& [id, block] : blocks_) {
    if (const auto& table = reinterpret_cast<policy::ConnectionTable&>(*block);
        table.owner_mac != 0) {
      owners[id] = {table.owner_vni, table.owner_mac, table.owner_id};
    }
  }
  return owners;
}

void PolicyBlocks::reserve_blocks(size_t count) {
  for (size_t free_count = blocks_.size() - list_owners().size(); free_count < count;) {
    const auto block_count = static_cast<uint32_t>(
        std::min<size_t>(std::max(count - free_count, blocks_.size() / 4), kMaxChunkSize));
    const bpf_map_create_opts options = {.sz = sizeof options,
                                         .map_flags = BPF_F_MMAPABLE | BPF_F_INNER_MAP};
    const std::string operation =
        fmt::format("allocate {} MiB for the classifier's rules and connections",
                    block_count * sizeof(PolicyBlock) >> 20);
    const auto chunk = common::check_descriptor(
        bpf_map_create(BPF_MAP_TYPE_ARRAY, "policy_chunk", sizeof(uint32_t), sizeof(PolicyBlock),
                       block_count, &options),
        operation);
    const int descriptor = chunk.get();
    common::check_system_call(
        bpf_map_update_elem(chunk_map_.get(), &next_chunk_index_, &descriptor, BPF_ANY), operation);
    map_chunk(descriptor, block_count);
    free_count += block_count;
  }
}

BlockId PolicyBlocks::allocate_block(const Owner& owner) {
  reserve_blocks(1);
  const BlockId id = std::ranges::find_if(blocks_, [&](const auto& entry) {
                       return get_table(entry.first)->owner_mac == 0;
                     })->first;
  std::ranges::fill(get_block(id)->bytes, 0);
  policy::ConnectionTable& table = *get_table(id);
  table.owner_vni = owner.vni;
  table.owner_id = owner.id;
  policy::store_word(table.owner_mac, owner.mac);
  return id;
}

void PolicyBlocks::free_block(BlockId id) { get_table(id)->owner_mac = 0; }

std::shared_ptr<policy::ConnectionTable> PolicyBlocks::share_table(BlockId id) {
  std::shared_ptr<policy::ConnectionTable> table = shared_tables_[id].lock();
  if (table == nullptr) {
    table = {std::make_shared<std::shared_ptr<PolicyBlock>>(get_block(id)), get_table(id)};
    shared_tables_[id] = table;
  }
  return table;
}

bool PolicyBlocks::is_referenced(BlockId id) const {
  const auto table = shared_tables_.find(id);
  return table != shared_tables_.end() && !table->second.expired();
}

}  // namespace overlay::bridge

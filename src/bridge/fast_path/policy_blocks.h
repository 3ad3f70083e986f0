// Allocates the classifier's PolicyBlocks. They outlast the process. Every method can throw
// std::runtime_error.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "bridge/fast_path/policy_maps.h"
#include "common/file_descriptor.h"

namespace overlay::bridge {

class PolicyBlocks {
 public:
  /// What a block's policy::ConnectionTable names as its owner.
  struct Owner {
    uint32_t vni;
    wire::MacAddress mac;
    uint64_t id;

    bool operator==(const Owner&) const = default;
  };
  /// No VM has it.
  static constexpr Owner kRulesOwner = {0, UINT64_MAX, 0};

  explicit PolicyBlocks(int program);

  /// Follows the chunks that another process has added.
  void map_chunks();
  /// The blocks that are not free.
  std::map<BlockId, Owner> list_owners() const;
  /// Makes sure that `count` blocks are free. Adding a chunk waits for an RCU grace period, which
  /// takes some tens of milliseconds.
  void reserve_blocks(size_t count);
  /// Returns a block that is filled with zeros, except for its owner.
  BlockId allocate_block(const Owner& owner);
  /// No program may be using it, and it must not be is_referenced().
  void free_block(BlockId id);
  const std::shared_ptr<PolicyBlock>& get_block(BlockId id) const { return blocks_.at(id); }
  /// The result has a reference count of its own, so a weak pointer to it expires before the block
  /// gets another owner.
  std::shared_ptr<policy::ConnectionTable> share_table(BlockId id);
  /// True while a result of share_table() exists.
  bool is_referenced(BlockId id) const;

 private:
  policy::ConnectionTable* get_table(BlockId id) const {
    return reinterpret_cast<policy::ConnectionTable*>(get_block(id).get());
  }
  void map_chunk(int chunk, uint32_t block_count);

  common::FileDescriptor chunk_map_;
  uint32_t next_chunk_index_ = 1;
  std::map<BlockId, std::shared_ptr<PolicyBlock>> blocks_;
  std::map<BlockId, std::weak_ptr<policy::ConnectionTable>> shared_tables_;
};

}  // namespace overlay::bridge

#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>

namespace overlay::datapath {

/// Searches a FIFO list that is linked by `Node::next`. A late reply names a node that has left the
/// list, so a failed search indexes the nodes that it has passed, and no later one passes them
/// again. A list whose searches succeed needs no index.
template <typename Node, uint64_t (*GetKey)(const Node&)>
class ListIndex {
 public:
  /// A failed search of fewer nodes leaves them unindexed.
  static constexpr size_t kMinIndexedCount = 64;

  /// True if a node of the list that begins at `head` has `key`.
  bool contains_key(const Node* head, uint64_t key) {
    if (prefix_ && prefix_->key_counts.contains(key)) {
      return true;
    }
    const Node* first = prefix_ ? prefix_->last->next : head;
    size_t node_count = 0;
    for (const Node* node = first; node != nullptr; node = node->next, ++node_count) {
      if (GetKey(*node) == key) {
        return true;
      }
    }
    if (node_count >= kMinIndexedCount) {
      if (!prefix_) {
        prefix_ = std::make_unique<Prefix>();
      }
      for (const Node* node = first; node != nullptr; node = node->next) {
        ++prefix_->key_counts[GetKey(*node)];
        prefix_->last = node;
      }
    }
    return false;
  }

  /// Must be called before `head` is freed.
  void remove_head(const Node& head) {
    if (!prefix_) [[likely]] {
      return;
    }
    if (&head == prefix_->last) {
      clear();
    } else if (const auto entry = prefix_->key_counts.find(GetKey(head)); --entry->second == 0) {
      prefix_->key_counts.erase(entry);
    }
  }

  /// Must be called if any other node is removed.
  void clear() { prefix_.reset(); }

 private:
  /// The indexed nodes, from the list's head to `last`.
  struct Prefix {
    absl::flat_hash_map<uint64_t, uint32_t> key_counts;
    const Node* last = nullptr;
  };

  std::unique_ptr<Prefix> prefix_;
};

}  // namespace overlay::datapath

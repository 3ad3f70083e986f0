#pragma once

#include "policy/policy.h"

namespace overlay::datapath {

/// The result of Policy::match_tags() for the short lists of tags that a network's senders have had
/// lately. It is keyed by the tags themselves, so only another policy invalidates it.
class TagCache {
 public:
  /// `tags` are 32-bit integers. The result is valid until the next call.
  [[gnu::always_inline]] const policy::EndpointRules& match_tags(const policy::Policy& policy,
                                                                 wire::Bytes tags,
                                                                 bool is_big_endian) {
    const size_t size = tags.size();
    if (size - sizeof(uint32_t) > kMaxSize - sizeof(uint32_t)) [[unlikely]] {
      return size == 0 ? policy.get_header().untagged_rules
                       : fill_entry(uncached_, policy, tags, is_big_endian);
    }
    // These loads overlap unless there are four tags.
    const auto load_pair = [&](size_t offset) {
      uint32_t first, last;
      std::memcpy(&first, &tags[offset], sizeof first);
      std::memcpy(&last, &tags[size - sizeof last - offset], sizeof last);
      return uint64_t{first} << 32 | last;
    };
    const uint64_t outer_tags = load_pair(0);
    const uint64_t inner_tags = load_pair(size > 4 ? 4 : 0);
    const uint64_t format = size + (is_big_endian ? 1 : 0);
    const size_t index =
        (outer_tags + inner_tags * 5) * 0x9E3779B97F4A7C15 >> (64 - kIndexBitCount);
    Key& key = keys_[index];
    if (key.outer_tags != outer_tags || key.inner_tags != inner_tags || key.format != format)
        [[unlikely]] {
      key = {outer_tags, inner_tags, format};
      fill_entry(entries_[index], policy, tags, is_big_endian);
    }
    return entries_[index];
  }

 private:
  static constexpr size_t kMaxSize = 4 * sizeof(uint32_t);
  static constexpr int kIndexBitCount = 6;

  struct Key {
    uint64_t outer_tags;
    uint64_t inner_tags;
    /// The size and the byte order. 0 in a free entry.
    uint64_t format;
  };

  [[gnu::noinline]] static const policy::EndpointRules& fill_entry(policy::EndpointRules& entry,
                                                                   const policy::Policy& policy,
                                                                   wire::Bytes tags,
                                                                   bool is_big_endian) {
    entry = policy.get_header().untagged_rules;
    for (uint32_t tag = 0; tags.size() >= sizeof tag; tags = tags.subspan(sizeof tag)) {
      std::memcpy(&tag, tags.data(), sizeof tag);
      add_tag_rules(policy.get_view(), is_big_endian ? wire::swap_big_endian(tag) : tag, entry);
    }
    return entry;
  }

  alignas(64) std::array<policy::EndpointRules, 1 << kIndexBitCount> entries_;
  policy::EndpointRules uncached_;
  std::array<Key, 1 << kIndexBitCount> keys_ = {};
};

}  // namespace overlay::datapath

#include "datapath/fragment_cache.h"

namespace overlay::datapath {

FragmentCache::Source& FragmentCache::get_source(VmKey key, protocol::Time now) {
  if (now >= expiry_at_) {
    absl::erase_if(sources_, [&](const auto& item) {
      const bool is_expired = now - item.second.used_at > kLifetime;
      overflow_count_ -= is_expired ? item.second.overflow_keys.size() : 0;
      return is_expired;
    });
    expiry_at_ = now + kLifetime;
  }
  Source& source = sources_[key];
  source.used_at = now;
  return source;
}

uint32_t FragmentCache::get_flow_hash(VmKey source, const wire::FlowInfo& fragment,
                                      protocol::Time now) {
  Source& entry = get_source(source, now);
  std::vector<Datagram>& datagrams = entry.datagrams;
  const auto known = std::ranges::find(datagrams.rbegin(), datagrams.rend(), fragment.datagram_key,
                                       &Datagram::key);
  if (fragment.part == wire::FlowInfo::Part::kLaterFragment) {
    if (known == datagrams.rend()) {
      const auto older = entry.overflow.find(fragment.datagram_key);
      return older != entry.overflow.end() ? older->second.flow_hash : fragment.hash;
    }
    known->has_last_fragment |= fragment.is_last_fragment;
    return known->flow_hash;
  }
  // A broadcast comes here once for each peer.
  const bool is_newest =
      !datagrams.empty() && known == datagrams.rbegin() && known->flow_hash == fragment.hash;
  if (crash_log_ != nullptr && !is_newest) {
    crash_log_->first_fragments.append({now, source, fragment.datagram_key, fragment.hash});
  }
  add_datagram(source, {fragment.datagram_key, fragment.hash}, now);
  return fragment.hash;
}

std::span<const FragmentCache::Datagram> FragmentCache::get_datagrams(VmKey source) const {
  const auto entry = sources_.find(source);
  return entry != sources_.end() ? entry->second.datagrams : std::span<const Datagram>();
}

void FragmentCache::add_datagram(VmKey source, Datagram datagram, protocol::Time now) {
  Source& entry = get_source(source, now);
  std::vector<Datagram>& datagrams = entry.datagrams;
  std::erase_if(datagrams, [&](const Datagram& known) { return known.key == datagram.key; });
  entry.overflow.erase(datagram.key);
  if (datagrams.size() == kDatagramCount + kOlderDatagramCount) {
    const auto older = std::span(datagrams).first(kOlderDatagramCount + 1);
    const auto finished = std::ranges::find_if(older, &Datagram::has_last_fragment);
    if (finished == older.end()) {
      add_overflow(entry, datagrams.front());
    }
    datagrams.erase(datagrams.begin() + (finished != older.end() ? finished - older.begin() : 0));
  }
  datagrams.push_back(datagram);
}

void FragmentCache::add_overflow(Source& source, const Datagram& datagram) {
  if (overflow_count_ == kOverflowCount) {
    shrink_overflow();
  }
  source.overflow[datagram.key] = {
      datagram.flow_hash,
      static_cast<uint32_t>(source.removed_count + source.overflow_keys.size())};
  source.overflow_keys.push_back(datagram.key);
  ++overflow_count_;
}

void FragmentCache::shrink_overflow() {
  // The search visits every VM, so it frees this many entries at once.
  constexpr int kRemovedCount = 64;
  Source& source = std::ranges::max_element(sources_, {}, [](const auto& item) {
                     return item.second.overflow_keys.size();
                   })->second;
  for (int count = 0; count < kRemovedCount && !source.overflow_keys.empty(); ++count) {
    const auto entry = source.overflow.find(source.overflow_keys.front());
    if (entry != source.overflow.end() && entry->second.position == source.removed_count) {
      source.overflow.erase(entry);
    }
    source.overflow_keys.pop_front();
    ++source.removed_count;
    --overflow_count_;
  }
  if (source.overflow.capacity() > 4 * source.overflow_keys.size()) {
    source.overflow.rehash(0);
  }
}

void FragmentCache::save(state::Engine& saved, protocol::Time now) const {
  for (const auto& [key, source] : sources_) {
    if (now - source.used_at > kLifetime) {
      continue;
    }
    state::FragmentSource& saved_source = *saved.add_fragment_sources();
    saved_source.mutable_key()->set_vni(key.vni);
    saved_source.mutable_key()->set_mac(key.mac);
    for (const uint64_t datagram_key : source.overflow_keys) {
      if (const auto entry = source.overflow.find(datagram_key); entry != source.overflow.end()) {
        saved_source.add_datagram_keys(datagram_key);
        saved_source.add_flow_hashes(entry->second.flow_hash);
      }
    }
    for (const Datagram& datagram : source.datagrams) {
      saved_source.add_datagram_keys(datagram.key);
      saved_source.add_flow_hashes(datagram.flow_hash);
    }
  }
}

void FragmentCache::restore(const state::Engine& saved, protocol::Time now) {
  for (const state::FragmentSource& source : saved.fragment_sources()) {
    protocol::check_state(source.datagram_keys_size() == source.flow_hashes_size(), "fragment");
    const VmKey key = {source.key().vni(), source.key().mac()};
    const int overflow_end =
        source.datagram_keys_size() - static_cast<int>(kDatagramCount + kOlderDatagramCount);
    for (int index = 0; index < source.datagram_keys_size(); ++index) {
      const Datagram datagram = {source.datagram_keys(index), source.flow_hashes(index)};
      if (index < overflow_end) {
        add_overflow(get_source(key, now), datagram);
      } else {
        add_datagram(key, datagram, now);
      }
    }
  }
}

}  // namespace overlay::datapath

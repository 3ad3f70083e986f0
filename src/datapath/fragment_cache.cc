#include "datapath/fragment_cache.h"

namespace overlay::datapath {

FragmentCache::Source& FragmentCache::get_source(VmKey key, protocol::Time now) {
  if (now >= expiry_at_) {
    absl::erase_if(sources_,
                   [&](const auto& item) { return now - item.second.used_at > kLifetime; });
    expiry_at_ = now + kLifetime;
  }
  Source& source = sources_[key];
  source.used_at = now;
  return source;
}

uint32_t FragmentCache::get_flow_hash(VmKey source, const wire::FlowInfo& fragment,
                                      protocol::Time now) {
  std::vector<Datagram>& datagrams = get_source(source, now).datagrams;
  const auto known = std::ranges::find(datagrams.rbegin(), datagrams.rend(), fragment.datagram_key,
                                       &Datagram::key);
  if (fragment.part == wire::FlowInfo::Part::kLaterFragment) {
    if (known == datagrams.rend()) {
      return fragment.hash;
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
  std::vector<Datagram>& datagrams = get_source(source, now).datagrams;
  std::erase_if(datagrams, [&](const Datagram& known) { return known.key == datagram.key; });
  if (datagrams.size() == kDatagramCount + kOlderDatagramCount) {
    const auto older = std::span(datagrams).first(kOlderDatagramCount + 1);
    const auto finished = std::ranges::find_if(older, &Datagram::has_last_fragment);
    datagrams.erase(datagrams.begin() + (finished != older.end() ? finished - older.begin() : 0));
  }
  datagrams.push_back(datagram);
}

void FragmentCache::save(state::Engine& saved, protocol::Time now) const {
  for (const auto& [key, source] : sources_) {
    if (now - source.used_at > kLifetime) {
      continue;
    }
    state::FragmentSource& saved_source = *saved.add_fragment_sources();
    saved_source.mutable_key()->set_vni(key.vni);
    saved_source.mutable_key()->set_mac(key.mac);
    for (const Datagram& datagram : source.datagrams) {
      saved_source.add_datagram_keys(datagram.key);
      saved_source.add_flow_hashes(datagram.flow_hash);
    }
  }
}

void FragmentCache::restore(const state::Engine& saved, protocol::Time now) {
  for (const state::FragmentSource& source : saved.fragment_sources()) {
    protocol::check_state(source.datagram_keys_size() == source.flow_hashes_size(), "fragment");
    for (int index = 0; index < source.datagram_keys_size(); ++index) {
      add_datagram({source.key().vni(), source.key().mac()},
                   {source.datagram_keys(index), source.flow_hashes(index)}, now);
    }
  }
}

}  // namespace overlay::datapath

#include "datapath/adopted/kernel_lanes.h"

#include <atomic>
#include <bit>
#include <utility>

namespace overlay::datapath {
namespace {

LaneTerms get_terms(uint64_t word) { return std::bit_cast<LaneTerms>(static_cast<uint32_t>(word)); }

uint64_t make_word(uint64_t sent_count, LaneTerms terms) {
  return sent_count << kLaneCountShift | std::bit_cast<uint32_t>(terms);
}

}  // namespace

bool KernelLanes::publish_lanes(TransmitTables& tables) {
  for (TransmitPeer& entry : tables.peers) {
    if (wire::Ipv4Address free = 0;
        std::atomic_ref(entry.address).load() != 0 ||
        !std::atomic_ref(entry.address).compare_exchange_strong(free, address_)) {
      continue;
    }
    entry_ = &entry;
    for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
      // A free entry's lanes are revoked, so the classifier does not write them.
      const std::atomic_ref word(entry.lanes[lane].word);
      word.store(make_word(lanes_[lane].sent_count, get_terms(word.load())));
      write_terms(lane, lanes_[lane].grant, /*changes_version=*/true);
    }
    return true;
  }
  return false;
}

void KernelLanes::withdraw_lanes() {
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    write_terms(lane, {}, /*changes_version=*/true);
  }
  std::atomic_ref(std::exchange(entry_, nullptr)->address).store(0);
}

void KernelLanes::set_grant(uint8_t lane, const LaneGrant& grant) {
  const LaneGrant previous = std::exchange(lanes_[lane].grant, grant);
  if (is_published() && grant != previous) {
    // A renewal must not fail an admission, because that frame would block its route.
    write_terms(lane, grant, /*changes_version=*/grant.expires_at < previous.expires_at);
  }
}

void KernelLanes::write_terms(uint8_t lane, const LaneGrant& grant, bool changes_version) {
  TransmitLane& entry = entry_->lanes[lane];
  std::atomic_ref(entry.expiry_ns).store(grant.expires_at.time_since_epoch().count());
  const std::atomic_ref word(entry.word);
  uint64_t previous = word.load();
  const LaneTerms terms = {.max_outer_size = grant.max_outer_size,
                           .port_index = protocol::get_port_index(grant.path),
                           .format = protocol::get_format(grant.path),
                           .is_unleased = grant.is_unleased,
                           .version = get_terms(previous).version + (changes_version ? 1U : 0U)};
  while (!word.compare_exchange_weak(previous, make_word(previous >> kLaneCountShift, terms))) {
  }
  add_counts(lane, previous);
}

void KernelLanes::add_counts(uint8_t lane, uint64_t word) {
  const uint32_t sent_count = word >> kLaneCountShift;
  const uint32_t increase = sent_count - std::exchange(lanes_[lane].sent_count, sent_count);
  counters_[get_format_counter(kSentVxlan, get_terms(word).format)] += increase;
  counters_[kKernelSent] += increase;
}

uint32_t KernelLanes::get_sent_count(uint8_t lane) {
  if (is_published()) {
    add_counts(lane, std::atomic_ref(entry_->lanes[lane].word).load());
  }
  return lanes_[lane].sent_count;
}

void KernelLanes::collect_counts() {
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    get_sent_count(lane);
  }
}

void KernelLanes::restart_admissions() {
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    write_terms(lane, lanes_[lane].grant, /*changes_version=*/true);
  }
}

}  // namespace overlay::datapath

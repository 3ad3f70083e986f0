#include "protocol/membership/witness.h"

#include <algorithm>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

/// The interval grows by this much with each attempt.
constexpr Duration kRetryStep = 2ms;
constexpr Duration kMaxRetryInterval = 25ms;
constexpr Duration kWatchInterval = 100ms;

constexpr size_t kHasVmsOffset = 16;
constexpr size_t kIsForWitnessOffset = 17;
constexpr size_t kVmsOffset = 18;
constexpr size_t kVmSize = 18;

constexpr size_t kTakenAddressesOffset = 9;
constexpr size_t kTakenAddressSize = 18;
static_assert(kTakenAddressesOffset + kMaxTakenAddressCount * kTakenAddressSize <=
              wire::kMaxPayloadSize);

}  // namespace

std::set<wire::Ipv4Address> list_other_witnesses(const schema::WitnessList& list,
                                                 wire::Ipv4Address own_address) {
  std::set<wire::Ipv4Address> addresses;
  for (const schema::Witness& witness : list.witnesses()) {
    addresses.insert(witness.address());
  }
  addresses.erase(own_address);
  return addresses;
}

std::vector<uint8_t> encode_table_summary(const TableSummary& summary) {
  const bool has_vms =
      summary.vms && kVmsOffset + summary.vms->size() * kVmSize <= wire::kMaxPayloadSize;
  std::vector<uint8_t> payload(has_vms ? kVmsOffset + summary.vms->size() * kVmSize : kVmsOffset);
  payload[kHasVmsOffset] = has_vms ? 1 : 0;
  payload[kIsForWitnessOffset] = summary.is_for_witness ? 1 : 0;
  wire::store_big_endian(payload.data(), summary.revision);
  wire::store_big_endian(payload.data() + sizeof(uint64_t), summary.digest);
  for (size_t index = 0; has_vms && index < summary.vms->size(); ++index) {
    const TableSummary::Vm& vm = (*summary.vms)[index];
    uint8_t* entry = &payload[kVmsOffset + index * kVmSize];
    wire::store_big_endian(entry, vm.vni);
    wire::store_big_endian(entry + 4, vm.network_name_hash);
    wire::store_big_endian(entry + 8, vm.tags_hash);
    wire::store_mac(entry + 12, vm.mac);
  }
  return payload;
}

std::optional<TableSummary> decode_table_summary(wire::Bytes payload) {
  if (payload.size() < kVmsOffset) {
    return std::nullopt;
  }
  TableSummary summary = {wire::load_big_endian<uint64_t>(payload.data()),
                          wire::load_big_endian<uint64_t>(payload.data() + sizeof(uint64_t)),
                          std::nullopt, payload[kIsForWitnessOffset] != 0};
  if (payload[kHasVmsOffset] != 0) {
    std::vector<TableSummary::Vm>& vms = summary.vms.emplace();
    for (size_t offset = kVmsOffset; offset + kVmSize <= payload.size(); offset += kVmSize) {
      const uint8_t* entry = &payload[offset];
      vms.push_back({.vni = wire::load_big_endian<uint32_t>(entry),
                     .mac = wire::load_mac(entry + 12),
                     .network_name_hash = wire::load_big_endian<uint32_t>(entry + 4),
                     .tags_hash = wire::load_big_endian<uint32_t>(entry + 8)});
    }
  }
  return summary;
}

uint64_t find_required_revision(const schema::WitnessList& list, wire::Ipv4Address requester) {
  const auto entry = std::ranges::find(list.witnesses(), requester, &schema::Witness::address);
  return entry != list.witnesses().end() ? entry->required_revision() : kUnknownRevision;
}

std::vector<uint8_t> encode_witness_reply(uint64_t required_revision, uint8_t flags) {
  std::vector<uint8_t> payload(sizeof(required_revision) + (flags != 0 ? 1 : 0), flags);
  wire::store_big_endian(payload.data(), required_revision);
  return payload;
}

void append_taken_addresses(const schema::WitnessList& list, wire::Ipv4Address requester,
                            std::vector<uint8_t>& payload) {
  const auto witness = std::ranges::find(list.witnesses(), requester, &schema::Witness::address);
  if (witness == list.witnesses().end()) {
    return;
  }
  const size_t count = std::min<size_t>(witness->taken_addresses_size(), kMaxTakenAddressCount);
  for (size_t index = 0; index < count; ++index) {
    const schema::TakenAddress& address = witness->taken_addresses(static_cast<int>(index));
    const size_t offset = kTakenAddressesOffset + index * kTakenAddressSize;
    payload.resize(offset + kTakenAddressSize);
    wire::store_big_endian(&payload[offset], address.vni());
    wire::store_mac(&payload[offset + 4], address.mac());
    wire::store_big_endian(&payload[offset + 10], address.revision());
  }
}

std::vector<schema::TakenAddress> decode_taken_addresses(wire::Bytes payload) {
  std::vector<schema::TakenAddress> addresses;
  for (size_t offset = kTakenAddressesOffset; offset + kTakenAddressSize <= payload.size();
       offset += kTakenAddressSize) {
    schema::TakenAddress& address = addresses.emplace_back();
    address.set_vni(wire::load_big_endian<uint32_t>(&payload[offset]));
    address.set_mac(wire::load_mac(&payload[offset + 4]));
    address.set_revision(wire::load_big_endian<uint64_t>(&payload[offset + 10]));
  }
  return addresses;
}

uint64_t decode_witness_reply(wire::Bytes payload) {
  return payload.size() >= sizeof(uint64_t) ? wire::load_big_endian<uint64_t>(payload.data())
                                            : kUnknownRevision;
}

uint8_t decode_witness_flags(wire::Bytes payload) {
  return payload.size() > sizeof(uint64_t) ? payload[sizeof(uint64_t)] : 0;
}

WitnessCheck::WitnessCheck(const schema::WitnessList& list, wire::Ipv4Address own_address,
                           uint64_t revision, Duration confirmation_delay)
    : revision_(revision),
      confirmation_delay_(confirmation_delay),
      pending_witnesses_(list_other_witnesses(list, own_address)) {}

std::optional<unsigned> WitnessCheck::advance_time(Time now) {
  if (now < get_deadline()) {
    return std::nullopt;
  }
  if (now >= confirm_at_) {
    phase_ = Phase::kConfirmed;
    return std::nullopt;
  }
  retry_at_ = now + std::min(kRetryStep * (attempt_count_ + 1), kMaxRetryInterval);
  return attempt_count_++;
}

void WitnessCheck::on_answer(wire::Ipv4Address witness, uint64_t required_revision, Time now) {
  if (phase_ == Phase::kOutdated || required_revision == kUnknownRevision) {
    return;
  }
  if (required_revision > revision_) {
    phase_ = Phase::kOutdated;
    objection_ = {witness, required_revision};
  } else if (pending_witnesses_.erase(witness) != 0) {
    confirm_at_ = std::min(confirm_at_, now + confirmation_delay_);
    phase_ = pending_witnesses_.empty() || now >= confirm_at_ ? Phase::kConfirmed
                                                              : Phase::kPartlyConfirmed;
  }
}

Time WitnessCheck::get_deadline() const {
  const bool is_asking = phase_ == Phase::kAsking || phase_ == Phase::kPartlyConfirmed;
  return is_asking && !pending_witnesses_.empty() ? std::min(retry_at_, confirm_at_) : kNever;
}

WitnessWatch::WitnessWatch(const schema::WitnessList& list, wire::Ipv4Address own_address,
                           uint64_t revision,
                           const std::optional<std::set<wire::Ipv4Address>>& silent_witnesses)
    : revision_(revision),
      witnesses_(list_other_witnesses(list, own_address)),
      pending_witnesses_(witnesses_),
      blocked_witnesses_(silent_witnesses.value_or(pending_witnesses_)) {}

std::optional<unsigned> WitnessWatch::advance_time(Time now) {
  if (now < get_deadline()) {
    return std::nullopt;
  }
  asked_at_ = now;
  retry_at_ = now + kWatchInterval;
  return attempt_count_++;
}

bool WitnessWatch::on_answer(wire::Ipv4Address peer, uint64_t required_revision, uint8_t flags) {
  const bool is_objection = required_revision > revision_;
  const bool is_compatible = !is_objection || (flags & kCompatibleTables) != 0;
  const bool is_provisional = (flags & kProvisionalAnswer) != 0;
  if (const auto check = peer_checks_.find(peer); check != peer_checks_.end()) {
    check->second.is_confirmed = is_compatible;
    check->second.is_provisional = is_provisional;
  } else if (!pending_witnesses_.contains(peer)) {
    return false;
  } else if (!is_compatible) {
    blocked_witnesses_.insert(peer);
  } else {
    blocked_witnesses_.erase(peer);
    if (!is_provisional && !is_objection) {
      pending_witnesses_.erase(peer);
    }
  }
  return is_objection;
}

bool WitnessWatch::is_blocked(wire::Ipv4Address peer) const {
  if (is_witness(peer)) {
    return blocked_witnesses_.contains(peer);
  }
  const auto check = peer_checks_.find(peer);
  return check == peer_checks_.end() || !check->second.is_confirmed;
}

std::optional<unsigned> WitnessWatch::start_peer_attempt(wire::Ipv4Address peer, Time now) {
  PeerCheck& check = peer_checks_[peer];
  if ((check.is_confirmed && !check.is_provisional) ||
      now < check.asked_at + (check.is_confirmed ? kWatchInterval : kRetryStep)) {
    return std::nullopt;
  }
  check.asked_at = now;
  return check.attempt_count++;
}

void WitnessWatch::advance_retry_deadline(Time now) {
  retry_at_ = std::min(retry_at_, std::max(now, asked_at_ + kRetryStep));
}

}  // namespace overlay::protocol

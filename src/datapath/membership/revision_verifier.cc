#include "datapath/membership/revision_verifier.h"

#include <xxhash.h>

#include "datapath/engine_implementation.h"

namespace overlay::datapath {
namespace {

uint64_t hash_number(uint64_t number, uint64_t seed) {
  std::array<uint8_t, sizeof(number)> bytes;
  wire::store_big_endian(bytes.data(), number);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint32_t hash_name(const Network& network) {
  return static_cast<uint32_t>(XXH3_64bits(network.name.data(), network.name.size()));
}

protocol::TableSummary::Vm summarize_vm(const Vm& vm) {
  uint64_t tags_hash = 0;
  for (const uint32_t tag : vm.tags) {
    tags_hash = hash_number(tag, tags_hash);
  }
  return {vm.key.vni, vm.key.mac, hash_name(*vm.network), static_cast<uint32_t>(tags_hash)};
}

/// Both hosts have every VM of a shared network, so the result depends only on the revision.
protocol::TableSummary summarize_tables(const Tables& tables, wire::Ipv4Address requester,
                                        wire::Ipv4Address responder) {
  std::vector<protocol::TableSummary::Vm> vms;
  for (const auto& [vni, network] : tables.get_networks()) {
    const size_t earlier_count = vms.size();
    bool has_responder = false;
    for (const auto& [mac, vm] : network->vms) {
      const wire::Ipv4Address host = vm->placement.get_listed().host;
      has_responder |= host == responder;
      if (host == requester) {
        vms.push_back(summarize_vm(*vm));
      }
    }
    vms.resize(has_responder ? vms.size() : earlier_count);
  }
  uint64_t digest = 0;
  for (const auto& vm : vms) {
    digest = hash_number(uint64_t{vm.network_name_hash} << 32 | vm.tags_hash,
                         hash_number(vm.mac, hash_number(vm.vni, digest)));
  }
  return {tables.get_revision(), digest, std::move(vms)};
}

/// `tables` drop the frames of a network or a VM that they lack, so that is no conflict.
bool has_conflict(const Tables& tables, const protocol::TableSummary::Vm& summary) {
  const Network* network = tables.find_network(summary.vni);
  const Vm* vm = tables.find_vm({summary.vni, summary.mac});
  return (network != nullptr && hash_name(*network) != summary.network_name_hash) ||
         (vm != nullptr && summarize_vm(*vm).tags_hash != summary.tags_hash);
}

}  // namespace

RevisionVerifier& Engine::get_witnesses() {
  return implementation_->pipeline.control.get_witnesses();
}

RevisionVerifier::RevisionVerifier(const EngineTime& time, const EngineConfig& config,
                                   Tables& tables, ControlHandler& control)
    : time_(time), config_(config), tables_(tables) {
  control.register_handler(protocol::kWitnessRequest, MessageRole::kRequest, *this);
  control.register_handler(protocol::kWitnessReply, MessageRole::kReply, *this);
}

void RevisionVerifier::start_watch(const protocol::WitnessWatch& watch,
                                   RevisionConflictHandler on_objection) {
  watch_ = watch;
  on_objection_ = std::move(on_objection);
}

bool RevisionVerifier::admit_message(Peer& peer, const wire::ControlMessage& message) {
  if (!watch_ || message.type == protocol::kWitnessReply ||
      message.type == protocol::kWitnessRequest) {
    return true;
  }
  const wire::Ipv4Address address = peer.get_address();
  const bool is_blocked = watch_->is_blocked(address);
  if (watch_->is_witness(address)) {
    if (is_blocked) {
      watch_->advance_retry_deadline(time_.now);
    }
    return !is_blocked;
  }
  if (const auto attempt = watch_->start_peer_attempt(address, time_.now)) {
    send_request(peer, *attempt);
  }
  return !is_blocked;
}

void RevisionVerifier::send_request(Peer& peer, unsigned attempt) {
  std::vector<uint8_t> payload;
  if (watch_) {
    protocol::TableSummary summary = summarize_tables(tables_, config_.address, peer.get_address());
    summary.is_for_witness = watch_->is_witness(peer.get_address());
    payload = protocol::encode_table_summary(summary);
  }
  peer.send_message(protocol::kWitnessRequest, std::move(payload), time_.now, attempt);
}

void RevisionVerifier::send_requests() {
  if (check_ != nullptr) {
    ask_witnesses(check_->get_pending_witnesses(), check_->advance_time(time_.now));
  } else if (watch_) {
    ask_witnesses(watch_->get_pending_witnesses(), watch_->advance_time(time_.now));
  }
  ask_witnesses(revision_check_.get_pending_witnesses(), revision_check_.advance_time(time_.now));
  if (const std::optional<unsigned> attempt = revision_check_.start_poll(time_.now)) {
    for (const wire::Ipv4Address address : revision_check_.get_witnesses()) {
      if (Peer* peer = tables_.find_peer(address); peer != nullptr && !peer->is_unmanaged()) {
        send_request(*peer, *attempt);
      }
    }
  }
}

void RevisionVerifier::ask_witnesses(const std::set<wire::Ipv4Address>& addresses,
                                     std::optional<unsigned> attempt) {
  if (!attempt) {
    return;
  }
  for (const wire::Ipv4Address address : addresses) {
    if (Peer* peer = tables_.find_peer(address)) {
      send_request(*peer, *attempt);
    }
  }
}

std::vector<uint8_t> RevisionVerifier::make_answer(wire::Ipv4Address requester,
                                                   wire::Bytes request_payload) const {
  uint64_t revision = protocol::find_required_revision(tables_.get_witness_list(), requester);
  const bool is_provisional =
      config_.is_starting || (watch_ && !watch_->get_pending_witnesses().empty());
  uint8_t flags = is_provisional ? protocol::kProvisionalAnswer : 0;
  const auto summary = protocol::decode_table_summary(request_payload);
  if (summary && summary->revision < tables_.get_revision()) {
    const bool is_equal =
        summary->digest == summarize_tables(tables_, requester, config_.address).digest;
    if (!is_equal && (!summary->is_for_witness || revision == protocol::kUnknownRevision)) {
      revision = std::max(revision, summary->revision + 1);
    }
    const auto is_in_conflict = [&](const auto& vm) { return has_conflict(tables_, vm); };
    if (is_equal || (summary->vms && std::ranges::none_of(*summary->vms, is_in_conflict))) {
      flags |= protocol::kCompatibleTables;
    }
  }
  std::vector<uint8_t> payload = protocol::encode_witness_reply(revision, flags);
  protocol::append_taken_addresses(tables_.get_witness_list(), requester, payload);
  return payload;
}

void RevisionVerifier::on_message(Peer& peer, const InboundPacket& /*packet*/,
                                  const wire::ControlMessage& message) {
  const wire::Ipv4Address address = peer.get_address();
  if (message.type == protocol::kWitnessRequest) {
    peer.send_reply(message, make_answer(address, message.payload));
    return;
  }
  const uint64_t revision = protocol::decode_witness_reply(message.payload);
  revision_check_.on_answer(address, revision, time_.now);
  revision_check_.on_taken_addresses(address, protocol::decode_taken_addresses(message.payload));
  if (check_ != nullptr) {
    check_->on_answer(address, revision, time_.now);
  } else if (watch_ && watch_->on_answer(address, revision,
                                         protocol::decode_witness_flags(message.payload))) {
    // A block stops no frame under a lease that was granted before.
    const bool is_urgent = watch_->is_blocked(address) ||
                           std::ranges::any_of(tables_.get_peers(), [](const auto& entry) {
                             return entry.second->is_unmanaged();
                           });
    on_objection_({address, revision, is_urgent});
  }
}

}  // namespace overlay::datapath

#include "datapath/start_check.h"

#include "datapath/witnesses.h"

namespace overlay::datapath {
namespace {

/// How long the other witnesses may object to tables that could be a backup.
constexpr protocol::Duration kConfirmationDelay = std::chrono::milliseconds(300);

schema::TableUpdate select_witnesses(const schema::TableUpdate& snapshot) {
  schema::TableUpdate tables;
  *tables.mutable_witness_list() = snapshot.witness_list();
  for (const schema::Host& host : snapshot.hosts()) {
    if (protocol::find_required_revision(snapshot.witness_list(), host.address()) !=
        protocol::kUnknownRevision) {
      *tables.add_hosts() = host;
    }
  }
  return tables;
}

}  // namespace

StartCheck::StartCheck(const EngineConfig& config, Clock& clock, std::span<Uplink* const> uplinks,
                       const schema::TableUpdate& snapshot, TableSource source)
    : clock_(clock),
      witness_check_(
          snapshot.witness_list(), config.address, snapshot.revision(),
          source == TableSource::kEarlierBoot ? kConfirmationDelay : protocol::Duration{}) {
  const schema::TableUpdate tables = select_witnesses(snapshot);
  for (Uplink* uplink : uplinks) {
    EngineConfig engine_config = config;
    engine_config.worker_index = engines_.size();
    engine_config.is_starting = true;
    EngineObserver& observer = *this;
    engines_.push_back(std::make_unique<Engine>(engine_config, clock, *uplink, observer));
    engines_.back()->apply_tables(tables);
  }
  if (source != TableSource::kController) {
    engines_.front()->get_witnesses().start_check(witness_check_);
  }
}

StartCheck::~StartCheck() = default;

size_t StartCheck::poll_uplinks() {
  size_t packet_count = 0;
  for (const auto& engine : engines_) {
    packet_count += engine->poll_uplink();
    if (engine->get_next_deadline() <= clock_.now()) {
      engine->run_timers();
    }
  }
  for (auto& [worker_index, packet, payload] : std::exchange(redirected_packets_, {})) {
    packet.payload = payload;
    engines_[worker_index]->handle_redirected_packet(packet);
  }
  return packet_count;
}

protocol::Time StartCheck::get_next_deadline() const {
  protocol::Time deadline = redirected_packets_.empty() ? protocol::kNever : clock_.now();
  for (const auto& engine : engines_) {
    deadline = std::min(deadline, engine->get_next_deadline());
  }
  return deadline;
}

void StartCheck::on_redirect(uint32_t worker_index, const InboundPacket& packet) {
  redirected_packets_.push_back(
      {worker_index, packet, {packet.payload.begin(), packet.payload.end()}});
}

}  // namespace overlay::datapath

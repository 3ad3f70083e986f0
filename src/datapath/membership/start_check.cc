#include "datapath/membership/start_check.h"

#include "datapath/leases/lease_releases.h"
#include "datapath/membership/revision_verifier.h"
#include "wire/control_codec.h"

namespace overlay::datapath {
namespace {

using protocol::TableSource;

/// How long the other witnesses may object to tables that could be a backup.
constexpr protocol::Duration kConfirmationDelay = std::chrono::milliseconds(300);

}  // namespace

StartCheck::StartCheck(const EngineConfig& config, Clock& clock, std::span<Uplink* const> uplinks,
                       const schema::TableUpdate& snapshot, const Options& options)
    : clock_(clock),
      leaving_formats_(options.leaving_formats),
      witness_check_(snapshot.witness_list(), config.address, snapshot.revision(),
                     options.table_source == TableSource::kEarlierBoot ? kConfirmationDelay
                                                                       : protocol::Duration{}) {
  for (Uplink* uplink : uplinks) {
    EngineConfig engine_config = config;
    engine_config.worker_index = engines_.size();
    engine_config.is_starting = true;
    for (const wire::Format format : wire::kFormats) {
      if (wire::has_format(leaving_formats_, format)) {
        engine_config.codecs[format] = wire::kControlCodecs[format];
      }
    }
    EngineObserver& observer = *this;
    engines_.push_back(std::make_unique<Engine>(engine_config, clock, *uplink, observer));
  }
  apply_tables(snapshot);
  if (options.table_source != TableSource::kController) {
    engines_.front()->get_witnesses().start_check(witness_check_);
  }
}

StartCheck::~StartCheck() = default;

void StartCheck::apply_tables(const schema::TableUpdate& snapshot) {
  // Not a snapshot, so that the engines keep the runtime record's entries about VMs.
  schema::TableUpdate tables;
  *tables.mutable_witness_list() = snapshot.witness_list();
  for (const schema::Host& host : snapshot.hosts()) {
    if (leaving_formats_ != 0 ||
        protocol::find_required_revision(snapshot.witness_list(), host.address()) !=
            protocol::kUnknownRevision) {
      *tables.add_hosts() = host;
    }
  }
  for (const auto& engine : engines_) {
    engine->apply_tables(tables);
    engine->get_lease_releases().start_leaving(leaving_formats_);
  }
}

void StartCheck::set_control_keys(const std::vector<wire::ControlKey>& keys) {
  for (const auto& engine : engines_) {
    engine->set_control_keys(keys);
  }
}

bool StartCheck::has_left_formats() const {
  return std::ranges::all_of(
      engines_, [](const auto& engine) { return engine->get_lease_releases().has_left_formats(); });
}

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

#include "tests/simulation/stage_checker.h"

#include "tests/simulation/world.h"

namespace overlay::simulation {

void StageChecker::on_status_reported(int host) const {
  const schema::Assignment* confirmed = world_.hosts[host]->get_confirmed_assignment();
  const daemon::SavedState* disk = world_.hosts[host]->get_disk();
  if (confirmed != nullptr &&
      (disk == nullptr || disk->assignment.SerializeAsString() != confirmed->SerializeAsString())) {
    world_.scheduler.fail("P4 unsaved stage", "host {} confirmed {}, which is not on its disk",
                          host, confirmed->ShortDebugString());
  }
}

void StageChecker::on_assignment_issued(int host, schema::Stage stage,
                                        wire::FormatSet build_formats) {
  const schema::Stage previous_stage = std::exchange(issued_stages_[host], stage);
  if (stage == previous_stage) {
    return;
  }
  world_.scheduler.trace("controller assigns h{} stage {}", host, static_cast<int>(stage));
  for (int other = 0; other < world_.fleet.get_host_count(); ++other) {
    const bool needs_confirmation =
        stage > previous_stage && (other == host || stage > schema::STAGE_SWITCHED);
    if (needs_confirmation && confirmed_stages_[other] < stage - 1) {
      world_.scheduler.fail("P4 unconfirmed stage",
                            "host {} was assigned stage {} while host {} had confirmed stage {}",
                            host, static_cast<int>(stage), other,
                            static_cast<int>(confirmed_stages_[other]));
    }
    // A VXLAN-only build can only be in `legacy`, whatever the others are in.
    const int other_stage = world_.hosts[other]->get_stage().value_or(schema::STAGE_LEGACY);
    if (stage < previous_stage && other != host && wire::has_format(build_formats, wire::kGeneve) &&
        other_stage > std::max<int>(stage + 1, schema::STAGE_SWITCHED)) {
      world_.scheduler.fail("P4 rollback barrier",
                            "host {} was assigned stage {} while host {} was in stage {}", host,
                            static_cast<int>(stage), other, other_stage);
    }
  }
}

void StageChecker::on_control_message_sent(const Packet& packet, wire::Bytes frame) const {
  const Host& host = *world_.hosts[packet.source];
  if (host.has_rejoined_since_start() ||
      wire::peek_message_type(frame) != wire::MessageType::kLeaseReply) {
    return;
  }
  const wire::FormatSet offered_formats =
      wire::decode_control_frame(frame, get_host_address(packet.source),
                                 get_host_address(packet.destination), {&kControlKey, 1})
          .value()
          .offered_formats;
  if (offered_formats != host.get_build_formats()) {
    world_.scheduler.fail("P4 trusted disk",
                          "host {} offers only formats {} before it has rejoined", packet.source,
                          offered_formats);
  }
}

void StageChecker::on_frame_sent(const Packet& packet) const {
  const schema::Assignment* confirmed = world_.hosts[packet.source]->get_confirmed_assignment();
  if (confirmed != nullptr &&
      (packet.format == wire::kGeneve ? confirmed->stage() < schema::STAGE_SWITCHED
                                      : confirmed->finalized())) {
    world_.scheduler.fail("P4 stage not in effect", "host {} sent {} after it confirmed {}",
                          packet.source, wire::kFormatInfo[packet.format].name,
                          confirmed->ShortDebugString());
  }
}

}  // namespace overlay::simulation

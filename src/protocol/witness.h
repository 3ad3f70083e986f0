// A starting host cannot tell whether its saved tables are current. Its witnesses know the table
// revision that it must have, and answer without a controller.
#pragma once

#include <optional>
#include <set>

#include "protocol/time.h"
#include "schema/tables.pb.h"
#include "wire/control_message.h"

namespace overlay::protocol {

inline constexpr wire::MessageType kWitnessRequest{16};
/// The payload is the required revision, in 8 bytes.
inline constexpr wire::MessageType kWitnessReply{17};

/// The answer of a host that is not a witness of the requester.
inline constexpr uint64_t kUnknownRevision = 0;

uint64_t find_required_revision(const schema::WitnessList& list, wire::Ipv4Address requester);
std::vector<uint8_t> encode_witness_reply(uint64_t required_revision);
uint64_t decode_witness_reply(wire::Bytes payload);

class WitnessCheck {
 public:
  enum class Phase : uint8_t { kAsking, kPartlyConfirmed, kConfirmed, kOutdated };

  struct Objection {
    wire::Ipv4Address witness = 0;
    uint64_t required_revision = 0;
  };

  /// A witness may be outdated itself, so after the first confirmation the others get
  /// `confirmation_delay` to object.
  WitnessCheck(const schema::WitnessList& list, wire::Ipv4Address own_address, uint64_t revision,
               Duration confirmation_delay);

  /// Returns the attempt's number if get_pending_witnesses() must be asked now.
  std::optional<unsigned> advance_time(Time now);
  void on_answer(wire::Ipv4Address witness, uint64_t required_revision, Time now);

  Time get_deadline() const;
  Phase get_phase() const { return phase_; }
  const std::set<wire::Ipv4Address>& get_pending_witnesses() const { return pending_witnesses_; }
  /// Valid in kOutdated.
  const Objection& get_objection() const { return objection_; }

 private:
  Phase phase_ = Phase::kAsking;
  uint64_t revision_;
  Duration confirmation_delay_;
  std::set<wire::Ipv4Address> pending_witnesses_;
  Objection objection_;
  unsigned attempt_count_ = 0;
  Time retry_at_ = kDistantPast;
  Time confirm_at_ = kNever;
};

}  // namespace overlay::protocol

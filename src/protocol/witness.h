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
/// The payload is the required revision, in 8 bytes. A further byte marks it as provisional: the
/// witness's own tables may be outdated.
inline constexpr wire::MessageType kWitnessReply{17};

/// The answer of a host that is not a witness of the requester.
inline constexpr uint64_t kUnknownRevision = 0;

uint64_t find_required_revision(const schema::WitnessList& list, wire::Ipv4Address requester);
std::vector<uint8_t> encode_witness_reply(uint64_t required_revision, bool is_provisional = false);
uint64_t decode_witness_reply(wire::Bytes payload);
bool is_provisional_witness_reply(wire::Bytes payload);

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

/// Continues the check on a host that went live without a controller, because the witnesses that
/// confirmed its tables may have been outdated too.
class WitnessWatch {
 public:
  /// `silent_witnesses` are those of `list` that have not answered yet. Absent: all of them.
  WitnessWatch(const schema::WitnessList& list, wire::Ipv4Address own_address, uint64_t revision,
               const std::optional<std::set<wire::Ipv4Address>>& silent_witnesses);

  /// Returns the attempt's number if get_pending_witnesses() must be asked now.
  std::optional<unsigned> advance_time(Time now);
  /// Returns true for an objection.
  bool on_answer(wire::Ipv4Address witness, uint64_t required_revision, bool is_provisional);
  /// Nothing else may be exchanged with such a witness, whose tables may give a VNI to another
  /// tenant.
  bool is_blocked(wire::Ipv4Address witness) const { return blocked_witnesses_.contains(witness); }
  /// Call for a message from a blocked witness, which can therefore answer now.
  void hasten_attempt(Time now);

  Time get_deadline() const { return pending_witnesses_.empty() ? kNever : retry_at_; }
  /// Those that have given no final confirmation.
  const std::set<wire::Ipv4Address>& get_pending_witnesses() const { return pending_witnesses_; }

 private:
  uint64_t revision_;
  std::set<wire::Ipv4Address> pending_witnesses_;
  std::set<wire::Ipv4Address> blocked_witnesses_;
  unsigned attempt_count_ = 0;
  Time asked_at_ = kDistantPast;
  Time retry_at_ = kDistantPast;
};

}  // namespace overlay::protocol

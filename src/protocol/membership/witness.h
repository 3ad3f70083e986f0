// A starting host cannot tell whether its saved tables are current. Its witnesses know the table
// revision that it must have, and answer without a controller.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/time.h"
#include "schema/tables.pb.h"
#include "wire/control_message.h"

namespace overlay::protocol {

/// The payload is empty or, from a live host with provisional tables, a TableSummary.
inline constexpr wire::MessageType kWitnessRequest{16};
/// The payload is the required revision, in 8 bytes, and optionally a byte of WitnessFlag bits and
/// then the requester's taken addresses, each with 4 bytes of VNI, 6 of MAC and 8 of revision.
inline constexpr wire::MessageType kWitnessReply{17};

enum WitnessFlag : uint8_t {
  /// The witness's own tables may be outdated.
  kProvisionalAnswer = 1,
  /// Whatever the requester has missed, no frame between the two changes its network or its tags.
  kCompatibleTables = 2,
};

/// The answer of a host that is not a witness of the requester.
inline constexpr uint64_t kUnknownRevision = 0;

/// The limit of schema::Witness::taken_addresses. They fit one reply.
inline constexpr size_t kMaxTakenAddressCount = 48;

/// Lets any peer judge the requester's tables: if its own are newer and give another digest, the
/// requester has missed a change.
struct TableSummary {
  struct Vm {
    uint32_t vni = 0;
    wire::MacAddress mac = 0;
    uint32_t network_name_hash = 0;
    uint32_t tags_hash = 0;
  };

  uint64_t revision = 0;
  /// Of the requester's VMs in the networks that the two hosts share.
  uint64_t digest = 0;
  /// Those VMs. Absent if they do not fit a message.
  std::optional<std::vector<Vm>> vms;
  /// The responder is a witness of the requester, so only its WitnessList decides on an objection.
  bool is_for_witness = false;
};

std::set<wire::Ipv4Address> list_other_witnesses(const schema::WitnessList& list,
                                                 wire::Ipv4Address own_address);
std::vector<uint8_t> encode_table_summary(const TableSummary& summary);
std::optional<TableSummary> decode_table_summary(wire::Bytes payload);
uint64_t find_required_revision(const schema::WitnessList& list, wire::Ipv4Address requester);
std::vector<uint8_t> encode_witness_reply(uint64_t required_revision, uint8_t flags = 0);
/// Appends the taken addresses of `requester` in `list` to the `payload` of a reply.
void append_taken_addresses(const schema::WitnessList& list, wire::Ipv4Address requester,
                            std::vector<uint8_t>& payload);
std::vector<schema::TakenAddress> decode_taken_addresses(wire::Bytes payload);
uint64_t decode_witness_reply(wire::Bytes payload);
uint8_t decode_witness_flags(wire::Bytes payload);

class WitnessCheck {
 public:
  enum class Phase : uint8_t { kAsking, kPartlyConfirmed, kConfirmed, kOutdated };

  struct RevisionConflict {
    wire::Ipv4Address witness = 0;
    uint64_t required_revision = 0;
    /// A peer may take this host's frames for another tenant's, and cannot be kept from getting
    /// them.
    bool is_urgent = false;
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
  const RevisionConflict& get_objection() const { return objection_; }

 private:
  Phase phase_ = Phase::kAsking;
  uint64_t revision_;
  Duration confirmation_delay_;
  std::set<wire::Ipv4Address> pending_witnesses_;
  RevisionConflict objection_;
  unsigned attempt_count_ = 0;
  Time retry_at_ = kDistantPast;
  Time confirm_at_ = kNever;
};

/// Continues the check on a host that went live without a controller, because the witnesses that
/// confirmed its tables may have been outdated too. Each other peer is asked at first contact,
/// and again while its answers are provisional.
class WitnessWatch {
 public:
  /// `silent_witnesses` are those of `list` that have not answered yet. Absent: all of them.
  WitnessWatch(const schema::WitnessList& list, wire::Ipv4Address own_address, uint64_t revision,
               const std::optional<std::set<wire::Ipv4Address>>& silent_witnesses);

  /// Returns the attempt's number if get_pending_witnesses() must be asked now.
  std::optional<unsigned> advance_time(Time now);
  /// Returns true for an objection.
  bool on_answer(wire::Ipv4Address peer, uint64_t required_revision, uint8_t flags);
  bool is_witness(wire::Ipv4Address peer) const { return witnesses_.contains(peer); }
  /// Nothing else may be exchanged with such a peer, whose tables may give a VNI to another tenant.
  bool is_blocked(wire::Ipv4Address peer) const;
  /// Call for a message from a blocked witness, which can therefore answer now.
  void advance_retry_deadline(Time now);
  /// Call for any message from a peer that is no witness. Returns the attempt's number if it must
  /// be asked now.
  std::optional<unsigned> start_peer_attempt(wire::Ipv4Address peer, Time now);

  Time get_deadline() const { return pending_witnesses_.empty() ? kNever : retry_at_; }
  /// Those that have given no final confirmation.
  const std::set<wire::Ipv4Address>& get_pending_witnesses() const { return pending_witnesses_; }

 private:
  struct PeerCheck {
    bool is_confirmed = false;
    bool is_provisional = false;
    unsigned attempt_count = 0;
    Time asked_at = kDistantPast;
  };

  uint64_t revision_;
  std::set<wire::Ipv4Address> witnesses_;
  std::set<wire::Ipv4Address> pending_witnesses_;
  std::set<wire::Ipv4Address> blocked_witnesses_;
  std::map<wire::Ipv4Address, PeerCheck> peer_checks_;
  unsigned attempt_count_ = 0;
  Time asked_at_ = kDistantPast;
  Time retry_at_ = kDistantPast;
};

}  // namespace overlay::protocol

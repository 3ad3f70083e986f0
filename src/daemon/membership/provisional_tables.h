// After a reboot, a host may go live on tables that only witnesses have confirmed. Until a
// controller sends tables, it goes on asking them, and an objection takes it back to its start. The
// runtime record carries both states to the next process of this boot.
#pragma once

#include "daemon/data_plane.h"
#include "datapath/membership/revision_verifier.h"

namespace overlay::daemon {

class ProvisionalTables {
 public:
  ProvisionalTables(protocol::RuntimeRecord& record, wire::Ipv4Address own_address);

  /// Call before the host goes live on the word of `check`.
  void mark_provisional(const protocol::WitnessCheck& check);
  /// Call if state-copy is provisional. The record loses the mark if its file system fills up.
  void restore_mark();
  /// Does nothing unless the tables are provisional. `on_objection` runs on the worker's thread.
  void start_watch(Worker& worker, const TableSet& tables,
                   const datapath::RevisionVerifier::RevisionConflictHandler& on_objection) const;
  /// Frames wait in the devices until mark_current().
  void suspend_forwarding(DataPlane& data_plane);
  /// Call when a controller has sent tables. `data_plane` may be null.
  void mark_current(DataPlane* data_plane);
  void record_objection(uint64_t required_revision) { set_required_revision(required_revision); }

  bool is_provisional() const { return required_revision_ == protocol::kUnknownRevision; }
  /// True if a witness has objected to `revision` since the boot.
  bool is_outdated(uint64_t revision) const { return required_revision_ > revision; }

 private:
  void set_required_revision(uint64_t revision);

  protocol::RuntimeRecord& record_;
  const wire::Ipv4Address own_address_;
  /// Absent unless the tables were provisional. kUnknownRevision until a witness objects.
  std::optional<uint64_t> required_revision_;
  /// Absent if an earlier process made the check.
  std::optional<std::set<wire::Ipv4Address>> silent_witnesses_;
  bool is_forwarding_suspended_ = false;
};

}  // namespace overlay::daemon

#include "daemon/membership/provisional_tables.h"

namespace overlay::daemon {
namespace {

constexpr protocol::RecordKey kKey = {protocol::RecordKind::kProvisionalTables};

}  // namespace

ProvisionalTables::ProvisionalTables(protocol::RuntimeRecord& record, wire::Ipv4Address own_address)
    : record_(record),
      own_address_(own_address),
      required_revision_(protocol::decode_number(record.find_entry(kKey))) {}

void ProvisionalTables::set_required_revision(uint64_t revision) {
  required_revision_ = revision;
  record_.put_entry(kKey, protocol::encode_number(static_cast<int64_t>(revision)));
}

void ProvisionalTables::mark_provisional(const protocol::WitnessCheck& check) {
  silent_witnesses_ = check.get_pending_witnesses();
  set_required_revision(protocol::kUnknownRevision);
}

void ProvisionalTables::restore_mark() {
  if (!required_revision_) {
    set_required_revision(protocol::kUnknownRevision);
  }
}

void ProvisionalTables::start_watch(
    Worker& worker, const TableSet& tables,
    const datapath::RevisionVerifier::RevisionConflictHandler& on_objection) const {
  if (is_provisional()) {
    worker.get_engine().get_witnesses().start_watch(
        {tables.get_witness_list(), own_address_, tables.get_revision(), silent_witnesses_},
        on_objection);
  }
}

void ProvisionalTables::suspend_forwarding(DataPlane& data_plane) {
  is_forwarding_suspended_ = true;
  data_plane.withdraw_transmit_tables();
  data_plane.stop_forwarding();
  data_plane.end_receive_lease();
}

void ProvisionalTables::mark_current(DataPlane* data_plane) {
  if (!std::exchange(required_revision_, std::nullopt)) {
    return;
  }
  record_.erase_entry(kKey);
  if (data_plane != nullptr) {
    data_plane->run_on_workers(
        [](Worker& worker) { worker.get_engine().get_witnesses().stop_watch(); });
    if (std::exchange(is_forwarding_suspended_, false)) {
      // A reopened uplink or an aborted handover may have resumed it in part.
      data_plane->stop_forwarding();
      data_plane->start_forwarding();
    }
  }
}

}  // namespace overlay::daemon

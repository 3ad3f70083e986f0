#include "controller/stale_export.h"

#include <fmt/format.h>

#include "inventory/request_error.h"

namespace overlay::controller {
namespace {

constexpr size_t kMaxListedEditCount = 10;

/// An export that a restore has lost is superseded by the edits after the recovery.
uint64_t find_base_revision(const FleetState& state, const schema::InventoryVersion& version) {
  const uint64_t revision = std::min(version.revision(), kMaxReportedCounter);
  const uint64_t history_id = state.histories.find_revision_id(revision);
  return history_id == 0 || history_id == version.history_id()
             ? revision
             : protocol::skip_recovery_gap(revision);
}

}  // namespace

void check_export_is_current(const FleetState& state, const schema::InventoryVersion& version) {
  const uint64_t base_revision = find_base_revision(state, version);
  const std::deque<schema::RequestRecord>& records = state.requests.get_records();
  std::string edits;
  size_t edit_count = 0;
  for (const schema::RequestRecord& record : records) {
    // The file of a recovery has the lost edits up to its own revision.
    const bool is_later = record.response().revision() > base_revision ||
                          record.recovered_revision() > version.revision();
    if (record.is_edit() && record.response().is_changed() && is_later &&
        ++edit_count <= kMaxListedEditCount) {
      edits += fmt::format("\n  revision {}: {}", record.response().revision(),
                           record.response().summary());
    }
  }
  if (edit_count > kMaxListedEditCount) {
    edits += fmt::format("\n  and {} more edits", edit_count - kMaxListedEditCount);
  }
  if (state.requests.is_full() && records.front().response().revision() > base_revision) {
    edits += "\n  and any edits that are too old to list";
  }
  if (!edits.empty()) {
    throw inventory::RequestError(
        inventory::RequestError::kRefused,
        fmt::format("the file was exported at revision {}, and would undo later edits; export "
                    "again, or delete its line '# exported at' to overwrite them{}",
                    version.revision(), edits));
  }
}

}  // namespace overlay::controller

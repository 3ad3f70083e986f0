// What a host knows, what it has saved, and what it may therefore tell a controller. It does no
// I/O and reads no clock, so the daemon and the simulation run the same code.
//
// P4: an assignment is confirmed only if a controller gave it to this process, a save that contains
// it has finished, and every engine reports it in effect.
//
//   controller message:  if (is_stale(message)) drop the stream;
//                        else { changes = on_controller_message(message); give them to the engines
//                        }
//   at any time:         on_engine_report(a reading taken after the last changes were given)
//   no save in progress: if (saved = start_save()) write it with fsync, then on_save_finished()
//   after each of these: send get_status() if it changed
#pragma once

#include <optional>
#include <set>
#include <string>

#include "daemon/membership/table_set.h"
#include "schema/host_api.pb.h"
#include "wire/format.h"

namespace overlay::daemon {

struct SavedState {
  schema::Assignment assignment;
  /// A snapshot or, with `updates`, only its retired_moves.
  schema::TableUpdate tables;
  /// Present in a delta: the changes since the last save that start_save() returned.
  std::optional<std::vector<schema::TableUpdate>> updates = std::nullopt;
};

/// `copy` is the one in the runtime directory. It counts only beside a state file that is no newer.
std::optional<SavedState> select_newest_state(std::optional<SavedState> saved,
                                              std::optional<SavedState> copy);

/// Combined over all workers.
struct EngineReport {
  bool is_assignment_in_effect = false;
  bool is_hand_back_pending = false;
  wire::FormatSet open_formats = 0;
  std::vector<schema::MoveReport> moves = {};
};

/// Why a build with `build_formats` may not run under `assignment`. Empty if it may.
std::optional<std::string> find_build_conflict(wire::FormatSet build_formats,
                                               const schema::Assignment& assignment);

class HostState {
 public:
  /// The parts of a controller message that the engines need, tables first. They are valid
  /// as long as it is, and until the next message.
  struct Changes {
    const schema::TableUpdate* tables = nullptr;
    const schema::Assignment* assignment = nullptr;
  };

  /// `restored` comes from the disk or from the previous process. It is never confirmed.
  HostState(wire::Ipv4Address address, const std::optional<SavedState>& restored);

  wire::Ipv4Address get_address() const { return address_; }

  /// True if the message's assignment is older than one that this host has already seen, as from a
  /// lagging replica or a restored store, or if it resumes from tables that have been replaced.
  bool is_stale(const schema::ControllerMessage& message) const;
  Changes on_controller_message(const schema::ControllerMessage& message);
  void on_engine_report(const EngineReport& report);

  /// For a state from the previous process, which may not have saved all of it.
  void mark_unsaved() {
    ++version_;
    unsaved_updates_.reset();
  }
  /// Returns what to write, unless a save is in progress or nothing is unsaved.
  std::optional<SavedState> start_save(bool allows_delta = false);
  /// `error` is empty on success. After a failure, start_save() returns the state again.
  void on_save_finished(const std::string& error);
  /// While a save is in progress: returns the state if it is newer than that and the last result.
  std::optional<SavedState> take_unsaved_state();
  /// `error` is reported until the save in progress finishes.
  void on_save_timeout(const std::string& error) { save_error_ = error; }
  bool is_saving() const { return pending_save_.has_value(); }

  /// True once a controller has given this process an assignment.
  bool has_rejoined() const { return assignment_version_ != 0; }
  /// True while a later engine report can still advance the status.
  bool is_waiting_for_engine() const;
  /// The newest assignment seen, saved or not. Empty with an empty disk until the host rejoins.
  const std::optional<schema::Assignment>& get_assignment() const { return assignment_; }
  const TableSet& get_tables() const { return tables_; }
  schema::HostStatus get_status() const;
  /// Sets the fields that describe the tables and the assignment.
  void fill_hello(schema::Hello& hello) const;

 private:
  struct Save {
    uint64_t version = 0;
    uint64_t revision = 0;
  };

  void forget_revisions();
  void record_unsaved_update(const schema::TableUpdate& update);

  wire::Ipv4Address address_;
  TableSet tables_;
  /// The last delta of a schema::Resumption, as the engines need it.
  schema::TableUpdate resumed_update_;
  std::optional<schema::Assignment> assignment_;
  /// Counts changes. Revisions cannot serve: a restored store repeats them.
  uint64_t version_ = 0;
  /// The version at which a controller set `assignment_`, or 0.
  uint64_t assignment_version_ = 0;
  /// The version that start_save() or take_unsaved_state() last returned.
  uint64_t taken_version_ = 0;
  /// The changes to `tables_` since start_save(). Empty if the next save must be a snapshot.
  std::optional<std::vector<schema::TableUpdate>> unsaved_updates_;
  Save finished_save_;
  std::optional<Save> pending_save_;
  std::string save_error_;
  EngineReport report_;
  uint64_t applied_revision_ = 0;
  uint64_t settled_revision_ = 0;
};

}  // namespace overlay::daemon

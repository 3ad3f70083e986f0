// Keeps the tables of adopted_host_tables.h in force through `nft flush ruleset`.
//
// It owns a mirror of each, which a flush leaves, and then restores the originals, which outlast
// this process. An empty marker table distinguishes a flush, which deletes it too, from a deletion
// of the tables by their writer.
#pragma once

#include <chrono>
#include <map>
#include <set>
#include <string>

#include "io/nftables.h"

namespace overlay::io {

/// Its functions throw std::runtime_error.
class TableBackup {
 public:
  TableBackup();

  /// Readable after any nftables transaction, until the next update_backup().
  int get_descriptor() const;
  /// Saves the tables, or restores them if a flush has deleted them. Discards the backup if
  /// `is_required` is false.
  void update_backup(bool is_required);

  /// These two describe the saved table of the bridge family.
  std::set<std::string> list_keys(std::string_view set_name) const;
  bool has_rule_with_set(std::string_view set_name) const;

  /// A command that creates a set, its elements, a chain or a rule.
  struct Object {
    uint8_t family;
    int command;
    /// By type, without the table's name.
    std::map<int, std::string> attributes;

    bool operator==(const Object&) const = default;
  };

 private:
  /// Each of these does nothing if a transaction has ended `generation`.
  void save_tables(std::vector<Object> objects, bool has_marker, uint32_t generation);
  void restore_tables(uint32_t generation);
  void discard_backup(bool has_marker, uint32_t generation);
  /// Returns false in that case.
  bool run_batch(const nftables::Batch& batch, uint32_t generation);

  NetlinkSocket monitor_;
  /// The owner of the mirrors.
  NetlinkSocket socket_ = nftables::open_rule_socket();
  std::string mirror_name_;
  /// Empty without a backup.
  std::vector<Object> objects_;
};

/// Returns false if a process still has a mirror after `timeout`. Throws std::runtime_error.
bool wait_for_mirror_removal(std::chrono::milliseconds timeout);

}  // namespace overlay::io

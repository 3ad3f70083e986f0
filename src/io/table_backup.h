// Restores an nftables table of the bridge family after `nft flush ruleset`.
//
// An empty marker table distinguishes a flush, which deletes it too, from a deletion of the table
// by its writer. The restored table has no owner, so its writer can update or delete it.
#pragma once

#include <string>

#include "io/nftables.h"

namespace overlay::io {

/// Its functions throw std::runtime_error.
class TableBackup {
 public:
  explicit TableBackup(std::string table_name);

  /// Readable after any nftables transaction, until the next update_backup().
  int get_descriptor() const;
  /// Saves the table, or restores it if a flush has deleted it. Discards the backup if
  /// `is_required` is false.
  void update_backup(bool is_required);

 private:
  void save_table(nl_sock* socket, uint32_t generation);
  void restore_table(nl_sock* socket);

  std::string table_name_;
  std::string marker_name_;
  NetlinkSocket monitor_;
  /// The commands that create the table's sets, chains and rules. Empty without a backup.
  std::vector<nftables::Message> commands_;
};

}  // namespace overlay::io

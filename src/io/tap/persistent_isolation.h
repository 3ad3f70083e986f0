// A guest on a bridge can send to the host's stack also while no overlayd runs. So the tables named
// `overlayd-guests`, which belong to no process, repeat StackIsolation's rules for those guests.
// They are a function of the namespace's devices alone, so all processes in it agree on them.
#pragma once

#include <optional>

#include "io/link_table.h"

namespace overlay::io::tap {

class PersistentIsolation {
 public:
  /// An owned copy of the tables lasts as long as this object, and `nft flush ruleset` leaves it.
  explicit PersistentIsolation(bool has_owned_copy);

  /// Also restores the tables after `nft flush ruleset`. Returns true if a guest needs them. Throws
  /// std::runtime_error.
  bool update_tables(const LinkTable& links);
  bool may_have_rules() const { return may_have_rules_; }

 private:
  std::optional<NetlinkSocket> owner_socket_;
  bool may_have_rules_ = true;
};

}  // namespace overlay::io::tap

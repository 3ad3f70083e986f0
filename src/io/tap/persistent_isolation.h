// A guest on a bridge can send to the host's stack also while no overlayd runs. So the tables named
// `overlayd-guests`, which belong to no process, repeat StackIsolation's rules for those guests.
// They are a function of the namespace's devices alone, so all processes in it agree on them.
#pragma once

#include "io/link_table.h"

namespace overlay::io::tap {

class PersistentIsolation {
 public:
  /// Also restores the tables after `nft flush ruleset`. Throws std::runtime_error.
  void update_tables(const LinkTable& links);

 private:
  bool may_have_rules_ = true;
};

}  // namespace overlay::io::tap

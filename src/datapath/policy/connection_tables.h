#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "datapath/vm_key.h"

namespace overlay::policy {
struct ConnectionTable;
struct ProbeOverflow;
}  // namespace overlay::policy

namespace overlay::datapath {

/// The connection table of each local VM that needs one. It keeps no table alive. Any thread may
/// call it.
class ConnectionTables {
 public:
  using Pointer = std::shared_ptr<policy::ConnectionTable>;

  /// Null if the VM has none.
  Pointer find(VmKey vm) const;
  /// Unless set_table() has given the VM one that outlasts the process, it is on the heap.
  Pointer find_or_allocate(VmKey vm);
  /// A worker that uses the VM's earlier table needs Engine::reload_connection_tables().
  void set_table(VmKey vm, const Pointer& table);
  /// That of the workers. The first call allocates it.
  policy::ProbeOverflow& get_probe_overflow();

 private:
  void store_table(VmKey vm, const Pointer& table);

  mutable std::mutex mutex_;
  std::map<VmKey, std::weak_ptr<policy::ConnectionTable>> tables_;
  std::shared_ptr<policy::ProbeOverflow> probe_overflow_;
};

}  // namespace overlay::datapath

#include "datapath/policy/connection_tables.h"

#include "policy/connection_table.h"

namespace overlay::datapath {

ConnectionTables::Pointer ConnectionTables::find(VmKey vm) const {
  const std::lock_guard lock(mutex_);
  const auto entry = tables_.find(vm);
  return entry != tables_.end() ? entry->second.lock() : nullptr;
}

ConnectionTables::Pointer ConnectionTables::find_or_allocate(VmKey vm) {
  const std::lock_guard lock(mutex_);
  Pointer table = tables_[vm].lock();
  if (table == nullptr) {
    // With make_shared(), the weak pointer would keep the memory.
    table = std::make_unique<policy::ConnectionTable>();
    store_table(vm, table);
  }
  return table;
}

void ConnectionTables::set_table(VmKey vm, const Pointer& table) {
  const std::lock_guard lock(mutex_);
  store_table(vm, table);
}

void ConnectionTables::store_table(VmKey vm, const Pointer& table) {
  tables_[vm] = table;
  std::erase_if(tables_, [](const auto& entry) { return entry.second.expired(); });
}

}  // namespace overlay::datapath

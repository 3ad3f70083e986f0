#include "datapath/policy/connection_tables.h"

#include "policy/connection_table.h"

namespace overlay::datapath {
namespace {

/// Null if `reference` has expired, or if its table has another owner than `vm`.
ConnectionTables::Pointer lock_table(const std::weak_ptr<policy::ConnectionTable>& reference,
                                     VmKey vm) {
  const ConnectionTables::Pointer table = reference.lock();
  return table != nullptr && policy::load_word(table->owner_mac) == vm.mac &&
                 table->owner_vni == vm.vni
             ? table
             : nullptr;
}

}  // namespace

ConnectionTables::Pointer ConnectionTables::find(VmKey vm) const {
  const std::lock_guard lock(mutex_);
  const auto entry = tables_.find(vm);
  return entry != tables_.end() ? lock_table(entry->second, vm) : nullptr;
}

ConnectionTables::Pointer ConnectionTables::find_or_allocate(VmKey vm) {
  const std::lock_guard lock(mutex_);
  Pointer table = lock_table(tables_[vm], vm);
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

policy::ProbeOverflow& ConnectionTables::get_probe_overflow() {
  const std::lock_guard lock(mutex_);
  if (probe_overflow_ == nullptr) {
    probe_overflow_ = std::make_shared<policy::ProbeOverflow>();
  }
  return *probe_overflow_;
}

void ConnectionTables::store_table(VmKey vm, const Pointer& table) {
  table->owner_vni = vm.vni;
  policy::store_word(table->owner_mac, vm.mac);
  tables_[vm] = table;
  std::erase_if(tables_, [](const auto& entry) { return entry.second.expired(); });
}

}  // namespace overlay::datapath

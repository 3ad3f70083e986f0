#include "datapath/engine_implementation.h"

namespace overlay::datapath {

RuleEnforcer& Engine::get_rule_enforcer() { return implementation_->pipeline.ports.get_enforcer(); }

void Engine::reload_connection_tables() {
  for (const auto& [key, port] : implementation_->pipeline.ports.get_all()) {
    get_rule_enforcer().reload_table(*port);
  }
}

void Engine::deliver_probes(VmKey vm, std::span<const OwnedFrame> probes) {
  LocalPorts& ports = implementation_->begin_operation().ports;
  if (LocalPort* port = ports.find(vm);
      port != nullptr && port->vm != nullptr && port->can_send()) {
    for (const OwnedFrame& probe : probes) {
      ports.deliver(*port, probe);
    }
  }
  implementation_->complete_operation();
}

}  // namespace overlay::datapath

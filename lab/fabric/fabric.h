#pragma once

#include <thread>

#include "lab/fabric/worker.h"

namespace overlay::fabric {

/// The forwarding threads of one machine and their rules. One thread calls all methods.
class Fabric {
 public:
  /// Returns once the endpoints exist, the machines are connected and the threads run.
  /// `publish_event` is called on the forwarding threads.
  Fabric(Config config, std::function<void(const nlohmann::json&)> publish_event);
  ~Fabric();

  /// Executes a control command and returns the command's own keys of the reply. Throws
  /// std::invalid_argument for an invalid command, which then has no effect.
  nlohmann::json execute_command(const nlohmann::json& command);

  /// Ends the threads, then writes the wire records and the summary.
  void stop_forwarding();
  bool is_stopped() const { return threads_.empty(); }

 private:
  void set_rule(const nlohmann::json& object);
  uint64_t remove_rule(const std::string& id);
  void distribute_rules();
  nlohmann::json collect_counters();
  void join_threads();

  WorkerContext context_;
  RuleList rules_;
  std::vector<std::thread> threads_;
};

}  // namespace overlay::fabric

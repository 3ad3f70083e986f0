// What overlayctl's commands share: the global options, the client and the way a change is made.
#pragma once

#include <optional>

#include "ctl/operator_client.h"

namespace overlay::ctl {

inline constexpr int kExitRefused = 3;
inline constexpr int kExitNotInEffect = 4;

struct ChangeOptions {
  bool is_dry_run = false;
  bool waits = false;
  bool skips_absent_hosts = false;
  bool accepts_mtu_reduction = false;
};

class CommandContext {
 public:
  /// Adds the global options to `app`.
  explicit CommandContext(CLI::App& app);

  /// Adds a subcommand whose `run` is called after parsing, by run_selected_command().
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        std::function<void()> run);
  /// Also adds the options of a change. `fill_request` runs after parsing.
  CLI::App& add_change_command(CLI::App& parent, const std::string& name,
                               const std::string& description,
                               std::function<void(api::ChangeRequest&)> fill_request);
  static CLI::App& add_group(CLI::App& parent, const std::string& name,
                             const std::string& description);
  /// Returns the exit status.
  int run_selected_command();

  /// Connects on first use.
  OperatorClient& get_client();
  const ClientOptions& get_client_options() const { return client_options_; }
  const ChangeOptions& get_change_options() const { return change_options_; }
  bool is_json() const { return is_json_; }
  /// Prints `message` as JSON or else `text`, and flushes.
  void print_result(const google::protobuf::Message& message, const std::string& text) const;

  /// If set, a change waits until it is in effect, and then calls this.
  std::function<void()> finish_change;
  /// Returns the input location of an inventory entry that the controller rejected.
  std::function<std::string(const std::string& entry)> locate_entry;

 private:
  void make_change(api::ChangeRequest request);

  ClientOptions client_options_;
  ChangeOptions change_options_;
  bool is_json_ = false;
  std::optional<OperatorClient> client_;
  std::function<void()> selected_command_;
};

/// Adds an option that takes a stage name, in any letter case.
CLI::Option* add_stage_option(CLI::App& command, const std::string& name,
                              std::function<void(schema::Stage)> set_stage,
                              const std::string& description);
/// Adds an option that takes a comma-separated list and may be repeated.
template <typename Value>
CLI::Option* add_list_option(CLI::App& command, const std::string& name, std::vector<Value>& values,
                             const std::string& description) {
  return command.add_option(name, values, description)
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
}

void add_inventory_commands(CLI::App& app, CommandContext& context);
void add_rollout_commands(CLI::App& app, CommandContext& context);
void add_read_commands(CLI::App& app, CommandContext& context);

}  // namespace overlay::ctl

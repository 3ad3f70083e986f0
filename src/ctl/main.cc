#include <grpc/support/log.h>
#include <spdlog/spdlog.h>

#include "common/program.h"
#include "ctl/command_context.h"

int main(int argc, char** argv) {
  // The error of a failed call repeats what gRPC would log for each attempt.
  gpr_set_log_function([](gpr_log_func_args* entry) { spdlog::debug("gRPC: {}", entry->message); });
  CLI::App app("Manages an Overlay fleet and its cutover from VXLAN to Geneve", "overlayctl");
  overlay::ctl::CommandContext context(app);
  overlay::ctl::add_read_commands(app, context);
  overlay::ctl::add_rollout_commands(app, context);
  overlay::ctl::add_inventory_commands(app, context);
  return overlay::common::run_program(app, argc, argv,
                                      [&] { return context.run_selected_command(); });
}

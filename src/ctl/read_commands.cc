// The commands that observe the fleet.
#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "common/file.h"
#include "ctl/command_context.h"
#include "ctl/text_output.h"

namespace overlay::ctl {
namespace {

constexpr auto kWatchInterval = std::chrono::milliseconds(250);

struct Arguments {
  bool watches = false;
  bool lists_hosts = false;
  uint64_t revision = 0;
  bool needs_moves = false;
  bool is_connected_only = false;
  std::string source_vm;
  std::string destination_vm;
  uint32_t limit = 100;
};

void print_status(CommandContext& context, const Arguments& arguments) {
  std::string previous_output;
  while (true) {
    const api::FleetStatus status = context.get_client().get_status();
    const std::string text = format_status(status, arguments.lists_hosts);
    const std::string output = context.is_json() ? status.SerializeAsString() : text;
    if (std::exchange(previous_output, output) != output) {
      if (arguments.watches && !context.is_json()) {
        common::write_all(STDOUT_FILENO, ::isatty(STDOUT_FILENO) != 0 ? "\033[H\033[J" : "\n",
                          "standard output");
      }
      context.print_result(status, text);
    }
    if (!arguments.watches) {
      if (!status.is_store_available()) {
        throw CallError(
            {grpc::UNAVAILABLE,
             "etcd is unavailable, so the status may be out of date: " + status.store_error()});
      }
      return;
    }
    std::this_thread::sleep_for(kWatchInterval);
    context.get_client().reset_deadline();
  }
}

void wait_for_fleet(CommandContext& context, const Arguments& arguments) {
  api::WaitRequest request;
  request.set_revision(arguments.revision);
  request.set_needs_targets(!arguments.is_connected_only);
  request.set_needs_open_formats(!arguments.is_connected_only);
  request.set_skips_absent_hosts(arguments.is_connected_only);
  request.set_needs_moves(arguments.needs_moves);
  context.get_client().wait_until(request);
  api::WaitResponse response;
  response.set_is_done(true);
  context.print_result(response, "");
}

}  // namespace

void add_read_commands(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& status =
      context.add_command(app, "status", "Show the progress and the hosts that block it",
                          [&context, arguments] { print_status(context, *arguments); });
  status.add_flag("--watch", arguments->watches, "Print again on each change, until interrupted");
  status.add_flag("--hosts", arguments->lists_hosts, "List every host");

  CLI::App& wait = context.add_command(
      app, "wait", "Wait until every managed host has its tables and has confirmed its target",
      [&context, arguments] { wait_for_fleet(context, *arguments); });
  wait.add_option("--revision", arguments->revision,
                  "Inventory revision (default: the current one)");
  wait.add_flag("--moves", arguments->needs_moves, "Also wait until no VM is moving");
  wait.add_flag("--connected", arguments->is_connected_only, "Ignore absent hosts and stages");

  CLI::App& trace = context.add_command(
      app, "trace", "Show how a frame travels from one VM to another", [&context, arguments] {
        api::TraceRequest request;
        request.set_source_vm(arguments->source_vm);
        request.set_destination_vm(arguments->destination_vm);
        const api::TraceResponse response = context.get_client().trace(request);
        context.print_result(response, format_trace(response));
      });
  trace.add_option("source", arguments->source_vm, "Source VM")->required();
  trace.add_option("destination", arguments->destination_vm, "Destination VM")->required();

  context
      .add_command(app, "audit", "Show the latest decisions, oldest first",
                   [&context, arguments] {
                     const api::AuditLog log = context.get_client().get_audit_log(arguments->limit);
                     context.print_result(log, format_audit_log(log));
                   })
      .add_option("--limit", arguments->limit, "Number of transactions")
      ->check(CLI::Range(1, 100'000))
      ->capture_default_str();
}

}  // namespace overlay::ctl

// The commands that observe the fleet.
#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "common/file.h"
#include "ctl/command_context.h"
#include "ctl/text_output.h"
#include "schema/rule_text.h"

namespace overlay::ctl {
namespace {

constexpr auto kWatchInterval = std::chrono::milliseconds(250);

struct Arguments {
  bool watches = false;
  bool lists_hosts = false;
  uint64_t revision = 0;
  bool needs_moves = false;
  bool is_connected_only = false;
  api::TraceRequest trace;
  std::string protocol;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  std::string icmp_type;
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

void print_trace(CommandContext& context, const Arguments& arguments) {
  api::TraceRequest request = arguments.trace;
  request.set_source_port(arguments.source_port);
  request.set_destination_port(arguments.destination_port);
  if (!arguments.protocol.empty()) {
    request.set_protocol(schema::parse_protocol(arguments.protocol));
  }
  if (!arguments.icmp_type.empty()) {
    request.set_icmp_type(schema::parse_icmp_type(request.protocol(), arguments.icmp_type));
  }
  const api::TraceResponse response = context.get_client().trace(request);
  context.print_result(response, format_trace(response));
}

void add_trace_command(CLI::App& app, CommandContext& context,
                       const std::shared_ptr<Arguments>& arguments) {
  CLI::App& trace = context.add_command(
      app, "trace", "Show how a packet travels from one VM to another, and which rule decides",
      [&context, arguments] { print_trace(context, *arguments); });
  api::TraceRequest& request = arguments->trace;
  trace.add_option("source", *request.mutable_source_vm(), "Source VM, or its IP address")
      ->required();
  trace
      .add_option("destination", *request.mutable_destination_vm(),
                  "Destination VM, or its IP address")
      ->required();
  trace.add_option("--network", *request.mutable_network(), "The network that has the addresses");
  trace.add_option("--source-ip", *request.mutable_source_ip(), "Default: the VM's 'ip'");
  trace.add_option("--destination-ip", *request.mutable_destination_ip(), "Default: the VM's 'ip'");
  trace.add_option("--protocol", arguments->protocol, "tcp, udp, sctp, icmp, icmpv6 or a number");
  trace.add_option("--port", arguments->destination_port, "Destination port");
  trace.add_option("--source-port", arguments->source_port, "Default: 49152");
  trace.add_option("--icmp-type", arguments->icmp_type, "Default: echo-request");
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

  add_trace_command(app, context, arguments);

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

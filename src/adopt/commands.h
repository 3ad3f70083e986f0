// The commands of overlay-adopt, described in docs/adoption.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "adopt/adoption.h"
#include "adopt/port_watch.h"
#include "ctl/operator_client.h"

namespace overlay::adopt {

struct Arguments {
  std::string host_name;
  ctl::ClientOptions client;
  /// --merge of import, and --inventory of sync.
  std::string inventory_path;
  std::string address;
  std::string token;
  std::string rack;
  bool skips_services = false;
  /// Each is INTERFACE=MAC.
  std::vector<std::string> mac_assignments;
  std::vector<std::string> ignored_macs;
  bool is_dry_run = false;
  std::optional<double> interval_seconds;
  bool is_json = false;
  AdoptionOptions adoption;
  PortWatchOptions ports;
  /// The operation for which libvirt has called its hook.
  std::string hook_operation = "start";
};

void run_import(const Arguments& arguments);
void run_join(const Arguments& arguments);
void run_agent(const Arguments& arguments);
void run_sync(const Arguments& arguments);
void run_wait_for_ports(const Arguments& arguments);
void run_status(const Arguments& arguments);
void run_take_over(const Arguments& arguments);
void run_hand_back(const Arguments& arguments);

}  // namespace overlay::adopt

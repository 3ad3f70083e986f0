#include "lab/fabric/fabric.h"

#include <spdlog/spdlog.h>

#include <future>

#include "common/file.h"
#include "lab/fabric/json_reader.h"

namespace overlay::fabric {
namespace {

void run_worker(Worker* worker) {
  try {
    worker->run_loop();
  } catch (const std::exception& error) {
    spdlog::critical("a forwarding thread failed: {}", error.what());
    std::_Exit(EXIT_FAILURE);
  }
}

}  // namespace

Fabric::Fabric(Config configuration, std::function<void(const nlohmann::json&)> publish_event)
    : context_{.config = std::move(configuration), .publish_event = std::move(publish_event)} {
  const Config& config = context_.config;
  for (const nlohmann::json& rule : config.rules) {
    set_rule(rule);
  }
  std::filesystem::create_directories(config.output_directory);
  if (!config.pcap_file.empty()) {
    context_.pcap_writer = std::make_unique<PcapWriter>(config.pcap_file);
  }
  for (size_t endpoint = 0, local_count = 0; endpoint < config.endpoints.size(); ++endpoint) {
    context_.owners.push_back(config.is_local(endpoint) ? local_count++ % config.thread_count : 0);
  }
  auto link_sockets = connect_machines(config);
  std::vector<std::future<std::unique_ptr<Worker>>> new_workers;
  for (uint32_t index = 0; index < config.thread_count; ++index) {
    new_workers.push_back(std::async(std::launch::async, [&, index] {
      return std::make_unique<Worker>(context_, index, std::move(link_sockets[index]));
    }));
  }
  for (auto& worker : new_workers) {
    context_.workers.push_back(worker.get());
  }
  distribute_rules();
  for (const auto& worker : context_.workers) {
    threads_.emplace_back(run_worker, worker.get());
  }
}

Fabric::~Fabric() { join_threads(); }

nlohmann::json Fabric::execute_command(const nlohmann::json& command) {
  JsonReader reader(command, "request");
  const auto name = reader.require<std::string>("command");
  if (name == "set_rule") {
    const auto rule = reader.require<nlohmann::json>("rule");
    reader.reject_unknown_keys();
    set_rule(rule);
    return nlohmann::json::object();
  }
  if (name == "remove_rule") {
    const auto id = reader.require<std::string>("id");
    reader.reject_unknown_keys();
    return {{"packet_count", remove_rule(id)}};
  }
  if (name != "get_counters" && name != "stop") {
    reader.throw_invalid("command", fmt::format("is \"{}\", expected set_rule, remove_rule, "
                                                "get_counters or stop",
                                                name));
  }
  reader.reject_unknown_keys();
  if (name == "stop") {
    stop_forwarding();
  }
  return {{"counters", collect_counters()}};
}

void Fabric::stop_forwarding() {
  join_threads();
  for (const auto& worker : context_.workers) {
    worker->write_wire_record();
  }
  if (context_.pcap_writer) {
    context_.pcap_writer->flush_file();
  }
  const nlohmann::json summary = {{"version", 1}, {"counters", collect_counters()}};
  common::write_file_atomically(context_.config.output_directory / "summary.json",
                                summary.dump(2) + "\n", 0644, common::Durability::kPageCache);
}

void Fabric::set_rule(const nlohmann::json& object) {
  auto rule = std::make_shared<Rule>(object, context_.config);
  if (const auto position = std::ranges::find(rules_, rule->id, &Rule::id);
      position != rules_.end()) {
    *position = std::move(rule);
  } else {
    rules_.push_back(std::move(rule));
  }
  distribute_rules();
}

uint64_t Fabric::remove_rule(const std::string& id) {
  const auto position = std::ranges::find(rules_, id, &Rule::id);
  if (position == rules_.end()) {
    throw std::invalid_argument(fmt::format("no rule has the id \"{}\"", id));
  }
  const std::shared_ptr<Rule> rule = *position;
  rules_.erase(position);
  distribute_rules();
  return rule->get_packet_count();
}

void Fabric::distribute_rules() {
  for (const auto& worker : context_.workers) {
    worker->pause_and_run([this](Router& router, const Counters&) { router.set_rules(rules_); });
  }
}

nlohmann::json Fabric::collect_counters() {
  Counters total;
  for (const auto& worker : context_.workers) {
    worker->pause_and_run([&](Router&, const Counters& counters) { total.merge(counters); });
    total.overflow += worker->read_device_overflow_count();
  }
  return total.to_json();
}

void Fabric::join_threads() {
  for (const auto& worker : context_.workers) {
    worker->request_stop();
  }
  for (std::thread& thread : std::exchange(threads_, {})) {
    thread.join();
  }
}

}  // namespace overlay::fabric

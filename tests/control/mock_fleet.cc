// Runs every host of an inventory as a client of the host API, each on its own TLS connection. A
// host applies its tables and confirms at once, and has no disk and no datapath. It can report
// traffic to its peers once a second. Each line on stdin prints the totals as JSON, and the line
// "close" also ends every connection. The end of input stops it.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/synchronization/mutex.h>
#include <fmt/ranges.h>
#include <grpcpp/grpcpp.h>

#include <atomic>
#include <iostream>
#include <mutex>
#include <thread>

#include "common/credentials.h"
#include "common/program.h"
#include "controller/identity.h"
#include "inventory/inventory_file.h"
#include "schema/host_api.grpc.pb.h"
#include "wire/capability.h"
#include "wire/format.h"

namespace overlay {
namespace {

using namespace std::chrono_literals;

struct Options {
  std::string inventory_file;
  std::string credentials_directory;
  std::vector<std::string> endpoints;
  std::string blocked_rack;
  bool sends_telemetry = false;
  size_t max_active_peer_count = std::numeric_limits<size_t>::max();
  int first_index = 0;
  int stride = 1;
};

/// On the clock of Python's time.monotonic().
double read_time_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

class MockHost : public grpc::ClientBidiReactor<schema::HostMessage, schema::ControllerMessage> {
 public:
  MockHost(const Options& options, schema::Host host, size_t index)
      : options_(options), host_(std::move(host)), endpoint_index_(index) {
    const auto directory =
        std::filesystem::path(options.credentials_directory) / "hosts" / host_.name();
    credentials_ = common::load_channel_credentials({directory / controller::kCaFileName,
                                                     directory / controller::kCertificateFileName,
                                                     directory / controller::kKeyFileName});
  }

  void connect_if_idle() {
    if (is_active_.exchange(true)) {
      return;
    }
    grpc::ChannelArguments arguments;
    arguments.SetSslTargetNameOverride(std::string(controller::kServerName));
    arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
    arguments.SetMaxReceiveMessageSize(-1);
    stub_ = schema::HostApi::NewStub(
        grpc::CreateCustomChannel(options_.endpoints[endpoint_index_++ % options_.endpoints.size()],
                                  credentials_, arguments));
    const std::scoped_lock lock(mutex_);
    context_ = std::make_shared<grpc::ClientContext>();
    stub_->async()->Join(context_.get(), this);
    schema::HostMessage message;
    schema::Hello& hello = *message.mutable_hello();
    hello.set_api_version(1);
    hello.set_host_name(host_.name());
    hello.set_address(host_.address());
    hello.set_incarnation(1);
    hello.set_build_formats(wire::kAllFormats);
    hello.set_capabilities(wire::kLocalCapabilities);
    hello.set_underlay_mtu(1600);
    // These hosts send no heartbeats.
    hello.set_max_silence_ms(std::numeric_limits<int32_t>::max());
    hello.set_table_revision(status_.applied_revision());
    *hello.mutable_saved_assignment() = status_.confirmed_assignment();
    hello.set_can_resume(true);
    for (const auto& [vni, network] : networks_) {
      schema::Network& entry = *hello.add_networks();
      entry.set_vni(vni);
      entry.set_name(network.name);
    }
    is_writable_ = true;
    send_message(std::move(message));
    StartRead(&incoming_);
    AddHold();
    StartCall();
  }

  void send_telemetry() {
    const std::scoped_lock lock(mutex_);
    schema::HostMessage message;
    const bool is_switched = status_.confirmed_assignment().stage() >= schema::STAGE_SWITCHED;
    (*message.mutable_telemetry()->mutable_counters())["delivered"] = ++report_count_;
    for (const auto& [address, is_blocked] : peers_) {
      if (std::cmp_equal(message.telemetry().peers_size(), options_.max_active_peer_count)) {
        break;
      }
      schema::PeerReport& peer = *message.mutable_telemetry()->add_peers();
      peer.set_address(address);
      peer.set_is_fallback(is_switched && is_blocked);
      peer.set_active_formats(
          wire::to_set(is_switched && !is_blocked ? wire::kNewFormat : wire::kOldFormat));
      peer.set_min_path_mtu(1600);
    }
    if (outgoing_.empty()) {
      send_message(std::move(message));
    }
  }

  void close_stream() {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<grpc::ClientContext> context = context_;
    lock.unlock();
    if (context != nullptr) {
      context->TryCancel();
    }
  }

  size_t get_vm_count() {
    const std::scoped_lock lock(mutex_);
    size_t count = 0;
    for (const auto& [vni, network] : networks_) {
      count += network.macs.size();
    }
    return count;
  }

  std::atomic<size_t> snapshot_count = 0;
  std::atomic<size_t> resumption_count = 0;
  std::atomic<size_t> message_count = 0;
  std::atomic<size_t> received_size = 0;
  /// The echoes that an overlayd would have sent for the controllers' commands.
  std::atomic<size_t> echo_count = 0;
  /// When a stream last brought its first tables, and when the stage last changed.
  std::atomic<double> join_time_s = 0;
  std::atomic<double> stage_time_s = 0;

 private:
  struct Network {
    std::string name;
    absl::flat_hash_set<uint64_t> macs;
  };

  void send_message(schema::HostMessage message) {
    if (is_writable_) {
      outgoing_.push_back(std::move(message));
      if (outgoing_.size() == 1) {
        StartWrite(&outgoing_.front());
      }
    }
  }

  void apply_tables(const schema::TableUpdate& tables) {
    if (tables.is_snapshot()) {
      networks_.clear();
      peers_.clear();
      ++snapshot_count;
    }
    for (const schema::VmKey& key : tables.removed_vms()) {
      networks_[key.vni()].macs.erase(key.mac());
    }
    for (const uint32_t vni : tables.removed_networks()) {
      // As in overlayd, only a resumption removes a network's VMs without naming them.
      if (incoming_.has_resumption() || networks_[vni].macs.empty()) {
        networks_.erase(vni);
      }
    }
    for (const schema::Network& network : tables.networks()) {
      networks_[network.vni()].name = network.name();
    }
    for (const schema::Vm& vm : tables.vms()) {
      networks_[vm.vni()].macs.insert(vm.mac());
    }
    for (const schema::Host& peer : tables.hosts()) {
      if (peer.address() != host_.address()) {
        peers_[peer.address()] = !peer.rack().empty() && peer.rack() == options_.blocked_rack;
      }
    }
    status_.set_applied_revision(tables.revision());
    status_.set_saved_revision(tables.revision());
    status_.set_settled_revision(tables.revision());
  }

  size_t count_echoes(const schema::ReachabilityCommand& command) const {
    if (!command.peer_addresses().empty()) {
      return command.peer_addresses_size();
    }
    if (command.max_idle_peer_count() == 0) {
      return peers_.size() / (command.is_shared() ? 2 : 1);
    }
    return std::min(peers_.size(), std::min(peers_.size(), options_.max_active_peer_count) +
                                       command.max_idle_peer_count());
  }

  void answer_probe(const schema::Command& command) {
    schema::HostMessage message;
    message.mutable_result()->set_id(command.id());
    if (command.has_reachability()) {
      echo_count += count_echoes(command.reachability());
    }
    for (const auto& [address, is_blocked] : peers_) {
      if (is_blocked && command.reachability().format() == wire::kNewFormat) {
        (*message.mutable_result()->mutable_reachability()->mutable_answering_formats())[address] =
            wire::to_set(wire::kOldFormat);
      }
    }
    for (const uint32_t address : command.probe().peer_addresses()) {
      schema::PeerReport& peer = *message.mutable_result()->add_peers();
      peer.set_address(address);
      for (const wire::Format format : wire::kFormats) {
        schema::PathReport& path = *peer.add_paths();
        path.set_format(format);
        path.set_path_mtu(format == wire::kNewFormat && peers_[address] ? 0 : 1600);
      }
    }
    send_message(std::move(message));
  }

  void OnReadDone(bool is_ok) override {
    std::unique_lock lock(mutex_);
    if (!is_ok) {
      is_writable_ = false;
      lock.unlock();
      return RemoveHold();
    }
    received_size += incoming_.ByteSizeLong();
    ++message_count;
    resumption_count += incoming_.has_resumption() ? 1 : 0;
    if (incoming_.has_resumption() || incoming_.tables().is_snapshot()) {
      join_time_s = read_time_s();
    }
    if (incoming_.has_tables()) {
      apply_tables(incoming_.tables());
    }
    if (incoming_.has_assignment()) {
      if (incoming_.assignment().stage() != status_.confirmed_assignment().stage()) {
        stage_time_s = read_time_s();
      }
      *status_.mutable_confirmed_assignment() = incoming_.assignment();
    }
    if (incoming_.has_command()) {
      answer_probe(incoming_.command());
    }
    schema::HostMessage message;
    *message.mutable_status() = status_;
    send_message(std::move(message));
    // Clear() would keep the memory of a snapshot.
    schema::ControllerMessage().Swap(&incoming_);
    StartRead(&incoming_);
  }

  void OnWriteDone(bool is_ok) override {
    const std::scoped_lock lock(mutex_);
    outgoing_.pop_front();
    is_writable_ = is_writable_ && is_ok;
    if (!is_writable_) {
      outgoing_.clear();
    } else if (!outgoing_.empty()) {
      StartWrite(&outgoing_.front());
    }
  }

  void OnDone(const grpc::Status&) override { is_active_ = false; }

  const Options& options_;
  const schema::Host host_;
  size_t endpoint_index_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  std::unique_ptr<schema::HostApi::Stub> stub_;
  std::shared_ptr<grpc::ClientContext> context_;
  std::atomic<bool> is_active_ = false;
  schema::ControllerMessage incoming_;

  std::mutex mutex_;
  bool is_writable_ = false;
  std::deque<schema::HostMessage> outgoing_;
  schema::HostStatus status_;
  absl::flat_hash_map<uint32_t, Network> networks_;
  /// Whether the new format is blocked, by address.
  absl::flat_hash_map<uint32_t, bool> peers_;
  uint64_t report_count_ = 0;
};

[[noreturn]] void run_fleet(const Options& options) {
  common::raise_descriptor_limit();
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  const inventory::InventoryFile file = inventory::parse_inventory_file(options.inventory_file);
  std::deque<MockHost> hosts;
  for (int index = options.first_index; index < file.spec.hosts_size(); index += options.stride) {
    hosts.emplace_back(options, file.spec.hosts(index), hosts.size());
  }
  std::thread([&] {
    constexpr size_t kTicksPerSecond = 20;
    for (size_t tick = 0;; ++tick) {
      for (size_t index = 0; index < hosts.size(); ++index) {
        hosts[index].connect_if_idle();
        if (options.sends_telemetry && (tick + index) % kTicksPerSecond == 0) {
          hosts[index].send_telemetry();
        }
      }
      std::this_thread::sleep_for(1000ms / kTicksPerSecond);
    }
  }).detach();

  for (std::string line; std::getline(std::cin, line);) {
    std::map<std::string_view, size_t> totals;
    std::vector<double> join_times_s;
    std::vector<double> stage_times_s;
    for (MockHost& host : hosts) {
      if (line == "close") {
        host.close_stream();
      }
      totals["vm_count"] += host.get_vm_count();
      totals["snapshot_count"] += host.snapshot_count;
      totals["resumption_count"] += host.resumption_count;
      totals["message_count"] += host.message_count;
      totals["received_size"] += host.received_size;
      totals["echo_count"] += host.echo_count;
      join_times_s.push_back(host.join_time_s);
      stage_times_s.push_back(host.stage_time_s);
    }
    std::cout << '{';
    for (const auto& [name, total] : totals) {
      std::cout << fmt::format(R"("{}": {}, )", name, total);
    }
    std::cout << fmt::format(R"("join_times_s": {}, "stage_times_s": {}}})", join_times_s,
                             stage_times_s)
              << std::endl;
  }
  // The calls are still running, so the hosts must not be destroyed.
  std::_Exit(0);
}

}  // namespace
}  // namespace overlay

int main(int argc, char** argv) {
  CLI::App app("Mock hosts for the controller's scale test", "mock_fleet");
  overlay::Options options;
  app.add_option("--inventory", options.inventory_file)->required();
  app.add_option("--credentials", options.credentials_directory)->required();
  app.add_option("--controller", options.endpoints)->delimiter(',')->required();
  app.add_option("--first", options.first_index, "The index of the first host to run");
  app.add_option("--stride", options.stride, "Run one host in this many");
  app.add_flag("--telemetry", options.sends_telemetry, "Report traffic to the peers");
  app.add_option("--active-peers", options.max_active_peer_count, "Peers with traffic, at most");
  app.add_option("--blocked-rack", options.blocked_rack, "Report fallbacks toward this rack");
  return overlay::common::run_program(app, argc, argv,
                                      [&]() -> int { overlay::run_fleet(options); });
}

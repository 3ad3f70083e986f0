// Runs every host of an inventory as a client of the host API, each on its own TLS connection. A
// host applies its tables and confirms at once, and has no disk and no datapath. It reports traffic
// to every peer once a second. Each line on stdin prints the totals as JSON; end of input stops it.
#include <absl/container/flat_hash_set.h>
#include <absl/synchronization/mutex.h>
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
  int first_index = 0;
  int stride = 1;
};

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
    context_ = std::make_unique<grpc::ClientContext>();
    stub_ = schema::HostApi::NewStub(
        grpc::CreateCustomChannel(options_.endpoints[endpoint_index_++ % options_.endpoints.size()],
                                  credentials_, arguments));
    const std::scoped_lock lock(mutex_);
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

  size_t get_vm_count() {
    const std::scoped_lock lock(mutex_);
    return vms_.size();
  }

  std::atomic<size_t> snapshot_count = 0;
  std::atomic<size_t> received_size = 0;

 private:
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
      vms_.clear();
      peers_.clear();
      ++snapshot_count;
    }
    for (const schema::VmKey& key : tables.removed_vms()) {
      vms_.erase({key.vni(), key.mac()});
    }
    for (const schema::Vm& vm : tables.vms()) {
      vms_.emplace(vm.vni(), vm.mac());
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

  void answer_probe(const schema::Command& command) {
    schema::HostMessage message;
    message.mutable_result()->set_id(command.id());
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
    if (incoming_.has_tables()) {
      apply_tables(incoming_.tables());
    }
    if (incoming_.has_assignment()) {
      *status_.mutable_confirmed_assignment() = incoming_.assignment();
    }
    if (incoming_.has_command()) {
      answer_probe(incoming_.command());
    }
    schema::HostMessage message;
    *message.mutable_status() = status_;
    send_message(std::move(message));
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
  std::unique_ptr<grpc::ClientContext> context_;
  std::atomic<bool> is_active_ = false;
  schema::ControllerMessage incoming_;

  std::mutex mutex_;
  bool is_writable_ = false;
  std::deque<schema::HostMessage> outgoing_;
  schema::HostStatus status_;
  absl::flat_hash_set<std::pair<uint32_t, uint64_t>> vms_;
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
    size_t vm_count = 0;
    size_t snapshot_count = 0;
    size_t received_size = 0;
    for (MockHost& host : hosts) {
      vm_count += host.get_vm_count();
      snapshot_count += host.snapshot_count;
      received_size += host.received_size;
    }
    std::cout << fmt::format(R"({{"vm_count": {}, "snapshot_count": {}, "received_size": {}}})",
                             vm_count, snapshot_count, received_size)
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
  app.add_flag("--telemetry", options.sends_telemetry, "Report traffic to every peer");
  app.add_option("--blocked-rack", options.blocked_rack, "Report fallbacks toward this rack");
  return overlay::common::run_program(app, argc, argv,
                                      [&]() -> int { overlay::run_fleet(options); });
}

#include <absl/synchronization/mutex.h>
#include <grpcpp/server_builder.h>
#include <spdlog/async.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <csignal>

#include "common/address.h"
#include "common/credentials.h"
#include "common/program.h"
#include "controller/adoption/fleet_service.h"
#include "controller/http_server.h"
#include "controller/identity.h"
#include "controller/operator_service.h"
#include "controller/options.h"

namespace overlay::controller {
namespace {

/// Holds an inventory that reaches every limit of inventory/validation.h.
constexpr int kMaxRequestSize = 1024 << 20;

std::shared_ptr<grpc::ChannelCredentials> load_etcd_credentials(const Options& options) {
  if (!options.etcd_ca_file.empty()) {
    const common::TlsFiles files = {options.etcd_ca_file, options.etcd_certificate_file,
                                    options.etcd_key_file};
    common::validate_tls_files(files);
    return common::load_channel_credentials(files);
  }
  for (const std::string& text : options.etcd_endpoints) {
    const auto endpoint = common::parse_endpoint(text);
    if (!options.allows_etcd_plaintext && !(endpoint && common::is_loopback(*endpoint))) {
      throw common::InputError(fmt::format(
          "etcd member {} is not on loopback; pass --etcd-ca-file, --etcd-certificate-file and "
          "--etcd-key-file, or --etcd-plaintext",
          text));
    }
  }
  return grpc::InsecureChannelCredentials();
}

std::unique_ptr<grpc::Server> start_server(
    const std::string& endpoint, const std::shared_ptr<grpc::ServerCredentials>& credentials,
    std::initializer_list<grpc::Service*> services) {
  grpc::ServerBuilder builder;
  builder.AddListeningPort(endpoint, credentials);
  for (grpc::Service* service : services) {
    builder.RegisterService(service);
  }
  builder.SetMaxReceiveMessageSize(kMaxRequestSize);
  // The default of 2 would end and start a thread for nearly every concurrent operator call.
  builder.SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, 64);
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  // This also limits the round trip of a link. A silent host is found sooner, by its session.
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 3000);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 45'000);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  // Bandwidth probing adds a ping exchange to every burst of small status messages.
  builder.AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 4 << 20);
  std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  if (server == nullptr) {
    throw std::runtime_error(fmt::format(
        "cannot listen on {}: the address is unavailable or the credentials are invalid",
        endpoint));
  }
  return server;
}

/// A stalled reader of the log then costs the oldest lines, and does not stop the decision thread.
void start_log_thread() {
  constexpr size_t kMaxQueuedLineCount = 8192;
  spdlog::init_thread_pool(kMaxQueuedLineCount, 1);
  const std::shared_ptr<spdlog::logger> current = spdlog::default_logger();
  const auto logger = std::make_shared<spdlog::async_logger>(
      current->name(), current->sinks().front(), spdlog::thread_pool(),
      spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(current->level());
  spdlog::set_default_logger(logger);
}

int run_controller(const Options& options) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  start_log_thread();
  common::raise_descriptor_limit();
  // Debian builds Abseil with deadlock detection, which puts every gRPC lock under one spin lock.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);

  const std::filesystem::path directory = options.credentials_directory;
  const common::TlsFiles files = {directory / kCaFileName, directory / kCertificateFileName,
                                  directory / kKeyFileName};
  common::validate_tls_files(files);
  const auto server_credentials = common::load_server_credentials(files);
  store::EtcdClient client(options.etcd_endpoints, load_etcd_credentials(options));
  Replica replica(client,
                  {options.etcd_prefix, !options.skips_etcd_compaction, options.state_directory});
  std::optional<HttpServer> http_server;
  if (const auto endpoint = common::parse_endpoint(options.http_endpoint)) {
    http_server.emplace(replica, *endpoint, directory);
  }
  HostService host_service(replica);
  OperatorService operator_service(replica);
  FleetService fleet_service(replica, directory);
  std::unique_ptr<grpc::Server> server;

  std::exception_ptr failure;
  std::jthread decision_thread([&](const std::stop_token& stop_token) {
    try {
      replica.run(stop_token, [&] {
        // Until now connections are refused, which sends clients to another replica at once.
        server = start_server(options.listen_endpoint, server_credentials,
                              {&host_service, &operator_service, &fleet_service});
        spdlog::info("serving on {}", options.listen_endpoint);
        sd_notify(0, "READY=1");
      });
    } catch (...) {
      failure = std::current_exception();
      ::kill(::getpid(), SIGTERM);
    }
  });
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  decision_thread.request_stop();
  decision_thread.join();
  replica.get_broker().cancel_commands();
  if (server != nullptr) {
    server->Shutdown(std::chrono::system_clock::now() + std::chrono::milliseconds(200));
  }
  if (failure) {
    std::rethrow_exception(failure);
  }
  return 0;
}

}  // namespace
}  // namespace overlay::controller

int main(int argc, char** argv) {
  CLI::App app("Serves tables and stages to hosts, and the operator API, from etcd",
               "overlay-controller");
  overlay::controller::Options options;
  overlay::controller::add_options(app, options);
  return overlay::common::run_program(app, argc, argv, [&] {
    overlay::controller::complete_options(app, options);
    return overlay::controller::run_controller(options);
  });
}

#include "common/http_listener.h"

#include <fmt/format.h>
#include <poll.h>

#include <condition_variable>
#include <mutex>

#include "common/file_descriptor.h"

namespace overlay::common {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kMaxRequestSize = size_t{32} << 10;
/// Further connections wait in the kernel's backlog, where they take no descriptor.
constexpr size_t kMaxConnectionCount = 64;
constexpr std::chrono::milliseconds kResponseTimeout = 30s;
/// How soon a waiting connection notices that the server has stopped.
constexpr std::chrono::milliseconds kStopCheckInterval = 100ms;

class BoundedThreadPool final : public httplib::TaskQueue {
 public:
  explicit BoundedThreadPool(size_t thread_count) : pool_(thread_count) {}

  void enqueue(std::function<void()> task) override {
    std::unique_lock lock(mutex_);
    task_finished_.wait(lock, [this] { return task_count_ < kMaxConnectionCount; });
    ++task_count_;
    pool_.enqueue([this, task = std::move(task)] {
      task();
      const std::scoped_lock task_lock(mutex_);
      --task_count_;
      task_finished_.notify_one();
    });
  }
  void shutdown() override { pool_.shutdown(); }

 private:
  std::mutex mutex_;
  std::condition_variable task_finished_;
  size_t task_count_ = 0;
  httplib::ThreadPool pool_;
};

class BoundedStream final : public httplib::Stream {
 public:
  /// `tls_context` is null for plain HTTP. `listener` becomes INVALID_SOCKET when the server stops.
  BoundedStream(socket_t socket, SSL_CTX* tls_context, const std::atomic<socket_t>& listener,
                Clock::duration request_timeout)
      : socket_(socket),
        listener_(listener),
        deadline_(Clock::now() + request_timeout),
        bio_(BIO_new_socket(socket, BIO_NOCLOSE), BIO_free_all) {
    BIO_socket_nbio(socket, 1);
    if (tls_context != nullptr) {
      bio_.reset(BIO_push(BIO_new_ssl(tls_context, 0), bio_.release()));
    }
  }

  /// No request has a body, which could be compressed.
  void on_headers_read() {
    remaining_size_ = 0;
    deadline_ = Clock::now() + kResponseTimeout;
  }

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* data, size_t size) override {
    size = std::min(size, remaining_size_);
    const ssize_t read_size =
        size == 0 ? -1 : retry_transfer([&] { return BIO_read(bio_.get(), data, size); });
    remaining_size_ -= std::max<ssize_t>(read_size, 0);
    return read_size;
  }
  ssize_t write(const char* data, size_t size) override {
    return retry_transfer([&] { return BIO_write(bio_.get(), data, size); });
  }
  // No handler uses the addresses.
  void get_remote_ip_and_port(std::string&, int&) const override {}
  void get_local_ip_and_port(std::string&, int&) const override {}
  socket_t socket() const override { return socket_.get(); }

 private:
  template <typename Transfer>
  ssize_t retry_transfer(const Transfer& transfer) {
    while (listener_ != INVALID_SOCKET && Clock::now() < deadline_) {
      if (const int size = transfer(); size > 0 || !BIO_should_retry(bio_.get())) {
        return size;
      }
      pollfd entry = {.fd = socket_.get(),
                      .events = static_cast<short>(BIO_should_read(bio_.get()) ? POLLIN : POLLOUT)};
      ::poll(&entry, 1, kStopCheckInterval.count());
    }
    return -1;
  }

  const FileDescriptor socket_;
  const std::atomic<socket_t>& listener_;
  Clock::time_point deadline_;
  size_t remaining_size_ = kMaxRequestSize;
  std::unique_ptr<BIO, decltype(&BIO_free_all)> bio_;
};

}  // namespace

HttpListener::HttpListener(size_t thread_count, std::chrono::milliseconds request_timeout)
    : request_timeout_(request_timeout) {
  new_task_queue = [thread_count] { return new BoundedThreadPool(thread_count); };
}

HttpListener::~HttpListener() {
  if (!listener_.valid()) {
    return;
  }
  // stop() has no effect until the listener thread has started.
  while (!is_running() && listener_.wait_for(1ms) != std::future_status::ready) {
  }
  stop();
  listener_.wait();
}

void HttpListener::enable_tls(const std::filesystem::path& certificate_file,
                              const std::filesystem::path& key_file) {
  tls_context_.reset(SSL_CTX_new(TLS_server_method()));
  if (!tls_context_ ||
      SSL_CTX_use_certificate_chain_file(tls_context_.get(), certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(tls_context_.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    throw std::runtime_error(fmt::format("cannot serve HTTPS with {} and {}",
                                         certificate_file.string(), key_file.string()));
  }
}

bool HttpListener::start_listening(const Endpoint& endpoint) {
  if (!bind_to_port(endpoint.host, endpoint.port)) {
    return false;
  }
  listener_ = std::async(std::launch::async, [this] { return listen_after_bind(); });
  return true;
}

bool HttpListener::process_and_close_socket(socket_t socket) {
  BoundedStream stream(socket, tls_context_.get(), svr_sock_, request_timeout_);
  bool is_closed_by_client = false;
  return process_request(stream, true, is_closed_by_client, [&](httplib::Request& request) {
    stream.on_headers_read();
    // The response would hold a copy of its content for each range.
    request.ranges.clear();
  });
}

}  // namespace overlay::common

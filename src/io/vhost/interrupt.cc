#include "io/vhost/interrupt.h"

#include <linux/aio_abi.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "common/system_error.h"

namespace overlay::io::vhost {
namespace {

aio_context_t get_context() {
  static const aio_context_t context = [] {
    // The size counts against fs.aio-max-nr. The kernel rounds the ring up to at least one page.
    constexpr unsigned kRequestCount = 8;
    aio_context_t created = 0;
    common::check_system_call(::syscall(SYS_io_setup, kRequestCount, &created),
                              "create AIO context (see fs.aio-max-nr)");
    return created;
  }();
  return context;
}

void discard_completions() {
  std::array<io_event, 256> events;
  timespec timeout = {};
  ::syscall(SYS_io_getevents, get_context(), 0, events.size(), events.data(), &timeout);
}

}  // namespace

void prepare_interrupts() { get_context(); }

void signal_interrupt(int eventfd) {
  // An eventfd is always readable or writable.
  iocb request = {};
  request.aio_lio_opcode = IOCB_CMD_POLL;
  request.aio_fildes = eventfd;
  request.aio_buf = POLLIN | POLLOUT;
  request.aio_flags = IOCB_FLAG_RESFD;
  request.aio_resfd = eventfd;
  iocb* requests = &request;
  while (::syscall(SYS_io_submit, get_context(), 1, &requests) < 0 && errno == EAGAIN) {
    discard_completions();
  }
}

}  // namespace overlay::io::vhost

#pragma once

namespace overlay::io::vhost {

/// Creates the process's AIO context. Throws std::system_error.
void prepare_interrupts();

/// Increments a front end's eventfd, and does nothing to any other kind of descriptor.
///
/// write(2) could block forever: the front end shares the O_NONBLOCK flag and can saturate the
/// counter. So this submits an AIO request that completes at once and names the eventfd as its
/// completion signal, which the kernel raises without blocking.
void signal_interrupt(int eventfd);

}  // namespace overlay::io::vhost

#include "adopt/subprocess.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "common/file.h"
#include "common/system_error.h"

namespace overlay::adopt {

ProcessResult run_process(const std::vector<std::string>& arguments) {
  // Unlike a pipe, a file lets the process finish if this one ends first.
  const common::FileDescriptor output =
      common::check_descriptor(memfd_create("output", MFD_CLOEXEC), "create a memory file");
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot run " + arguments[0]);
  }
  int status = 0;
  common::check_system_call(common::retry_on_interrupt([&] { return waitpid(pid, &status, 0); }),
                            "wait for " + arguments[0]);
  return {status == 0, common::read_file("/proc/self/fd/" + std::to_string(output.get()))};
}

}  // namespace overlay::adopt

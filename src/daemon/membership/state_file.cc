#include "daemon/membership/state_file.h"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "common/file.h"
#include "common/system_error.h"
#include "daemon/membership/state_log.h"
#include "daemon/state.pb.h"
#include "protocol/generation.h"

namespace overlay::daemon {
namespace {

/// A smaller snapshot fits one block, so an append would write no less.
constexpr size_t kMinAppendedSnapshotSize = 4096;

SavedState replay_record(StateRecord record) {
  SavedState state = {record.assignment(), std::move(*record.mutable_tables())};
  if (record.deltas().empty()) {
    return state;
  }
  TableSet tables;
  tables.apply_update(state.tables);
  for (const StateDelta& delta : record.deltas()) {
    for (const schema::TableUpdate& update : delta.updates()) {
      tables.apply_update(update);
    }
  }
  state.tables = tables.make_snapshot();
  *state.tables.mutable_retired_moves() = record.deltas().rbegin()->retired_moves();
  return state;
}

/// Makes the entries of new directories durable as well.
void create_directories_durably(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory)) {
    create_directories_durably(directory.parent_path());
    std::filesystem::create_directory(directory);
    common::sync_directory(directory.parent_path());
  }
}

void write_durably(const std::filesystem::path& path, std::string_view payload) {
  create_directories_durably(path.parent_path());
  write_state_log(path, payload, common::Durability::kFsync);
}

/// Runs `overlayd write-state`, which inherits `lock`. Returns false after any failure.
bool write_in_child_process(std::string path, std::string_view payload, int lock) {
  const common::FileDescriptor input =
      common::check_descriptor(::memfd_create("state", MFD_CLOEXEC), "memfd_create");
  common::write_all(input.get(), payload, "the state's memory file");
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  // This clears FD_CLOEXEC.
  ::posix_spawn_file_actions_adddup2(&actions, lock, lock);
  ::posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  std::string program = "overlayd";
  std::string command = "write-state";
  std::string separator = "--";
  const std::array<char*, 5> arguments = {program.data(), command.data(), separator.data(),
                                          path.data(), nullptr};
  pid_t pid = 0;
  const int error =
      ::posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  int status = 0;
  return error == 0 &&
         common::retry_on_interrupt([&] { return ::waitpid(pid, &status, 0); }) == pid &&
         status == 0;
}

}  // namespace

void write_state_from_standard_input(const std::filesystem::path& path) {
  write_durably(path, common::read_file("/proc/self/fd/0"));
}

StateRecord StateFile::decode_record(std::string_view content) const {
  StateRecord record;
  if (const std::string_view payload = decode_state_log(content);
      !record.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    throw std::runtime_error("its payload is invalid");
  }
  if (record.host_name() != config_.name || record.address() != config_.uplink.address) {
    throw std::runtime_error(fmt::format("it belongs to host '{}' at {}", record.host_name(),
                                         common::format_ipv4(record.address())));
  }
  *record.mutable_assignment() = protocol::require_own_generation(
      record.deltas().empty() ? record.assignment() : record.deltas().rbegin()->assignment());
  return record;
}

std::optional<StateRecord> StateFile::load_record(const std::filesystem::path& path) const {
  try {
    if (std::filesystem::exists(path)) {
      return decode_record(common::read_file(path));
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("ignoring {}: {}", path.string(), error.what());
  }
  return std::nullopt;
}

std::optional<SavedState> StateFile::load_file(const std::filesystem::path& path) const {
  std::optional<StateRecord> record = load_record(path);
  if (!record) {
    return std::nullopt;
  }
  return replay_record(*std::move(record));
}

StateFile::CopyStatus StateFile::read_copy_status() const {
  const std::optional<StateRecord> record = load_record(get_copy_path());
  if (!record) {
    return CopyStatus::kMissing;
  }
  return record->is_provisional() ? CopyStatus::kProvisional : CopyStatus::kTrusted;
}

std::optional<SavedState> StateFile::load_state() const { return load_file(get_path()); }

std::optional<SavedState> StateFile::load_newest_state() const {
  std::optional<SavedState> saved = load_state();
  if (!saved) {
    spdlog::info("{} holds no state, so the host needs a controller", get_path().string());
    return std::nullopt;
  }
  return select_newest_state(std::move(saved), load_file(get_copy_path()));
}

bool StateFile::can_repair_copy() const {
  std::error_code error;
  return missing_copy_size_ != 0 &&
         std::filesystem::space(config_.runtime_directory, error).available > missing_copy_size_ &&
         !error;
}

void StateFile::remove_copy() {
  const std::scoped_lock lock(copy_mutex_);
  copy_sequence_ = ++sequence_;
  std::filesystem::remove(get_copy_path());
}

// Concatenated encodings are a valid encoding of the merged message, so a delta is a record too.
StateRecord StateFile::make_record(SavedState state) const {
  StateRecord record;
  if (state.updates) {
    StateDelta& delta = *record.add_deltas();
    *delta.mutable_assignment() = std::move(state.assignment);
    *delta.mutable_retired_moves() = state.tables.retired_moves();
    for (schema::TableUpdate& update : *state.updates) {
      *delta.add_updates() = std::move(update);
    }
    return record;
  }
  record.set_host_name(config_.name);
  record.set_address(config_.uplink.address);
  *record.mutable_assignment() = std::move(state.assignment);
  *record.mutable_tables() = std::move(state.tables);
  return record;
}

void StateFile::write_copy(std::string payload, bool is_provisional, uint64_t sequence) {
  StateRecord mark;
  mark.set_is_provisional(is_provisional);
  mark.AppendToString(&payload);
  const std::scoped_lock lock(copy_mutex_);
  if (sequence < copy_sequence_) {
    return;
  }
  copy_sequence_ = sequence;
  try {
    write_state_log(get_copy_path(), payload, common::Durability::kPageCache);
    missing_copy_size_ = 0;
  } catch (const std::system_error& error) {
    spdlog::warn("cannot keep a copy of the state: {}", error.what());
    ::unlink(get_copy_path().c_str());
    missing_copy_size_ = payload.size();
  }
}

void StateFile::write_files(const StateRecord& record, bool is_provisional, uint64_t sequence) {
  if (record.deltas().empty()) {
    payload_ = record.SerializeAsString();
    snapshot_size_ = payload_.size();
  } else {
    record.AppendToString(&payload_);
  }
  can_append_ = snapshot_size_ >= kMinAppendedSnapshotSize && payload_.size() < 2 * snapshot_size_;
  write_copy(payload_, is_provisional, sequence);
  // A thread that waits for a hung disk outlives its process. This one therefore has a descriptor
  // table of its own, so that it keeps no socket open, and a lock that delays later processes'
  // saves.
  std::async(std::launch::async, [&] {
    ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
    const std::string operation = "lock " + config_.runtime_directory.string();
    const common::FileDescriptor lock = common::check_descriptor(
        ::open(config_.runtime_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), operation);
    common::check_system_call(
        common::retry_on_interrupt([&] { return ::flock(lock.get(), LOCK_EX); }), operation);
    // The thread also keeps the address space, whose ring mappings keep AF_XDP sockets bound. If
    // the child fails, the write here throws the cause.
    if (!std::holds_alternative<io::XdpUplinkConfig>(config_.uplink.device) ||
        !write_in_child_process(get_path(), payload_, lock.get())) {
      write_durably(get_path(), payload_);
    }
  }).get();
}

void StateFile::save_copy(SavedState state, bool is_provisional) {
  write_copy(make_record(std::move(state)).SerializeAsString(), is_provisional, ++sequence_);
}

void StateFile::save_state(SavedState state) {
  write_files(make_record(std::move(state)), /*is_provisional=*/false, ++sequence_);
}

void StateFile::start_save(SavedState state, bool is_provisional,
                           std::function<void(const std::string&)> on_finished) {
  pending_save_ = std::async(std::launch::async,
                             [this, record = make_record(std::move(state)), is_provisional,
                              sequence = ++sequence_, on_finished = std::move(on_finished)] {
                               std::string error;
                               try {
                                 write_files(record, is_provisional, sequence);
                               } catch (const std::system_error& cause) {
                                 error = fmt::format("cannot save the state: {}", cause.what());
                               }
                               on_finished(error);
                             });
}

}  // namespace overlay::daemon

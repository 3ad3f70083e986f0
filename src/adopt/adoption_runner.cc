#include "adopt/adoption_runner.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "adopt/bridge_types.h"
#include "adopt/subprocess.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;
using Command = schema::AdoptionCommand;

constexpr AdoptionRunner::Clock::duration kMinRetryDelay = 1s;
constexpr AdoptionRunner::Clock::duration kMaxRetryDelay = 30s;
/// A command that has not been repeated for this long is no longer due.
constexpr auto kRepeatTimeout = 3s;
constexpr size_t kMaxErrorSize = 16 << 10;

/// The warnings before the error add nothing.
std::string extract_error(const std::string& output) {
  constexpr std::string_view kPrefix = "overlay-adopt: error: ";
  const size_t index = output.find(kPrefix);
  std::string error =
      output.substr(index != std::string::npos ? index + kPrefix.size() : 0, kMaxErrorSize);
  absl::StripAsciiWhitespace(&error);
  // A device's name can have any bytes, and protobuf takes only UTF-8.
  std::ranges::replace_if(error, std::not_fn(absl::ascii_isascii), '?');
  return error.empty() ? "the command failed without a message" : error;
}

}  // namespace

AdoptionRunner::AdoptionRunner(std::vector<std::string> arguments,
                               std::function<void(schema::CommandResult)> on_finished)
    : arguments_(std::move(arguments)),
      on_finished_(std::move(on_finished)),
      thread_([this](const std::stop_token& stop_token) { run_commands(stop_token); }) {
  refresh_owner();
}

void AdoptionRunner::add_command(const schema::Command& command) {
  const std::scoped_lock lock(mutex_);
  if (command.id() == 0) {
    const Clock::time_point now = Clock::now();
    if (now - std::exchange(repeat_time_, now) > kRepeatTimeout) {
      error_.clear();
      retry_time_ = now;
      retry_delay_ = {};
    }
    if (!commands_.empty() || now < retry_time_) {
      return;
    }
  }
  commands_.push_back(command);
  has_command_.notify_one();
}

std::string AdoptionRunner::get_error() const {
  const std::scoped_lock lock(mutex_);
  return Clock::now() - repeat_time_ < kRepeatTimeout ? error_ : "";
}

void AdoptionRunner::refresh_owner() {
  const std::scoped_lock refresh_lock(refresh_mutex_);
  // A classifier that cannot be read may have the traffic.
  bool has_classifier = true;
  try {
    has_classifier = Steering::find_classifier().has_value();
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot find the classifier: {}", error.what());
  }
  const std::scoped_lock lock(mutex_);
  has_classifier_ = has_classifier;
}

bool AdoptionRunner::is_adopted() const {
  const std::scoped_lock lock(mutex_);
  return has_classifier_ || std::ranges::any_of(commands_, [](const schema::Command& command) {
           return command.adoption().action() == Command::ACTION_TAKE_OVER;
         });
}

void AdoptionRunner::run_commands(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (has_command_.wait(lock, stop_token, [this] { return !commands_.empty(); })) {
    const schema::Command command = commands_.front();
    lock.unlock();
    schema::CommandResult result;
    result.set_id(command.id());
    result.set_error(run_command(command.adoption()));
    refresh_owner();
    lock.lock();
    commands_.pop_front();
    if (command.id() == 0) {
      error_ = result.error().empty() ? "" : "take-over: " + result.error();
      retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
      retry_time_ = Clock::now() + retry_delay_;
    }
    lock.unlock();
    on_finished_(std::move(result));
    lock.lock();
  }
}

std::string AdoptionRunner::run_command(const Command& command) const {
  std::vector<std::string> arguments = {
      "/proc/self/exe", command.action() == Command::ACTION_HAND_BACK ? "hand-back" : "take-over"};
  if (command.action() == Command::ACTION_HAND_BACK) {
    arguments.emplace_back("--skip-absent");
  } else if (command.action() != Command::ACTION_TAKE_OVER) {
    arguments.emplace_back("--dry-run");
  }
  arguments.insert(arguments.end(), arguments_.begin(), arguments_.end());
  arguments.insert(arguments.end(), command.options().begin(), command.options().end());
  try {
    ProcessResult result = run_process(arguments);
    if (!result.is_success) {
      std::string error = extract_error(result.output);
      if (command.action() != Command::ACTION_CHECK) {
        spdlog::warn("{}: {}", arguments[1], error);
      }
      return error;
    }
    absl::StripAsciiWhitespace(&result.output);
    spdlog::info("{}: {}", arguments[1], result.output);
    return {};
  } catch (const std::system_error& error) {
    return error.what();
  }
}

}  // namespace overlay::adopt

#include "common/program.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "common/system_error.h"
#include "common/toml_reader.h"

namespace overlay::common {
namespace {

/// Appends one associative array entry for `command` and each of its subcommands.
void append_completion_words(const CLI::App& command, const std::string& path,
                             std::string& script) {
  std::vector<std::string> words;
  for (const CLI::Option* option : command.get_options()) {
    for (const std::string& name : option->get_lnames()) {
      words.push_back("--" + name);
    }
  }
  for (const CLI::App* subcommand : command.get_subcommands({})) {
    words.push_back(subcommand->get_name());
    append_completion_words(*subcommand, path + "/" + subcommand->get_name(), script);
  }
  script += fmt::format("    ['{}']='{}'\n", path, fmt::join(words, " "));
}

std::string generate_completion(const CLI::App& app) {
  std::string entries;
  append_completion_words(app, "root", entries);
  return fmt::format(R"script(_complete_{0}() {{
  local -A words=(
{1}  )
  local path=root word
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    [[ $word =~ ^[a-z-]+$ && ${{words[$path/$word]+set}} ]] && path+=/$word
  done
  mapfile -t COMPREPLY < <(compgen -W "${{words[$path]}}" -- "${{COMP_WORDS[COMP_CWORD]}}")
}}
complete -o default -F _complete_{0} {0})script",
                     app.get_name(), entries);
}

/// CLI11 reads an empty argument as 0 or false, and a number with a leading zero as octal.
void add_value_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    const bool is_integer = type.starts_with("INT") || type.starts_with("UINT");
    if (option->get_expected_min() > 0 &&
        (is_integer || type.starts_with("FLOAT") || type.starts_with("BOOLEAN"))) {
      option->transform([is_integer](std::string text) {
        absl::StripAsciiWhitespace(&text);
        if (text.empty()) {
          throw CLI::ValidationError("the value is empty");
        }
        const size_t start = text.find_first_not_of("+-");
        while (is_integer && start < text.size() - 1 && text[start] == '0' &&
               absl::ascii_isdigit(text[start + 1])) {
          text.erase(start, 1);
        }
        return text;
      });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    add_value_checks(*subcommand);
  }
}

}  // namespace

int run_program(CLI::App& app, int argc, char** argv, const std::function<int()>& body) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt(app.get_name()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%f %l %v");
  app.set_version_flag("--version", app.get_name() + " " OVERLAY_VERSION);
  app.add_flag_callback(
      "--completion", [&app] { throw CLI::CallForVersion(generate_completion(app), 0); },
      "Print a bash completion script and exit");
  app.add_option_function<std::string>(
         "--log-level",
         [](const std::string& level) { spdlog::set_level(spdlog::level::from_str(level)); },
         "Least severe level to log (default: info)")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
  add_value_checks(app);
  try {
    app.parse(argc, argv);
    return body();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitInvalidInput;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: error: {}\n", app.get_name(), error.what());
    return dynamic_cast<const InputError*>(&error) != nullptr ? kExitInvalidInput : kExitFailure;
  }
}

void raise_descriptor_limit() {
  rlimit limit = {};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "get RLIMIT_NOFILE");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "set RLIMIT_NOFILE");
  constexpr rlim_t kPreallocatedCount = 16384;
  const int highest_index = static_cast<int>(std::min(limit.rlim_cur, kPreallocatedCount)) - 1;
  const FileDescriptor highest(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, highest_index));
}

}  // namespace overlay::common

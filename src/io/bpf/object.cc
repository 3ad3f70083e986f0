#include "io/bpf/object.h"

#include <absl/strings/str_split.h>
#include <bpf/libbpf.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <vector>

#include "common/system_error.h"

namespace overlay::io::bpf {

namespace {

/// What the verifier has said about the last program that it refused on this thread.
thread_local std::string refusal;

/// libbpf passes on the verifier's log as "libbpf: prog 'NAME': -- BEGIN PROG LOAD LOG --...".
void record_refusal(const char* message) {
  if (std::strstr(message, "-- BEGIN PROG LOAD LOG --") == nullptr) {
    return;
  }
  std::vector<std::string> lines = absl::StrSplit(message, '\n', absl::SkipEmpty());
  const std::vector<std::string> parts = absl::StrSplit(lines.front(), '\'');
  std::erase_if(lines, [](std::string_view line) {
    return line.starts_with("-- END") || line.starts_with("processed ");
  });
  refusal = fmt::format(": the verifier refuses {} with \"{}\"", parts.at(1), lines.back());
}

}  // namespace

void redirect_libbpf_log() {
  libbpf_set_print([](libbpf_print_level, const char* format, va_list arguments) {
    char* text = nullptr;
    if (vasprintf(&text, format, arguments) >= 0) {
      const std::unique_ptr<char, decltype(&std::free)> owner(text, std::free);
      record_refusal(text);
      spdlog::debug("{:.4096}", text);
    }
    return 0;
  });
}

Object::Object(std::string_view contents, const MapFinder& find_map, std::string_view operation)
    : object_(nullptr, bpf_object__close) {
  redirect_libbpf_log();
  object_.reset(bpf_object__open_mem(contents.data(), contents.size(), nullptr));
  if (!object_) {
    common::throw_system_error(operation);
  }
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, object_.get()) {
    if (const common::FileDescriptor present = find_map(bpf_map__name(map))) {
      common::check_system_call(bpf_map__reuse_fd(map, present.get()), operation);
    }
  }
  refusal.clear();
  if (const int result = bpf_object__load(object_.get()); result < 0) {
    throw std::system_error(-result, std::generic_category(), std::string(operation) + refusal);
  }
}

common::FileDescriptor Object::open_program(const std::string& name) const {
  return common::duplicate_descriptor(
      bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name.c_str())));
}

common::FileDescriptor Object::open_map(const std::string& name) const {
  return common::duplicate_descriptor(bpf_object__find_map_fd_by_name(object_.get(), name.c_str()));
}

}  // namespace overlay::io::bpf

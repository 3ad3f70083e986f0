#include "io/bpf/object.h"

#include <bpf/libbpf.h>
#include <spdlog/spdlog.h>

#include <array>

#include "common/system_error.h"

namespace overlay::io::bpf {

void redirect_libbpf_log() {
  libbpf_set_print([](libbpf_print_level, const char* format, va_list arguments) {
    std::array<char, 4096> text{};
    vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::debug("{}", text.data());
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
  common::check_system_call(bpf_object__load(object_.get()), operation);
}

common::FileDescriptor Object::open_program(const std::string& name) const {
  return common::duplicate_descriptor(
      bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name.c_str())));
}

common::FileDescriptor Object::open_map(const std::string& name) const {
  return common::duplicate_descriptor(bpf_object__find_map_fd_by_name(object_.get(), name.c_str()));
}

}  // namespace overlay::io::bpf

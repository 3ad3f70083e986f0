#include "bridge/bpf_object.h"

#include <bpf/libbpf.h>
#include <spdlog/spdlog.h>

#include <array>

#include "bridge/bpf_map.h"

namespace overlay::bridge {

void redirect_libbpf_log() {
  libbpf_set_print([](libbpf_print_level, const char* format, va_list arguments) {
    std::array<char, 4096> text{};
    vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::debug("{}", text.data());
    return 0;
  });
}

BpfObject::BpfObject(std::string_view contents, std::initializer_list<int> attached_programs,
                     std::string_view operation)
    : object_(nullptr, bpf_object__close) {
  redirect_libbpf_log();
  object_.reset(bpf_object__open_mem(contents.data(), contents.size(), nullptr));
  if (!object_) {
    common::throw_system_error(operation);
  }
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, object_.get()) {
    for (const int program : attached_programs) {
      if (const common::FileDescriptor present = find_map(program, bpf_map__name(map))) {
        common::check_system_call(bpf_map__reuse_fd(map, present.get()), operation);
      }
    }
  }
  common::check_system_call(bpf_object__load(object_.get()), operation);
}

common::FileDescriptor BpfObject::open_program(const std::string& name) const {
  return common::duplicate_descriptor(
      bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name.c_str())));
}

}  // namespace overlay::bridge

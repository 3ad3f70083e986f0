#include "bridge/bpf_map.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <span>

namespace overlay::bridge {

using common::check_descriptor;
using common::check_system_call;

common::FileDescriptor find_map(int program, std::string_view name) {
  std::array<uint32_t, 64> map_ids{};
  bpf_prog_info program_info{};
  program_info.nr_map_ids = map_ids.size();
  program_info.map_ids = reinterpret_cast<uintptr_t>(map_ids.data());
  uint32_t size = sizeof program_info;
  check_system_call(bpf_obj_get_info_by_fd(program, &program_info, &size), "query the classifier");
  for (const uint32_t id :
       std::span(map_ids).first(std::min<size_t>(program_info.nr_map_ids, map_ids.size()))) {
    auto map = check_descriptor(bpf_map_get_fd_by_id(id), "open a map of the classifier");
    bpf_map_info map_info{};
    size = sizeof map_info;
    check_system_call(bpf_obj_get_info_by_fd(map.get(), &map_info, &size), "query a map");
    if (name == map_info.name) {
      return map;
    }
  }
  return {};
}

common::FileDescriptor open_map(int program, std::string_view name) {
  common::FileDescriptor map = find_map(program, name);
  if (!map) {
    throw std::runtime_error(fmt::format("the attached classifier has no map '{}'", name));
  }
  return map;
}

uint32_t get_map_id(int map) {
  bpf_map_info info{};
  uint32_t size = sizeof info;
  check_system_call(bpf_obj_get_info_by_fd(map, &info, &size), "query a map");
  return info.id;
}

std::shared_ptr<void> map_array(int program, std::string_view name, size_t size) {
  void* memory =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, open_map(program, name).get(), 0);
  if (memory == MAP_FAILED) {
    common::throw_system_error(fmt::format("map the classifier's {}", name));
  }
  return {memory, [size](void* address) { munmap(address, size); }};
}

}  // namespace overlay::bridge

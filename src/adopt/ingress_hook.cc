#include "adopt/ingress_hook.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fmt/format.h>

#include <array>
#include <span>

#include "common/system_error.h"

namespace overlay::adopt {
namespace {

using common::check_system_call;
using common::FileDescriptor;

/// BPF_TCX_INGRESS, which Debian 12's headers lack. Its target is an ifindex.
const auto kTcxIngress = static_cast<bpf_attach_type>(46);
constexpr size_t kMaxTcxProgramCount = 64;
constexpr std::string_view kProgramName = "overlay_steer";
constexpr uint32_t kFilterHandle = 0x4f56;
constexpr uint32_t kFilterPriority = 1;

bpf_tc_hook make_clsact_hook(int ifindex) {
  return {.sz = sizeof(bpf_tc_hook), .ifindex = ifindex, .attach_point = BPF_TC_INGRESS};
}

bpf_tc_opts make_clsact_filter() {
  return {.sz = sizeof(bpf_tc_opts), .handle = kFilterHandle, .priority = kFilterPriority};
}

/// Returns an invalid descriptor if the program is not the classifier.
FileDescriptor open_classifier(uint32_t program_id) {
  auto program = common::check_descriptor(bpf_prog_get_fd_by_id(program_id), "open a BPF program");
  bpf_prog_info info{};
  uint32_t size = sizeof info;
  check_system_call(bpf_obj_get_info_by_fd(program.get(), &info, &size), "query a BPF program");
  return info.name == kProgramName ? std::move(program) : FileDescriptor();
}

FileDescriptor find_on_tcx(int ifindex) {
  std::array<uint32_t, kMaxTcxProgramCount> ids{};
  uint32_t count = ids.size();
  if (bpf_prog_query(ifindex, kTcxIngress, 0, nullptr, ids.data(), &count) == 0) {
    for (const uint32_t id : std::span(ids).first(count)) {
      if (FileDescriptor program = open_classifier(id)) {
        return program;
      }
    }
  }
  return {};
}

FileDescriptor find_on_clsact(int ifindex) {
  const bpf_tc_hook hook = make_clsact_hook(ifindex);
  bpf_tc_opts filter = make_clsact_filter();
  return bpf_tc_query(&hook, &filter) == 0 ? open_classifier(filter.prog_id) : FileDescriptor();
}

}  // namespace

FileDescriptor find_classifier(int ifindex) {
  FileDescriptor program = find_on_tcx(ifindex);
  return program ? std::move(program) : find_on_clsact(ifindex);
}

void attach_classifier(int program, int ifindex, IngressHook hook) {
  if (find_classifier(ifindex)) {
    return;
  }
  const std::string operation = fmt::format("attach the classifier to device {}", ifindex);
  if (hook == IngressHook::kTcx) {
    check_system_call(bpf_prog_attach(program, ifindex, kTcxIngress, 0),
                      operation + " (before Linux 6.6, pass --clsact)");
    return;
  }
  bpf_tc_hook clsact_hook = make_clsact_hook(ifindex);
  if (const int result = bpf_tc_hook_create(&clsact_hook); result != -EEXIST) {
    check_system_call(result, operation);
  }
  bpf_tc_opts filter = make_clsact_filter();
  filter.prog_fd = program;
  check_system_call(bpf_tc_attach(&clsact_hook, &filter), operation);
}

void detach_classifier(int ifindex) {
  const std::string operation = fmt::format("detach the classifier from device {}", ifindex);
  if (const FileDescriptor program = find_on_tcx(ifindex)) {
    check_system_call(bpf_prog_detach2(program.get(), ifindex, kTcxIngress), operation);
  } else if (find_on_clsact(ifindex)) {
    // The qdisc stays, because removing it would drop packets.
    const bpf_tc_hook hook = make_clsact_hook(ifindex);
    const bpf_tc_opts filter = make_clsact_filter();
    check_system_call(bpf_tc_detach(&hook, &filter), operation);
  }
}

}  // namespace overlay::adopt

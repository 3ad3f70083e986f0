#include "bridge/tc_hook.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>

#include "bridge/bpf_object.h"
#include "bridge/netlink.h"
#include "common/system_error.h"

namespace overlay::bridge {
namespace {

using common::check_system_call;
using common::FileDescriptor;

// Debian 12's headers lack BPF_TCX_INGRESS, BPF_TCX_EGRESS and BPF_F_BEFORE.
constexpr int kTcxIngress = 46;
constexpr int kTcxEgress = 47;
constexpr uint32_t kAttachBefore = 1 << 3;
constexpr size_t kMaxTcxProgramCount = 64;

bpf_attach_type get_tcx_type(const ProgramSite& site) {
  return static_cast<bpf_attach_type>(site.is_egress ? kTcxEgress : kTcxIngress);
}

bpf_tc_hook make_clsact_hook(int ifindex, const ProgramSite& site) {
  return {.sz = sizeof(bpf_tc_hook),
          .ifindex = ifindex,
          .attach_point = site.is_egress ? BPF_TC_EGRESS : BPF_TC_INGRESS};
}

bpf_tc_opts make_clsact_filter(const ProgramSite& site) {
  return {.sz = sizeof(bpf_tc_opts), .handle = site.filter_handle, .priority = kFilterPriority};
}

bpf_prog_info get_program_info(int program) {
  bpf_prog_info info{};
  uint32_t size = sizeof info;
  check_system_call(bpf_obj_get_info_by_fd(program, &info, &size), "query a BPF program");
  return info;
}

/// Returns an invalid descriptor if the program has another name.
FileDescriptor open_program(uint32_t program_id, const ProgramSite& site) {
  auto program = common::check_descriptor(bpf_prog_get_fd_by_id(program_id),
                                          "open a BPF program (needs CAP_SYS_ADMIN)");
  return get_program_info(program.get()).name == site.program_name ? std::move(program)
                                                                   : FileDescriptor();
}

FileDescriptor find_on_tcx(int ifindex, const ProgramSite& site) {
  std::array<uint32_t, kMaxTcxProgramCount> ids{};
  uint32_t count = ids.size();
  if (bpf_prog_query(ifindex, get_tcx_type(site), 0, nullptr, ids.data(), &count) == 0) {
    for (const uint32_t id : std::span(ids).first(count)) {
      if (FileDescriptor program = open_program(id, site)) {
        return program;
      }
    }
  }
  return {};
}

FileDescriptor find_on_clsact(int ifindex, const ProgramSite& site) {
  const bpf_tc_hook hook = make_clsact_hook(ifindex, site);
  bpf_tc_opts filter = make_clsact_filter(site);
  return bpf_tc_query(&hook, &filter) == 0 ? open_program(filter.prog_id, site) : FileDescriptor();
}

}  // namespace

FileDescriptor find_program(int ifindex, const ProgramSite& site) {
  FileDescriptor program = find_on_tcx(ifindex, site);
  return program ? std::move(program) : find_on_clsact(ifindex, site);
}

FileDescriptor find_program_on_any_device(const ProgramSite& site) {
  for (const Link& link : Netlink().list_links()) {
    if (FileDescriptor program = find_program(link.ifindex, site)) {
      return program;
    }
  }
  return {};
}

TcxProgramCounts count_tcx_programs(int ifindex) {
  const auto count_programs = [&](const ProgramSite& site) {
    uint32_t count = 0;
    return bpf_prog_query(ifindex, get_tcx_type(site), 0, nullptr, nullptr, &count) == 0 ? count
                                                                                         : 0;
  };
  return {count_programs(kIngressSite), count_programs(kEgressSite)};
}

std::optional<std::string> find_obsolete_classifier() {
  redirect_libbpf_log();
  if (!find_program_on_any_device({"overlay_steer", false, 0x4f56})) {
    return std::nullopt;
  }
  return "this host still has the classifier of release 0.2.0; upgrade it to release 0.4.0 and run "
         "that release's `overlay-adopt take-over` first";
}

bool add_clsact_qdisc(int ifindex) {
  bpf_tc_hook hook = make_clsact_hook(ifindex, kIngressSite);
  const int result = bpf_tc_hook_create(&hook);
  if (result != -EEXIST) {
    check_system_call(result, fmt::format("add a clsact qdisc to device {}", ifindex));
  }
  return result == 0;
}

bool attach_program(int program, int ifindex, const ProgramSite& site, HookType type) {
  const std::string operation = fmt::format("attach the classifier to device {}", ifindex);
  const auto is_other = [&](const FileDescriptor& present) {
    return get_program_info(present.get()).id != get_program_info(program).id;
  };
  const bpf_tc_hook clsact_hook = make_clsact_hook(ifindex, site);
  bpf_tc_opts filter = make_clsact_filter(site);
  filter.prog_fd = program;
  if (const FileDescriptor present = find_on_tcx(ifindex, site)) {
    if (is_other(present)) {
      const struct bpf_prog_attach_opts options = {
          .sz = sizeof options, .flags = BPF_F_REPLACE, .replace_prog_fd = present.get()};
      check_system_call(bpf_prog_attach_opts(program, ifindex, get_tcx_type(site), &options),
                        operation);
    }
    return false;
  }
  if (const FileDescriptor present = find_on_clsact(ifindex, site)) {
    if (is_other(present)) {
      filter.flags = BPF_TC_F_REPLACE;
      check_system_call(bpf_tc_attach(&clsact_hook, &filter), operation);
    }
    return false;
  }
  if (type == HookType::kTcx) {
    // overlayd and overlay-adopt can attach an uplink at the same time.
    if (const int result = bpf_prog_attach(program, ifindex, get_tcx_type(site), kAttachBefore);
        result != -EEXIST) {
      check_system_call(result, operation + " (before Linux 6.6, pass --clsact)");
    }
    return true;
  }
  if (!add_clsact_qdisc(ifindex) && site.is_egress &&
      std::ranges::count(Netlink().list_qdiscs(ifindex), "ingress") != 0) {
    // That qdisc would accept the filter and run it on ingress.
    throw std::runtime_error(operation + ": its ingress qdisc excludes --clsact");
  }
  check_system_call(bpf_tc_attach(&clsact_hook, &filter), operation);
  return true;
}

void detach_program(int ifindex, const ProgramSite& site) {
  const std::string operation = fmt::format("detach the classifier from device {}", ifindex);
  if (const FileDescriptor program = find_on_tcx(ifindex, site)) {
    // The device can have been deleted since the query.
    if (const int result = bpf_prog_detach2(program.get(), ifindex, get_tcx_type(site));
        result != -ENODEV) {
      check_system_call(result, operation);
    }
  } else if (find_on_clsact(ifindex, site)) {
    // The qdisc stays, because removing it would drop packets.
    const bpf_tc_hook hook = make_clsact_hook(ifindex, site);
    const bpf_tc_opts filter = make_clsact_filter(site);
    check_system_call(bpf_tc_detach(&hook, &filter), operation);
  }
}

}  // namespace overlay::bridge

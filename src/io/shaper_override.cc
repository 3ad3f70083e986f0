#include "io/shaper_override.h"

#include <absl/strings/numbers.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "common/file.h"

namespace overlay::io {
namespace {

constexpr uint32_t kMaxBytesPerSecond = UINT32_MAX;
/// Follows the ifindex in the name of a file.
constexpr std::string_view kFileExtension = ".shapers";

/// Changes the attribute `type` of `options`, if it is a `Parameters`.
template <typename Parameters, typename Change>
void change_parameters(nlattr* options, int type, Change change) {
  nlattr* attribute = find_nested(options, type);
  if (attribute != nullptr && ::nla_len(attribute) == sizeof(Parameters)) {
    change(*static_cast<Parameters*>(::nla_data(attribute)));
  }
}

}  // namespace

struct ShaperOverride::Shaper {
  /// RTM_NEWQDISC for tbf, and RTM_NEWTCLASS for htb.
  int message_type;
  tcmsg header;
  std::string kind;
  /// The payload of TCA_OPTIONS.
  std::vector<uint8_t> options;
};

ShaperOverride::ShaperOverride(int ifindex, const std::filesystem::path& directory)
    : ifindex_(ifindex), path_(directory / fmt::format("{}{}", ifindex, kFileExtension)) {
  load_shapers();
  if (shapers_.empty()) {
    read_shapers(RTM_GETQDISC);
    read_shapers(RTM_GETTCLASS);
    save_shapers();
  }
  for (const Shaper& shaper : shapers_) {
    write_shaper(shaper, /*is_unlimited=*/true);
  }
}

ShaperOverride::~ShaperOverride() {
  for (const Shaper& shaper : shapers_) {
    write_shaper(shaper, /*is_unlimited=*/false);
  }
  std::error_code ignored_error;
  std::filesystem::remove(path_, ignored_error);
}

void ShaperOverride::restore_saved_shapers(const std::filesystem::path& directory) {
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
    if (int ifindex = 0;
        path.extension() == kFileExtension && absl::SimpleAtoi(path.stem().string(), &ifindex)) {
      const ShaperOverride restored(ifindex, directory);
    }
  }
}

void ShaperOverride::save_shapers() const {
  nlohmann::json entries;
  for (const auto& [message_type, header, kind, options] : shapers_) {
    entries.push_back(std::tie(message_type, header.tcm_handle, header.tcm_parent, kind, options));
  }
  try {
    common::write_file_atomically(path_, entries.dump(), 0644, common::Durability::kPageCache);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot save the shapers of network device {}: {}", ifindex_, error.what());
  }
}

void ShaperOverride::load_shapers() {
  std::ifstream file(path_);
  try {
    for (const nlohmann::json& entry : file ? nlohmann::json::parse(file) : nullptr) {
      shapers_.push_back(
          {entry.at(0),
           {.tcm_ifindex = ifindex_, .tcm_handle = entry.at(1), .tcm_parent = entry.at(2)},
           entry.at(3),
           entry.at(4)});
    }
  } catch (const nlohmann::json::exception& error) {
    spdlog::warn("cannot read {}: {}", path_.string(), error.what());
  }
}

void ShaperOverride::read_shapers(int request_type) {
  const auto append_shaper = [this](nlmsghdr* header) {
    const auto& object = *static_cast<const tcmsg*>(::nlmsg_data(header));
    const nlattr* kind = ::nlmsg_find_attr(header, sizeof object, TCA_KIND);
    const nlattr* options = ::nlmsg_find_attr(header, sizeof object, TCA_OPTIONS);
    const char* expected_kind = header->nlmsg_type == RTM_NEWQDISC ? "tbf" : "htb";
    if (object.tcm_ifindex == ifindex_ && kind != nullptr && options != nullptr &&
        ::nla_strcmp(kind, expected_kind) == 0) {
      shapers_.push_back({header->nlmsg_type,
                          {.tcm_ifindex = object.tcm_ifindex,
                           .tcm_handle = object.tcm_handle,
                           .tcm_parent = object.tcm_parent},
                          expected_kind,
                          {static_cast<const uint8_t*>(::nla_data(options)),
                           static_cast<const uint8_t*>(::nla_data(options)) + ::nla_len(options)}});
    }
  };
  constexpr std::string_view kOperation = "list the shapers of a port";
  const NetlinkMessage request =
      make_netlink_request(request_type, NLM_F_DUMP, tcmsg{.tcm_ifindex = ifindex_});
  check_netlink_result(run_query(socket_.get(), request, append_shaper), kOperation);
}

void ShaperOverride::write_shaper(const Shaper& shaper, bool is_unlimited) const {
  const NetlinkMessage request = make_netlink_request(shaper.message_type, 0, shaper.header);
  nl_msg* message = request.get();
  ::nla_put_string(message, TCA_KIND, shaper.kind.c_str());
  nlattr* options = ::nla_reserve(message, TCA_OPTIONS, static_cast<int>(shaper.options.size()));
  std::memcpy(::nla_data(options), shaper.options.data(), shaper.options.size());
  if (is_unlimited && shaper.message_type == RTM_NEWQDISC) {
    change_parameters<tc_tbf_qopt>(options, TCA_TBF_PARMS, [](tc_tbf_qopt& parameters) {
      parameters.rate.rate = kMaxBytesPerSecond;
      parameters.peakrate.rate = 0;
    });
  } else if (is_unlimited) {
    change_parameters<tc_htb_opt>(options, TCA_HTB_PARMS, [](tc_htb_opt& parameters) {
      parameters.rate.rate = parameters.ceil.rate = kMaxBytesPerSecond;
    });
  }
  // The device may have gone with its guest.
  if (const int result = run_request(socket_.get(), request); result < 0 && result != -NLE_NODEV) {
    spdlog::warn("cannot change the {} rate of network device {}: {}", shaper.kind, ifindex_,
                 ::nl_geterror(result));
  }
}

}  // namespace overlay::io

#include "io/xdp/bond.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <net/if.h>
// It conflicts with net/if.h unless it comes later.
#include <linux/if_bonding.h>

#include "io/interface_request.h"

namespace overlay::io::xdp {

std::vector<BondMember> list_bond_members(const std::string& bond) {
  ifreq request = make_interface_request(bond);
  ifbond settings = {};
  request.ifr_data = reinterpret_cast<char*>(&settings);
  run_interface_request(SIOCBONDINFOQUERY, request);
  // The other modes reorder a path, duplicate it or give each member its own MAC address.
  if (settings.bond_mode != BOND_MODE_ACTIVEBACKUP && settings.bond_mode != BOND_MODE_XOR &&
      settings.bond_mode != BOND_MODE_8023AD) {
    throw std::runtime_error(
        fmt::format("bond {} has mode {}, and the af-xdp uplink needs active-backup, balance-xor "
                    "or 802.3ad",
                    bond, settings.bond_mode));
  }
  std::vector<BondMember> members;
  for (int index = 0; index < settings.num_slaves; ++index) {
    ifslave member = {.slave_id = index};
    request.ifr_data = reinterpret_cast<char*>(&member);
    run_interface_request(SIOCBONDSLAVEINFOQUERY, request);
    members.push_back(
        {member.slave_name, member.link == BOND_LINK_UP && member.state == BOND_STATE_ACTIVE});
  }
  return members;
}

}  // namespace overlay::io::xdp

add_library(io_test_support STATIC test_guest.cc)
target_link_libraries(io_test_support PUBLIC overlay_io)

overlay_add_test(io_test
  SOURCES ethernet_transmitter_test.cc ipsec_policies_test.cc offload_test.cc poller_test.cc
    unfinished_packets_test.cc vhost_conformance_test.cc vhost_fault_test.cc
    vhost_multiqueue_test.cc vhost_offload_test.cc vhost_port_test.cc vhost_uplink_test.cc
  LIBRARIES io_test_support)
# These create network namespaces, which needs root.
overlay_add_test(io_kernel_test
  SOURCES kernel_uplink_test.cc tap_port_test.cc udp_uplink_test.cc
  LIBRARIES io_test_support)
overlay_add_test(io_load_test SOURCES load_test.cc LIBRARIES io_test_support)
overlay_add_test(io_testpmd_test SOURCES testpmd_test.cc LIBRARIES io_test_support)
set_tests_properties(io_kernel_test io_load_test io_testpmd_test
  PROPERTIES LABELS system PROCESSORS 2)
# It accounts for every packet of a flood, which a busy machine can drop before the product sees it.
set_tests_properties(io_kernel_test PROPERTIES RUN_SERIAL TRUE)

# These run on Debian's kernel in QEMU, because this machine's may lack the bonding and VLAN drivers.
function(add_bond_test name filter)
  add_test(NAME io_${name}_test COMMAND ${PROJECT_SOURCE_DIR}/tests/interop/guest/run-program
    ${PROJECT_BINARY_DIR}/guest ${ARGN} $<TARGET_FILE:io_kernel_test> --gtest_filter=${filter})
  set_tests_properties(io_${name}_test PROPERTIES LABELS system TIMEOUT 300)
endfunction()

# That kernel also has an older BPF verifier.
add_bond_test(share_filter "ShareFilterTest.*:*FloodOfAnUnreadQueue*/Xdp")
add_bond_test(backup_bond "*BondCarries*/Udp:*BondCarries*/Xdp:*DropsOnly*/Xdp"
  "OVERLAY_TEST_BOND=mode active-backup miimon 50")
add_bond_test(hashing_bond "*BondCarries*/Xdp:*PortUnreachable*/Xdp"
  "OVERLAY_TEST_BOND=mode balance-xor xmit_hash_policy layer3+4 miimon 50")
add_bond_test(vlan_on_bond "*BondCarries*/Udp:*PortUnreachable*/Udp:*HandoverLoses*/Udp"
  "OVERLAY_TEST_BOND=mode balance-xor xmit_hash_policy layer3+4 miimon 50" OVERLAY_TEST_VLAN=7)

# FuzzedDataProvider.h comes with clang.
if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  include(${PROJECT_SOURCE_DIR}/tests/fuzz/fuzzer.cmake)
  foreach(name ethernet_uplink offload vhost_message vhost_ring)
    overlay_add_fuzzer(${name}_fuzzer SOURCES ${name}_fuzzer.cc LIBRARIES io_test_support)
  endforeach()
endif()

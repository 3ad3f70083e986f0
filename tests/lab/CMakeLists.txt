function(add_lab_pytest name label)
  add_test(NAME lab_${name}_test COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
    ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(lab_${name}_test PROPERTIES LABELS ${label} TIMEOUT 600
    ENVIRONMENT OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${ARGN})
endfunction()

add_lab_pytest(scenario unit)
add_lab_pytest(machines unit)
add_lab_pytest(disks system)
add_lab_pytest(commands system PROCESSORS 2)

# add_scenario_test(NAME [EXTENDED] [OPTIONS ...]). An EXTENDED one needs `ctest -C Extended`.
function(add_scenario_test name)
  cmake_parse_arguments(PARSE_ARGV 1 scenario EXTENDED "" OPTIONS)
  set(test_name scenario_${name})
  if(scenario_EXTENDED)
    set(configurations CONFIGURATIONS Extended)
  endif()
  add_test(NAME ${test_name} ${configurations} COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/overlay-lab
    run ${PROJECT_SOURCE_DIR}/scenarios/${name}.toml ${scenario_OPTIONS})
  set_tests_properties(${test_name} PROPERTIES LABELS "system;scenario" PROCESSORS 2 TIMEOUT 300)
endfunction()

foreach(name contract-with-blocked-port rollback-with-blocked-port exempt-gateway
    cutover demo faults upgrade adopt adopt-two-hosts control-faults restore-barriers tenants vlan-ecn
    evacuate move-beside-unmanaged-sender move-paused-bystander dead-paths adopted-tenants lease-release preflight)
  add_scenario_test(${name})
endforeach()
foreach(name host-faults downgrade underlay-faults mtu forgery random-faults size-faults move-faults
    move-outages upgrade-faults delay-jumps long-delay restart-races random-tenants random-builds
    switch-overflows-hold lossy-switch-overflows-hold lossy-switch-without-repair
    random-adoption mixed-faults receiver-restarts crash-after-move stale-after-move
    move-beside-host-without-agent adopted-cloud adopted-reboots
    move-controller-outage move-paused-peer move-dead-bystander move-dead-old-host move-dead-path
    slow-controller-link hand-back-after-reboot hand-back-cut-peer adopt-paused-receiver endurance)
  add_scenario_test(${name} EXTENDED)
endforeach()

# Release 0.4.0 is built once from the repository's history.
set(previous_release_directory ${PROJECT_BINARY_DIR}/previous-release)
add_test(NAME build_previous_release CONFIGURATIONS Extended
  COMMAND ${PROJECT_SOURCE_DIR}/scripts/build-release 90cc6a2 ${previous_release_directory})
set_tests_properties(build_previous_release PROPERTIES
  FIXTURES_SETUP previous_release RUN_SERIAL TRUE TIMEOUT 3600)
foreach(name adopt-previous-release mixed-releases mixed-witnesses)
  add_scenario_test(${name} EXTENDED OPTIONS --previous-release ${previous_release_directory}/bin)
  set_tests_properties(scenario_${name} PROPERTIES
    FIXTURES_REQUIRED previous_release LABELS "system;scenario;upgrade")
endforeach()

add_scenario_test(broadcast-storm EXTENDED OPTIONS --generators 3)
add_scenario_test(floods EXTENDED OPTIONS --generators 4 --fabric-threads 2 --workers 2)

# These options reproduced a defect.
add_scenario_test(filters-and-moves OPTIONS --seed 415 --uplink af-xdp)
add_scenario_test(filters-and-sizes EXTENDED OPTIONS --seed 101)
add_scenario_test(hand-back-after-crash EXTENDED OPTIONS --seed 4)
add_scenario_test(adopt-stalled-receiver EXTENDED OPTIONS --seed 3)
add_scenario_test(swap-delay-300 OPTIONS --seed 1410)
add_scenario_test(move-swaps EXTENDED OPTIONS --seed 1030 --workers 2)
add_scenario_test(move-cut-sender EXTENDED OPTIONS --seed 1310)
add_scenario_test(new-host-restarts EXTENDED OPTIONS --seed 1701 --uplink vhost-user --workers 2)
add_scenario_test(move-stuck-peer EXTENDED OPTIONS --seed 104 --workers 3)

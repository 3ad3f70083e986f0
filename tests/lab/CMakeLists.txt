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

# The remaining scenarios run with `ctest -C Extended`.
set(default_scenarios demo faults upgrade adopt control-faults restore-barriers tenants
  vlan-ecn)
set(extended_scenarios host-faults downgrade underlay-faults mtu forgery random-faults
  size-faults move-faults move-outages upgrade-faults delay-jumps restart-races random-tenants
  random-builds random-adoption mixed-faults receiver-restarts)
foreach(name IN LISTS default_scenarios extended_scenarios)
  set(configurations "")
  if(name IN_LIST extended_scenarios)
    set(configurations CONFIGURATIONS Extended)
  endif()
  add_test(NAME scenario_${name} ${configurations} COMMAND
    ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/overlay-lab run ${PROJECT_SOURCE_DIR}/scenarios/${name}.toml)
  set_tests_properties(scenario_${name} PROPERTIES LABELS "system;scenario" PROCESSORS 2 TIMEOUT 300)
endforeach()

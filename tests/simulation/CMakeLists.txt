add_subdirectory(${PROJECT_SOURCE_DIR}/model ${PROJECT_BINARY_DIR}/model)

# The product's sources again, with safeguards that can be disabled.
file(GLOB_RECURSE product_sources CONFIGURE_DEPENDS
  ${PROJECT_SOURCE_DIR}/src/protocol/*.cc ${PROJECT_SOURCE_DIR}/src/datapath/*.cc)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(overlay-simulation ${sources} ${product_sources})
target_compile_definitions(overlay-simulation PRIVATE OVERLAY_SIMULATION)
target_compile_options(overlay-simulation PRIVATE -D_GLIBCXX_ASSERTIONS)
target_link_libraries(overlay-simulation PRIVATE
  overlay_engine_state overlay_host_state overlay_policy overlay_wire overlay_vxlan overlay_geneve
  overlay_rule
  absl::flat_hash_map CLI11::CLI11 fmt::fmt Threads::Threads)
set_target_properties(overlay-simulation PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

function(add_simulation_test name)
  add_test(NAME simulation_${name} COMMAND overlay-simulation --jobs 2 ${ARGN})
  set_tests_properties(simulation_${name} PROPERTIES LABELS simulation PROCESSORS 2 TIMEOUT 900)
endfunction()

function(add_extended_simulation_test name)
  add_test(NAME simulation_${name} CONFIGURATIONS Extended COMMAND overlay-simulation --jobs 2 ${ARGN})
  set_tests_properties(simulation_${name} PROPERTIES LABELS simulation PROCESSORS 2 TIMEOUT 900)
endfunction()

add_simulation_test(seeds --count 800)
add_simulation_test(moves --count 600 --faults stage,move,stall,delay,mtu)
add_simulation_test(edits --count 300
  --faults move,cold-move,remove,re-add,rename,controller-lag,controller-loss,delay,kill,handover)
add_simulation_test(filters --count 400 --faults stage,filter,busy-filter,delay,kill,pause,partition)
add_simulation_test(paths --count 400
  --faults stage,black-hole,slow-port,mtu,delay,worker-change,handover)
# A peer's pause marks a path as slow, and that path is then filtered.
add_simulation_test(slow_path_fence --count 100 --faults pause,filter,stage)
# Late replies start a congestion backoff, during which a partition ends.
add_simulation_test(stale_congestion --count 100 --faults partition,pause,stage)
# A restarted sender learns of a finished move from the old host, which has nothing to pull.
add_simulation_test(informed_old_host --seed 704203 --faults
  move,partition,controller-loss,controller-lag,pause,handover,power-loss,kill,delay,adopt,unmanage)
# A receiver hands over during an outage, and is then asked for its receipts from before it.
add_simulation_test(receipts_after_handover --seed 197 --faults filter)
add_simulation_test(adopted_hosts --count 300 --share-kernel-port
  --faults stage,adopt,unmanage,filter,busy-filter,delay)
# Classifiers send and deliver the frames. They keep no receipts, which a falling MTU needs.
add_simulation_test(fast_path --count 150 --fast-path --exclude-faults mtu,mtu-dip)
add_simulation_test(fast_path_mtu_dip --count 50 --fast-path --faults mtu-dip)
# A restarted receiver's receipts lack what its classifier has delivered.
add_simulation_test(fast_path_receipts --seed 1042 --fast-path --exclude-faults mtu,mtu-dip)
# A frame has overtaken others in a kernel, so that an earlier report has counted it.
add_simulation_test(fast_path_overtaking --seed 960 --fast-path --exclude-faults mtu,mtu-dip)
# Two frames swap in a kernel, which must not leave every later count one short.
add_simulation_test(fast_path_swap --seed 1075 --fast-path --exclude-faults mtu,mtu-dip)
# A kernel reorders a burst that has frames of the sender's predecessor (305, 2043, 2736), a marker
# arrives in one burst with a much older frame (1379), and a path reorders without a loss (914).
foreach(seed 305 914 1379 2043 2736)
  add_simulation_test(fast_path_burst_${seed} --seed ${seed}
    --fast-path --faults stage,restart-in-flight,delay)
endforeach()
# A batch is reordered (4473, 6162), and a sender restarts eight times within 2 s (4411).
foreach(seed 4411 4473 6162)
  add_simulation_test(fast_path_restart_${seed} --seed ${seed}
    --fast-path --faults stage,restart-in-flight,delay)
endforeach()
# Slow pairs, a handover beside an unmanaged peer, and frames behind one that awaited a repair.
foreach(seed 87014396 87039341 90003865 90009260 90020133 91010692)
  add_simulation_test(late_frame_${seed} --seed ${seed})
endforeach()
add_simulation_test(resend_behind_repair --seed 649
  --check-resend --faults mtu-dip,move,finalize,stage,partition)
# A restarted sender's fence names a late frame of its predecessor.
add_simulation_test(fence_after_late_predecessor --seed 86014569)
# A filtered path has frames without copies, which are older than a packet's lifetime.
add_simulation_test(old_frames_without_copies --seed 7116177)
# A peer resumes from a pause while another is slow, and an outage then drops a frame for it.
add_simulation_test(pause_beside_slow_peer --count 100 --faults pause,delay,partition)
add_simulation_test(outages --count 100 --check-resend --faults stage,black-hole)
# A sender continues its sequence numbers, because the replies of a restarted receiver are late.
add_simulation_test(numbers_after_worker_change --count 100 --loss-repair 2
  --faults worker-change,delay)
# A fence follows frames whose copies the sender gave up after its receiver's reboot.
add_simulation_test(fence_after_reboot --count 100 --faults power-loss,black-hole)
add_simulation_test(gap_after_expired_copies --count 100 --check-resend
  --faults stage,partition,black-hole)
add_simulation_test(replayed_reply_after_handover --count 100 --loss-repair 2
  --faults replay,handover)
add_simulation_test(large_frame_beside_filter --seed 15045862)
# Late markers of two earlier processes arrive while their successor sends numbered frames.
add_simulation_test(late_streams --seed 89 --loss-repair 2 --faults worker-change,mtu)
add_simulation_test(mappings --count 300 --faults worker-change,mtu)
# A starting host waits for a controller until its timeout, unless a witness answers first.
add_simulation_test(starts --count 300 --await-controller
  --faults kill,power-loss,stale-disk,empty-disk,other-build,controller-loss,stage,move)
add_simulation_test(determinism --count 40 --check-determinism)
# Of the frames that an outage drops, only those around the receiver's reboot may be lost.
add_simulation_test(outages_beside_reboots --count 300 --check-resend --faults power-loss,partition)
# Without a reboot, nothing excuses them. These faults reboot a host.
set(reboot_faults power-loss,other-build,stale-disk,empty-disk,unread-grant,worker-change)
add_simulation_test(required_resend --count 300 --require-resend --exclude-faults ${reboot_faults})
# That excuse is needed: a rebooted receiver cannot tell which frames it had delivered.
add_simulation_test(outage_loss_at_reboot --require-resend --expect "P6 lost" --count 5000
  --faults power-loss,partition)
add_extended_simulation_test(required_resend_by_default
  --count 5000 --require-resend --loss-repair 0 --exclude-faults ${reboot_faults})
add_extended_simulation_test(all_faults_resend_by_default --count 5000 --check-resend --loss-repair 0)
add_extended_simulation_test(all_faults_resend --count 5000 --check-resend)
# An expected failure: the last paragraph of journal/bugs/double-move-drops-fenced-frames.md.
add_extended_simulation_test(open_resend_after_move_timeout --expect "P6 lost in a move" --count 20000
  --check-resend --faults mtu-dip,move,finalize,stage,partition)
add_extended_simulation_test(required_resend_with_repair
  --count 5000 --require-resend --loss-repair 2 --exclude-faults ${reboot_faults})
# The end of a run adopts the unmanaged hosts, while a filter may still drop their VXLAN.
add_simulation_test(adoption_beside_filter --count 300 --faults filter)

# The receiver restarts, and a path dies while its first frames wait behind a gap.
add_simulation_test(fence_before_first_delivery --seed 71035649)
# A fence meets frames behind a gap: journal/bugs/fence-discards-held-frames.md.
foreach(seed 71008556 71016568 71045411 71046167 71046527 80000608)
  add_simulation_test(fence_keeps_held_frames_${seed} --seed ${seed})
endforeach()
# A path dies behind a gap, and its sender then crashes or is cut off: journal/simulation-failures.md.
foreach(seed 85021916 85022170 85036885 85042537 85042972)
  add_simulation_test(held_frames_outlast_sender_${seed} --seed ${seed})
endforeach()
# A frame that is sent again instead of its too-big signal then waits for a stalled guest.
add_simulation_test(resent_frame_awaits_stalled_guest --seed 84005923)
# A receiver crashes while the streams of two of the sender's processes alternate.
add_simulation_test(crash_between_streams --seed 84008687)
# A restarted sender's first count includes frames of its predecessor.
add_simulation_test(count_after_restart --seed 84000395)
# A sender with a fast clock changes its worker count while a frame is 109.7 ms on its way.
add_simulation_test(mapping_fence_with_fast_clock --seed 71043455)
# Without loss_repair too, what an outage or a dead path has dropped is sent again.
add_simulation_test(default_resend --count 150 --check-resend --loss-repair 0
  --faults stage,partition,black-hole)

# Each test stops at the first seed that breaks the promise, and fails if none does.
function(add_safeguard_test safeguard violation)
  add_simulation_test(without_${safeguard}
    --disable ${safeguard} --expect ${violation} --count 5000 ${ARGN})
endfunction()

# A late frame is delivered in a closed format, which hides that these safeguards are missing.
function(add_closing_safeguard_test safeguard)
  add_safeguard_test(${safeguard} "P1 format mismatch" --disable late-frames ${ARGN})
endfunction()

add_safeguard_test(drain "P3 reordered")
add_safeguard_test(restart-drain "P3 reordered")
add_closing_safeguard_test(arrival-order --faults pause,toggle,unread-grant)
add_safeguard_test(start-barrier "P1 format mismatch")
add_safeguard_test(disk-distrust "P4 trusted disk")
add_safeguard_test(close-delay "P1 format mismatch")
add_safeguard_test(rollback-barrier "P4 rollback barrier")
add_closing_safeguard_test(lease-from-request --faults stage,unread-grant)
add_safeguard_test(cross-check "P7 uncontained delay" --faults stage,busy-filter,delay,pause)
# Either of these two keeps frames out of a filtered port.
add_safeguard_test(lane-pause "P1 late fallback" --disable cross-check
  --faults stage,busy-filter,delay,pause)
add_safeguard_test(mapping-fence "P3 reordered" --faults stage,worker-change)
add_safeguard_test(fence-record "P6 duplicated" --faults stage,forgotten-fence)
add_safeguard_test(take-over-order "P3 reordered" --faults adopt-beside-pause)
add_safeguard_test(holder-record "P1 format mismatch" --faults stage,toggle,other-build,delay)
add_safeguard_test(release-drain "P1 format mismatch" --faults stage,toggle,other-build,delay)
add_safeguard_test(witness-check "P6" --faults move,stale-disk)
foreach(safeguard route-drain source-drain pull-before-grant)
  add_safeguard_test(${safeguard} "P6 lost in a move" --faults move,delay)
endforeach()
add_safeguard_test(cold-broadcast-discard "P6 duplicated" --faults cold-move,controller-lag)
add_safeguard_test(grant-pruning "P6 lost" --faults move,cold-move)
add_safeguard_test(rename-keeps-placement "P6 lost" --faults move,rename,delay)
add_safeguard_test(removal-release "P3 reordered" --faults move,remove,re-add,pause)
# The same seeds must pass with that safeguard, or its absence would not be the cause.
add_extended_simulation_test(with_removal-release --count 5000 --faults move,remove,re-add,pause)
# Expected failures: journal/simulation-failures.md. Any change of the protocol can shift a seed.
add_extended_simulation_test(open_delay_87041832 --seed 87041832 --expect "P7 uncontained delay")
add_extended_simulation_test(open_paused_receiver --seed 94024690 --expect "P6 lost")
add_extended_simulation_test(open_false_signal --seed 95014393 --expect "P5 false signal")
add_extended_simulation_test(open_fast_path_repeat --expect "P6 duplicated" --seed 23289
  --count 20000 --fast-path --faults stage,restart-in-flight,delay)
add_extended_simulation_test(open_fast_path_loss --expect "P6 lost" --seed 22154
  --count 20000 --fast-path --faults stage,restart-in-flight,delay)
add_extended_simulation_test(open_fast_path_reorder --expect "P3 reordered" --seed 10329
  --count 20000 --fast-path --faults stage,restart-in-flight,delay)
add_extended_simulation_test(open_fast_path_mtu_dip --expect "P5 silent" --count 5000
  --fast-path --faults mtu-dip)
add_simulation_test(default_resend_without_lane-pause --disable lane-pause --expect "P6 lost"
  --count 200 --check-resend --loss-repair 0 --faults stage,partition)

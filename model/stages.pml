/*
 * Stage barriers, as in src/protocol/rollout.cc. The operator changes any host's target at any time.
 * Assignments and confirmations are delayed, lost or repeated, and hosts restart with any stage
 * on disk.
 *
 * Checked: every pair of hosts shares a format (P1); a host's stage lies in the range that the
 * controller records, and the controller counts only saved stages (P4); once commands and faults
 * end, every host confirms the target.
 *
 * Epochs are abstracted: every copy of an assignment has a flag that says whether it is the latest.
 */
#ifndef HOST_COUNT
#define HOST_COUNT 2
#endif

#define LEGACY 0
#define EXPANDED 1
#define SWITCHED 2
#define COMMITTED 3
#define CONTRACTED 4
#define NONE 5

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A host whose stage is NONE has not rejoined: it accepts both formats and asks for either. */
#define SHARES_FORMAT(a, b) (!((a) == CONTRACTED && (b) <= EXPANDED))
#define CEILING(lowest) MIN(MAX((lowest) + 1, SWITCHED), CONTRACTED)
#define FLOOR(highest) ((highest) > SWITCHED -> (highest) - 1 : LEGACY)

typedef Assignment {
  byte stage = NONE;
  bool is_latest
}

/* The store. */
byte assigned[HOST_COUNT], lowest[HOST_COUNT], highest[HOST_COUNT];
bool is_confirmed[HOST_COUNT];
/* The stream to a host, the host's memory, and the stream back. */
Assignment downstream[HOST_COUNT], applied[HOST_COUNT], upstream[HOST_COUNT];
/* Whether the applied assignment is on disk. */
bool is_saved[HOST_COUNT];

/* NONE while the operator is still changing targets. */
byte final_target = NONE;

hidden byte each, other, lowest_confirmed, highest_possible, next_stage;

inline clear_assignment(assignment) {
  assignment.stage = NONE;
  assignment.is_latest = false
}

inline copy_assignment(destination, source) {
  destination.stage = source.stage;
  destination.is_latest = source.is_latest
}

inline check_invariants() {
  for (each : 0 .. HOST_COUNT - 1) {
    assert(applied[each].stage == NONE ||
           (lowest[each] <= applied[each].stage && applied[each].stage <= highest[each]));
    for (other : 0 .. HOST_COUNT - 1) {
      assert(SHARES_FORMAT(applied[each].stage, applied[other].stage))
    }
  };
  skip /* A loop may not end a d_step. */
}

/* Sets `next_stage` to the stage that the barriers allow `host` on its way to `goal`. */
inline select_next_stage(host, goal) {
  lowest_confirmed = CONTRACTED;
  highest_possible = LEGACY;
  for (each : 0 .. HOST_COUNT - 1) {
    lowest_confirmed = MIN(lowest_confirmed, lowest[each]);
    highest_possible = MAX(highest_possible, highest[each])
  }
#ifdef NO_ROLLBACK_BARRIER
  highest_possible = LEGACY;
#endif
#ifdef NO_FORWARD_BARRIER
  lowest_confirmed = CONTRACTED;
#endif
  if
  :: goal < assigned[host] -> next_stage = MIN(assigned[host], MAX(goal, FLOOR(highest_possible)))
  :: goal > assigned[host] && is_confirmed[host] && assigned[host] < CEILING(lowest_confirmed) ->
     next_stage = assigned[host] + 1
  :: else -> next_stage = assigned[host]
  fi
}

inline advance_host(host, goal) {
  select_next_stage(host, goal);
  if
  :: next_stage != assigned[host] ->
     assigned[host] = next_stage;
     lowest[host] = MIN(lowest[host], next_stage);
     highest[host] = MAX(highest[host], next_stage);
     is_confirmed[host] = false;
     downstream[host].is_latest = false;
     applied[host].is_latest = false;
     upstream[host].is_latest = false
  :: else
  fi
}

inline close_stream(host) {
  clear_assignment(downstream[host]);
  clear_assignment(upstream[host])
}

proctype Host(byte host) {
end:
  do
  :: d_step {
       downstream[host].stage == NONE && !applied[host].is_latest ->
       downstream[host].stage = assigned[host];
       downstream[host].is_latest = true
     }
  :: d_step {
       downstream[host].stage != NONE ->
       copy_assignment(applied[host], downstream[host]);
       clear_assignment(downstream[host]);
       is_saved[host] = false;
       check_invariants()
     }
  :: d_step { applied[host].stage != NONE && !is_saved[host] -> is_saved[host] = true }
  :: d_step {
#ifndef CONFIRM_BEFORE_SAVE
       is_saved[host] &&
#endif
       applied[host].stage != NONE && upstream[host].stage == NONE &&
       (final_target == NONE || (applied[host].is_latest && !is_confirmed[host])) ->
       copy_assignment(upstream[host], applied[host]);
       assert(is_saved[host])
     }
  :: d_step {
       upstream[host].stage != NONE ->
       if
#ifdef NO_EPOCH_CHECK
       :: upstream[host].stage == assigned[host] ->
#else
       :: upstream[host].is_latest ->
#endif
          is_confirmed[host] = true;
          lowest[host] = assigned[host];
          highest[host] = assigned[host]
       :: else
       fi;
       clear_assignment(upstream[host]);
       check_invariants()
     }
  od
}

/* Picking a new goal for each assignment covers every sequence of per-host and fleet targets. */
active proctype Environment() {
  byte host, stage;
  atomic { for (host : 0 .. HOST_COUNT - 1) { run Host(host) }; host = 0 };
  do
  :: atomic {
       select (host : 0 .. HOST_COUNT - 1);
       select (stage : LEGACY .. CONTRACTED);
       if
       :: d_step { advance_host(host, stage) }
       :: d_step { close_stream(host) }
       :: d_step {
            close_stream(host);
            clear_assignment(applied[host]);
            is_saved[host] = false;
#ifdef TRUST_DISK
            applied[host].stage = stage;
#endif
            check_invariants()
          }
       fi;
       host = 0;
       stage = 0
     }
  :: atomic { select (stage : LEGACY .. CONTRACTED); final_target = stage; stage = 0; break }
  od;
  /* Whenever the hosts are idle, one pass over the fleet must make progress until it is done. */
  do
  :: atomic {
       timeout ->
       d_step {
         for (host : 0 .. HOST_COUNT - 1) { advance_host(host, final_target) };
         stage = 0;
         for (host : 0 .. HOST_COUNT - 1) { stage = stage + (is_confirmed[host] -> 0 : 1) };
         host = 0
       };
       if
       :: stage == 0 -> break
       :: else
       fi
     }
  od;
  for (host : 0 .. HOST_COUNT - 1) { assert(applied[host].stage == final_target && is_saved[host]) }
}

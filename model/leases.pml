/*
 * The lease for one format between a sender and a receiver, in discrete time. Any step may be delayed
 * without limit, which models a pause, but no packet stays in the underlay beyond PACKET_LIFETIME.
 * Packets are lost and duplicated. The receiver withdraws and offers the format again, crashes, and
 * restarts with or without the format in its build. It closes the format after a delay, or once the
 * sender has released it.
 *
 * Checked: a live receiver never gets a frame in a format that it has closed or lacks (P1).
 */
#define LEASE_DURATION 3
#define PACKET_LIFETIME 2
#define CLOSE_DELAY (LEASE_DURATION + PACKET_LIFETIME)

/* A packet. `lifetime` counts down in the underlay, and `is_latest` stands for the nonce. */
typedef Packet {
  byte lifetime;
  bool is_queued;
  bool is_latest
}
Packet request, grant, frame;

/* The sender. A timer holds the ticks that remain. */
byte request_timer, lease_timer;

/* The receiver. */
bool is_running = true, has_format = true, is_offered = true, is_open = true, is_live = true;
byte close_timer;
/* The runtime record names the sender as a holder, or is incomplete. */
bool is_holder;

/* The last step of a release that was completed. The receiver repeats lost messages. */
mtype = { IDLE, ASKED, COOKIE_ISSUED, REVOKED, RELEASED };
mtype release = IDLE;
/* The sender's latest request, and the one behind its lease, preceded the cookie. */
bool is_request_covered, is_lease_covered;

#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)

inline clear_packet(packet) {
  packet.lifetime = 0;
  packet.is_queued = false;
  packet.is_latest = false
}

/* The nonce voids the replies to earlier release requests. */
inline restart_release() {
#ifndef NO_RELEASE_NONCE
  release = IDLE;
  is_request_covered = false;
  is_lease_covered = false
#else
  skip
#endif
}

active proctype System() {
  do
  :: d_step {
       DECREMENT(request.lifetime);
       DECREMENT(grant.lifetime);
       DECREMENT(frame.lifetime);
       DECREMENT(request_timer);
       DECREMENT(lease_timer);
       DECREMENT(close_timer)
     }

  /* The underlay. A copy of a delivered packet stays in it and may arrive again. */
  :: d_step { is_running && has_format && request.lifetime > 0 -> request.is_queued = true }
  :: d_step { grant.lifetime > 0 -> grant.is_queued = true }
  :: d_step {
       is_running && frame.lifetime > 0 ->
       assert(has_format || !is_live);
       frame.is_queued = has_format
     }
  :: d_step { clear_packet(request) }
  :: d_step { clear_packet(grant) }
  :: d_step { frame.lifetime = 0 }

  /* The sender. */
  :: d_step {
       request_timer = LEASE_DURATION;
       is_request_covered = false;
       grant.is_latest = false;
       clear_packet(request);
       request.lifetime = PACKET_LIFETIME;
       request.is_latest = true
     }
  :: d_step {
       grant.is_queued ->
       grant.is_queued = false;
       if
#ifndef NO_NONCE
       :: !grant.is_latest
#endif
       :: else ->
          is_lease_covered = is_request_covered;
#ifdef LEASE_FROM_GRANT
          lease_timer = LEASE_DURATION
#else
          lease_timer = request_timer
#endif
       fi
     }
  :: d_step { lease_timer > 0 -> frame.lifetime = PACKET_LIFETIME }

  /* The release. A marker behind the last frame proves that it has left the underlay. */
  :: d_step { release == IDLE && is_running && !is_offered -> release = ASKED }
  :: d_step {
       release == ASKED ->
       release = COOKIE_ISSUED;
       is_request_covered = true;
       is_lease_covered = true
     }
  :: d_step {
       release == COOKIE_ISSUED ->
       release = REVOKED;
#ifndef NO_VOID_GRANT
       request_timer = (is_request_covered -> 0 : request_timer);
#endif
       lease_timer = (is_lease_covered -> 0 : lease_timer)
     }
  :: d_step {
#ifndef NO_RELEASE_DRAIN
       frame.lifetime == 0 &&
#endif
       release == REVOKED -> release = RELEASED
     }
  :: d_step {
       release == RELEASED && is_running && !is_offered ->
       close_timer = 0;
       is_holder = false
     }

  /* The receiver. */
  :: d_step {
       request.is_queued && is_offered ->
#ifndef NO_HOLDER_RECORD
       is_holder = true;
#endif
       request.is_queued = false;
       close_timer = CLOSE_DELAY;
#ifdef NO_PACKET_LIFETIME
       close_timer = LEASE_DURATION;
#endif
       clear_packet(grant);
       grant.lifetime = PACKET_LIFETIME;
       grant.is_latest = request.is_latest
     }
  :: d_step { frame.is_queued -> frame.is_queued = false; assert(is_open) }
  :: d_step { is_offered -> is_offered = false }
  :: d_step {
       is_running && has_format && !is_offered ->
       is_offered = true;
       is_open = true;
       restart_release()
     }
  :: d_step {
#ifndef NO_CLOSE_DELAY
       close_timer == 0 &&
#endif
#ifndef NO_BACKLOG_READ
       !frame.is_queued &&
#endif
       is_running && is_open && !is_offered -> is_open = false
     }
  :: d_step {
#ifndef NO_START_GATE
       close_timer == 0 &&
#endif
       is_running && !is_live -> is_live = true
     }
  :: d_step {
       is_running = false;
       is_live = false;
       is_offered = false;
       request.is_queued = false;
       frame.is_queued = false;
       close_timer = 0
     }
  /* A reboot. */
  :: d_step { !is_running -> is_holder = true }
  :: atomic {
       !is_running ->
       is_running = true;
       restart_release();
       if
       :: has_format = true
       :: has_format = false
       fi;
       is_offered = has_format;
       is_open = has_format;
       is_live = has_format;
#ifdef NO_RESTART_DELAY
       close_timer = (has_format -> 0 : CLOSE_DELAY)
#else
       close_timer = (is_holder -> CLOSE_DELAY : 0)
#endif
     }
  od
}

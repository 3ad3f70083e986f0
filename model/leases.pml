/*
 * The lease for one format between a sender and a receiver, in discrete time. Any step may be delayed
 * without limit, which models a pause, but no packet stays in the underlay beyond PACKET_LIFETIME.
 * Packets are lost and duplicated. The receiver withdraws and offers the format again, crashes, and
 * restarts with or without the format in its build.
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

#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)

inline clear_packet(packet) {
  packet.lifetime = 0;
  packet.is_queued = false;
  packet.is_latest = false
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

  /* The sender. */
  :: d_step {
       request_timer = LEASE_DURATION;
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
#ifdef LEASE_FROM_GRANT
          lease_timer = LEASE_DURATION
#else
          lease_timer = request_timer
#endif
       fi
     }
  :: d_step { lease_timer > 0 -> frame.lifetime = PACKET_LIFETIME }

  /* The receiver. */
  :: d_step {
       request.is_queued && is_offered ->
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
  :: d_step { is_running && has_format && !is_offered -> is_offered = true; is_open = true }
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
  :: atomic {
       !is_running ->
       is_running = true;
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
       close_timer = CLOSE_DELAY
#endif
     }
  od
}

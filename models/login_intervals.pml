/*
 * The rule of docs/sessions.md that compares the dates of two logins, within one era:
 *   - a sign-in never displaces one whose command is later by more than RESOLUTION;
 *   - it is told `superseded` only for one whose command is later;
 *   - two logins cannot displace each other without end, even if every grant is lost.
 * logins.pml has the generations and eras.
 *
 * A challenge dates a command late by the transit of its request, and on a replica's clock, which
 * can lead or lag. The device measures the sum of both transits, and the replica bounds its own skew.
 *
 * Each of these variants must fail:
 *   UNPROVEN_GRANT    a login proceeds if its latest date is after the stored one
 *   UNSTORED_ERROR    the stored login's latest date is taken for its earliest
 *   UNBOUNDED_LAG     a replica's date is taken for the latest
 *   UNBOUNDED_LEAD    the earliest date leaves out the replica's skew
 *   OVERLAP_PROCEEDS  logins within RESOLUTION proceed in either order
 */

#define RESOLUTION 1
#define TRANSIT_MAX 2
#define SKEW_MAX 1
#define ORIGIN 10
#define GAP_MAX 6
/* A repeated commit needs a lower latest date of the other login, which has this many values. */
#define COMMIT_COUNT_MAX (2 * (TRANSIT_MAX + 2 * SKEW_MAX + 1))
#define NONE 2

byte command_time[2];
byte holder = NONE, generation, stored_latest, stored_error;

proctype run_login(byte self) {
  byte latest = 255, error = 255, challenge_generation;
  byte request_transit, reply_transit, skew_bound, skew_index;
  bool is_takeover_justified, is_refusal_justified, is_commit_count_bounded;
end:
  do
  :: atomic {
       holder != self ->
       select(request_transit : 0 .. TRANSIT_MAX);
       select(reply_transit : 0 .. TRANSIT_MAX);
       select(skew_bound : 0 .. SKEW_MAX);
       select(skew_index : 0 .. 2);
       byte date = command_time[self] + request_transit + skew_index * skew_bound - skew_bound;
#ifndef UNBOUNDED_LAG
       date = date + skew_bound;
#endif
#ifdef UNBOUNDED_LEAD
       byte width = request_transit + reply_transit + skew_bound;
#else
       byte width = request_transit + reply_transit + 2 * skew_bound;
#endif
       latest = (date < latest -> date : latest);
       error = (width < error -> width : error);
       request_transit = 0; reply_transit = 0; skew_bound = 0; skew_index = 0; date = 0; width = 0;
       challenge_generation = generation;
       if
       :: holder != NONE && latest < stored_latest - stored_error ->
          is_refusal_justified = command_time[self] < command_time[holder];
          assert(is_refusal_justified);
          break
#if defined(UNPROVEN_GRANT)
       :: holder == NONE || latest > stored_latest
#elif defined(OVERLAP_PROCEEDS)
       :: holder == NONE || latest - error + RESOLUTION >= stored_latest
#else
       :: holder == NONE || (latest > stored_latest && latest - error + RESOLUTION >= stored_latest)
#endif
       :: else -> challenge_generation = 255  /* Another challenge, or login_order_unknown. */
       fi
     };
     atomic {
       if
       :: challenge_generation == generation ->
          is_takeover_justified =
            holder == NONE || command_time[holder] <= command_time[self] + RESOLUTION;
          assert(is_takeover_justified);
          generation++;
          is_commit_count_bounded = generation <= COMMIT_COUNT_MAX;
          assert(is_commit_count_bounded);
          holder = self;
          stored_latest = latest;
#ifndef UNSTORED_ERROR
          stored_error = error
#endif
       :: else
       fi
     }
  od
}

init {
  byte gap;
  select(gap : 0 .. GAP_MAX);
  atomic {
    command_time[0] = ORIGIN;
    command_time[1] = ORIGIN + gap;
    run run_login(0);
    run run_login(1)
  }
}

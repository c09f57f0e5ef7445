/*
 * The rules of docs/sessions.md that order one user's password sign-ins and their retries:
 *   - a sign-in never displaces one whose command is later by more than a round trip;
 *   - it is never told `superseded` for one whose command is earlier by more than a round trip;
 *   - it is told `login_order_unknown` only if the log clock has missed an unknown time since that
 *     one committed.
 *
 * A challenge is a linearizable read that dates the command on the log clock, up to ROUND_TRIP late.
 * The sign-in message may be committed at any later time, repeatedly, and its grant may be lost.
 * Once, the serving replicas' hosts reboot: the log clock misses any time, and starts a new era. A
 * replica whose host stayed up may later report that time. Login 2 may be the user's repetition of
 * login 0, which has the same session id.
 *
 * Each of these variants must fail:
 *   NO_GENERATION_CHECK      a sign-in commits whatever the generation of its challenge
 *   NO_ERA_CHECK             a sign-in commits with a date of an earlier era
 *   UNCHECKED_FIRST_ATTEMPT  a first attempt always gets its challenge
 *   REPEAT_KEEPS_DATE        a repeated command does not advance the stored date
 *   REPEAT_VOIDS_NOTHING     a repeated command does not advance the generation
 *   DATE_AT_COMMIT           a login is dated by the arrival of its sign-in message
 *   NO_RENEWAL               a sign-in that has lost its generation is final
 *   IGNORED_GAP              dates of different eras are compared as if no time were missing
 *   LATER_ERA_WINS           a login that cannot be ordered across the gap gets its challenge
 */

#define LOGINS 3
#define ROUND_TRIP 1
#define ATTEMPT_DURATION (ROUND_TRIP + 1)
#define TIME_MAX (ROUND_TRIP + 4)
#define NONE LOGINS

mtype = { UNUSED, STARTED, ENDED };

typedef Login {
  mtype stage = UNUSED;
  byte session;
  byte command_time;
  bool has_challenge;
  byte challenge_generation;
  bit era;
  byte date
};
Login login[LOGINS];

byte time, missed_time;
bit era;
bool is_down, is_gap_known;
byte generation, stored_date;
bit stored_era, commit_era;
/* Of the logins that were given the current session, the latest. */
byte holder = NONE;

/* The offset keeps every date positive. */
#define LOG_TIME(true_time) (TIME_MAX + (true_time) - missed_time)

inline give_command(k, id) {
  login[k].stage = STARTED;
  login[k].session = id;
  login[k].command_time = time
}

active proctype run_environment() {
end:
  do
  :: d_step { time < TIME_MAX -> time++; missed_time = missed_time + is_down }
  :: d_step { era == 0 -> era = 1; is_down = true }
  :: d_step { is_down -> is_down = false }
  :: d_step { era == 1 && !is_down && !is_gap_known -> is_gap_known = true }
  :: d_step { login[0].stage == UNUSED && time == 0 -> give_command(0, 0) }
  :: d_step { login[0].stage != UNUSED && login[1].stage == UNUSED -> give_command(1, 1) }
  :: d_step { login[1].stage != UNUSED && login[2].stage == UNUSED -> give_command(2, 2) }
  :: d_step {
       login[1].stage != UNUSED && login[2].stage == UNUSED ->
       login[0].stage = ENDED;
       give_command(2, 0)
     }
  od
}

#define SELF (_pid - 1)
#define OWN login[SELF]
#define HAS_SESSION (holder != NONE && login[holder].session == OWN.session)
#define IS_DUPLICATE (HAS_SESSION && OWN.era == era)

#define IS_COMPARABLE (stored_era == era || is_gap_known)
/* In the stored login's era. It is a lower bound unless IS_COMPARABLE. */
#define COMPARED_DATE (date + (stored_era < era && is_gap_known -> missed_time : 0))
#define IS_PROVEN_NEWER \
  (COMPARED_DATE > stored_date || (!OWN.has_challenge && COMPARED_DATE == stored_date) || \
   (OWN.has_challenge && OWN.era < era && OWN.era >= stored_era && OWN.date > stored_date))
#ifdef IGNORED_GAP
#define IS_STORED_LATER (!IS_PROVEN_NEWER)
#else
#define IS_STORED_LATER (!IS_PROVEN_NEWER && IS_COMPARABLE)
#endif
#ifdef LATER_ERA_WINS
#define IS_ORDER_UNKNOWN false
#else
#define IS_ORDER_UNKNOWN (!IS_PROVEN_NEWER)
#endif
#ifdef NO_RENEWAL
#define IS_RENEWAL_REFUSED OWN.has_challenge
#else
#define IS_RENEWAL_REFUSED (OWN.has_challenge && OWN.era <= stored_era && OWN.date < stored_date)
#endif
#ifdef UNCHECKED_FIRST_ATTEMPT
#define IS_CHECKED (OWN.has_challenge || time > OWN.command_time + ATTEMPT_DURATION)
#else
#define IS_CHECKED true
#endif
#if defined(NO_GENERATION_CHECK)
#define IS_CONDITION_MET (generation < 2 * LOGINS && OWN.era == era)
#elif defined(NO_ERA_CHECK)
#define IS_CONDITION_MET (OWN.challenge_generation == generation)
#else
#define IS_CONDITION_MET (OWN.challenge_generation == generation && OWN.era == era)
#endif
#ifdef REPEAT_KEEPS_DATE
#define IS_DATE_LATER false
#else
#define IS_DATE_LATER (OWN.era > stored_era || (OWN.era == stored_era && OWN.date > stored_date))
#endif
#ifdef DATE_AT_COMMIT
#define COMMITTED_DATE LOG_TIME(time)
#else
#define COMMITTED_DATE OWN.date
#endif

/* date_command in login_order.cpp */
inline request_challenge(error) {
  date = LOG_TIME(OWN.command_time + error);
  date = (OWN.has_challenge && OWN.era == era && OWN.date < date -> OWN.date : date);
  if
  :: holder != NONE && IS_CHECKED && (IS_STORED_LATER || IS_RENEWAL_REFUSED) ->
     is_refusal_justified = OWN.command_time <= login[holder].command_time + ROUND_TRIP;
     assert(is_refusal_justified);
     OWN.stage = ENDED
  :: holder != NONE && IS_CHECKED && !IS_STORED_LATER && !IS_RENEWAL_REFUSED && IS_ORDER_UNKNOWN ->
     is_refusal_justified = commit_era < era && !is_gap_known;
     assert(is_refusal_justified);
     OWN.stage = ENDED
  :: else ->
     OWN.date = date;
     OWN.era = era;
     OWN.has_challenge = true;
     OWN.challenge_generation = generation
  fi
}

hidden byte date, is_refusal_justified, is_takeover_justified;

#define NEEDS_CHALLENGE \
  (!is_down && OWN.stage == STARTED && !(OWN.has_challenge && (IS_DUPLICATE || IS_CONDITION_MET)))

active [LOGINS] proctype run_login() {
end:
  do
  :: d_step { NEEDS_CHALLENGE -> request_challenge(0) }
  :: d_step {
       NEEDS_CHALLENGE && time >= OWN.command_time + ROUND_TRIP -> request_challenge(ROUND_TRIP)
     }
  :: d_step { /* ReplicatedState::apply_sign_in, for a duplicate */
       !is_down && OWN.has_challenge && IS_DUPLICATE ->
#ifndef REPEAT_VOIDS_NOTHING
       generation = generation + (OWN.challenge_generation == generation || IS_DATE_LATER);
#endif
       if
       :: IS_DATE_LATER -> stored_date = OWN.date; stored_era = OWN.era
       :: else
       fi;
       holder = (SELF > holder -> SELF : holder)
     }
  :: d_step { /* ReplicatedState::apply_sign_in */
       !is_down && OWN.has_challenge && !HAS_SESSION && IS_CONDITION_MET ->
       is_takeover_justified =
         holder == NONE || login[holder].command_time <= OWN.command_time + ROUND_TRIP;
       assert(is_takeover_justified);
       generation++;
       holder = SELF;
       commit_era = era;
       stored_era = OWN.era;
       stored_date = COMMITTED_DATE
     }
  od
}

/*
 * The rules of docs/directory.md that order one user's password sign-ins and their retries:
 *   - a sign-in never displaces one whose command came after its own first challenge;
 *   - it never displaces one whose command is later by more than the error of a date;
 *   - it is never refused for one whose command is earlier by more than that error and the margin.
 *
 * A challenge is a linearizable read, at any replica, whose log clock may be up to SKEW ahead. Its
 * request takes up to DEADLINE; the client ignores a later answer. The sign-in message may be
 * committed at any later time, repeatedly, and its grant may be lost. Dates are stored, so a
 * replica's restart changes nothing here. Login 2 may be the user's repetition of login 0, which
 * has the same session id.
 *
 * Each of these variants must fail:
 *   NO_GENERATION_CHECK   a sign-in commits whatever the generation of its challenge
 *   NO_MARGIN             a second challenge ignores the skew of the log clock
 *   UNDATED_RETRY         a retry always gets its first challenge
 *   REPEAT_KEEPS_DATE     a repeated command does not advance the stored date
 *   REPEAT_VOIDS_NOTHING  a repeated command does not advance the generation
 *   DATE_AT_COMMIT        a login is dated by the arrival of its sign-in message
 *   NO_RENEWAL            a sign-in that has lost its generation is final
 */

#define LOGINS 3
#define DEADLINE 1
#define SKEW 1
#define MARGIN (SKEW + 1)
#define DATE_ERROR (DEADLINE + SKEW)
#define TIME_MAX (DATE_ERROR + MARGIN + 1)
#define NONE LOGINS

mtype = { UNUSED, STARTED, CHALLENGED, ENDED };

typedef Login {
  mtype stage = UNUSED;
  byte session;
  byte command_time;
  bool has_challenge;
  byte challenge_generation;
  byte date;
  byte later_logins /* The set of those whose command came after the first challenge. */
};
Login login[LOGINS];

byte time;
byte generation, stored_date;
/* Of the logins that were given the current session, the latest. */
byte holder = NONE;
hidden byte i;

inline give_command(k, id) {
  login[k].stage = STARTED;
  login[k].session = id;
  login[k].command_time = time;
  for (i : 0 .. LOGINS - 1) {
    login[i].later_logins = login[i].later_logins | (login[i].has_challenge << k)
  }
  skip
}

active proctype run_user() {
end:
  do
  :: d_step { time < TIME_MAX -> time++ }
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

#ifdef UNDATED_RETRY
#define IS_RETRY_REFUSED false
#else
#define IS_RETRY_REFUSED (holder != NONE && stored_date > OWN.command_time + error)
#endif
#if defined(NO_RENEWAL)
#define IS_RENEWAL_REFUSED true
#elif defined(NO_MARGIN)
#define IS_RENEWAL_REFUSED (stored_date > OWN.date)
#else
#define IS_RENEWAL_REFUSED (stored_date + MARGIN > OWN.date)
#endif
#ifdef NO_GENERATION_CHECK
#define IS_CONDITION_MET (generation < 2 * LOGINS)
#else
#define IS_CONDITION_MET (OWN.challenge_generation == generation)
#endif
#ifdef REPEAT_KEEPS_DATE
#define IS_DATE_LATER false
#else
#define IS_DATE_LATER (OWN.date > stored_date)
#endif
#ifdef DATE_AT_COMMIT
#define COMMITTED_DATE time
#else
#define COMMITTED_DATE OWN.date
#endif

inline refuse_login() {
  assert(OWN.command_time - login[holder].command_time <= DATE_ERROR + MARGIN);
  OWN.stage = ENDED
}

inline choose_date_error() {
  error = 0;
  do
  :: error < DATE_ERROR && error < time - OWN.command_time + SKEW -> error++
  :: break
  od
}

active [LOGINS] proctype run_login() {
  byte error;
end:
  do
  :: atomic { /* SignInService::resolve_command_time, for the first challenge */
       OWN.stage == STARTED ->
       choose_date_error();
       if
       :: IS_RETRY_REFUSED -> refuse_login()
       :: !IS_RETRY_REFUSED || time <= OWN.command_time + DEADLINE ->
          OWN.stage = CHALLENGED;
          OWN.has_challenge = true;
          OWN.challenge_generation = generation;
          OWN.date = OWN.command_time + error
       fi;
       error = 0
     }
  :: atomic { /* SignIn::renew_challenge */
       OWN.stage == CHALLENGED && OWN.challenge_generation != generation && !HAS_SESSION ->
       choose_date_error();
       OWN.date = (OWN.command_time + error < OWN.date -> OWN.command_time + error : OWN.date);
       if
       :: IS_RENEWAL_REFUSED -> refuse_login()
       :: else -> OWN.challenge_generation = generation
       fi;
       error = 0
     }
  :: d_step { /* ReplicatedState::apply_sign_in, for a duplicate */
       OWN.has_challenge && HAS_SESSION ->
#ifndef REPEAT_VOIDS_NOTHING
       generation = generation + (OWN.challenge_generation == generation || IS_DATE_LATER);
#endif
       stored_date = (IS_DATE_LATER -> OWN.date : stored_date);
       holder = (SELF > holder -> SELF : holder)
     }
  :: d_step { /* ReplicatedState::apply_sign_in */
       OWN.has_challenge && !HAS_SESSION && IS_CONDITION_MET ->
       assert((OWN.later_logins & (1 << holder)) == 0);
       assert(holder == NONE || login[holder].command_time <= OWN.command_time + DATE_ERROR);
       generation++;
       holder = SELF;
       stored_date = COMMITTED_DATE
     }
  od
}

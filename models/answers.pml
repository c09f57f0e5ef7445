/*
 * The rule for `answer` (docs/permits.md), at a callee whose machine may be paused with all its
 * clocks, so that no permit that it holds need ever expire:
 *   - an `answer` that is given after a newer login has been acknowledged never succeeds, and its
 *     caller neither connects nor plays its audio.
 *
 * Either of two proofs confirms an answer: a permit that was requested after it, or the caller's
 * clock. The callee keeps a lower bound on that clock, from the caller's timestamps, and dates each
 * request with it. The caller accepts an answer that arrives within a lifetime of that date.
 * The callee repeats its answer with the date of each permit that arrives later.
 *
 * A replica may reply to a request from a state that lacks the newer login. That answer check is no
 * permit: it has no date, and confirms an answer only together with the caller's acceptance.
 *
 * Requests are numbered. Every message is delayed for any time, or lost.
 *
 * Each of these variants must fail:
 *   CLOCK_ONLY        an unexpired permit suffices
 *   ANY_LATER_REPLY   a permit that arrives after the command suffices
 *   DATE_AT_REPLY     a permit is dated when it arrives
 *   UNCHECKED_DATE    the caller accepts every answer
 *   CHECK_ONLY        an answer check suffices
 *   DATED_CHECK       an answer check dates the answer, as a permit does
 *   PAUSED_CALLER     the caller's clock stops too. This is a limit, not a rule
 */

#define REQUESTS_MAX 2
#define LIFETIME 2
#define TIME_MAX 5

byte true_time, caller_time, sent_timestamp, caller_time_min;

/* Request 0 has started the ring, at time 0. */
bool is_granted[REQUESTS_MAX + 1];
byte request_date[REQUESTS_MAX + 1];
byte request_count, granted_number, first_fresh_number, grant_time, permit_date, answer_date;
bool has_answer_check;
bool is_replaced, is_acknowledged, has_command, is_command_stale, has_later_reply, is_accepted;

#if defined(CLOCK_ONLY)
#define HAS_FRESH_PERMIT true
#elif defined(ANY_LATER_REPLY)
#define HAS_FRESH_PERMIT has_later_reply
#elif defined(CHECK_ONLY)
#define HAS_FRESH_PERMIT has_answer_check
#else
#define HAS_FRESH_PERMIT (granted_number >= first_fresh_number)
#endif

#ifdef DATE_AT_REPLY
#define PERMIT_DATE caller_time_min
#else
#define PERMIT_DATE request_date[_pid]
#endif

#ifdef UNCHECKED_DATE
#define IS_DATE_VALID true
#else
#define IS_DATE_VALID (caller_time < answer_date + LIFETIME)
#endif

#define MAX(first, second) (first > second -> first : second)

active proctype run_new_device() {
  is_replaced = true;
end_waiting:
  d_step { true_time >= grant_time + LIFETIME -> is_acknowledged = true }
}

/* One for each request: the decision of its source, and the reply's arrival. */
active [REQUESTS_MAX] proctype run_request() {
end_unsent:
  d_step {
    _pid <= request_count ->
    is_granted[_pid] = !is_replaced;
    grant_time = (is_replaced -> grant_time : true_time)
  };
end_refused:
  d_step {
    is_granted[_pid] ->
    granted_number = MAX(_pid, granted_number);
    permit_date = MAX(PERMIT_DATE, permit_date);
    has_later_reply = has_command
  }
}

active proctype run_answer_check() {
end_unsent:
  d_step {
    has_command ->
    has_answer_check = true;
#ifdef DATED_CHECK
    permit_date = caller_time_min
#endif
  }
}

active proctype run_clocks() {
end:
  do
  :: d_step { true_time < TIME_MAX -> true_time++; caller_time++; caller_time_min++ }
  :: d_step { true_time < TIME_MAX -> true_time++; caller_time++ }
#ifdef PAUSED_CALLER
  :: d_step { true_time < TIME_MAX -> true_time++ }
#endif
  od
}

active proctype run_caller() {
end:
  do
  :: sent_timestamp = caller_time
  :: atomic { has_command && IS_DATE_VALID -> assert(!is_command_stale); is_accepted = true; break }
  od
}

active proctype run_callee() {
end:
  do
  :: caller_time_min = MAX(sent_timestamp, caller_time_min)
  :: d_step {
       request_count < REQUESTS_MAX ->
       request_count++;
       request_date[request_count] = caller_time_min
     }
  :: d_step {
       !has_command ->
       has_command = true;
       is_command_stale = is_acknowledged;
       first_fresh_number = request_count + 1;
       answer_date = permit_date
     }
  :: has_command -> answer_date = permit_date
  :: atomic { has_command && (HAS_FRESH_PERMIT || is_accepted) -> assert(!is_command_stale); break }
  od
}

/*
 * The rule for `answer` (docs/calls.md), at a callee whose machine may be paused with all its
 * clocks, so that no permit that it holds need ever expire:
 *   - an `answer` that is given after a newer login has been acknowledged never succeeds.
 *
 * Requests are numbered. They and their replies are delayed for any time, or lost.
 *
 * Each of these variants must fail:
 *   CLOCK_ONLY        an unexpired permit suffices
 *   ANY_LATER_REPLY   a permit that arrives after the command suffices
 */

#define REQUESTS_MAX 4

/* Request 0 has started the ring. */
bool is_granted[REQUESTS_MAX + 1];
byte request_count, granted_number, first_fresh_number;
bool is_replaced, has_command, is_command_stale, has_later_reply;

#if defined(CLOCK_ONLY)
#define MAY_CONNECT true
#elif defined(ANY_LATER_REPLY)
#define MAY_CONNECT has_later_reply
#else
#define MAY_CONNECT (granted_number >= first_fresh_number)
#endif

active proctype run_new_device() { is_replaced = true }

/* One for each request: the directory's decision, and the reply's arrival. */
active [REQUESTS_MAX] proctype run_request() {
end_unsent:
  d_step { _pid <= request_count -> is_granted[_pid] = !is_replaced };
end_refused:
  d_step {
    is_granted[_pid] ->
    granted_number = (_pid > granted_number -> _pid : granted_number);
    has_later_reply = has_command
  }
}

active proctype run_callee() {
end:
  do
  :: d_step { request_count < REQUESTS_MAX -> request_count++ }
  :: d_step {
       !has_command ->
       has_command = true;
       is_command_stale = is_replaced;
       first_fresh_number = request_count + 1
     }
  :: atomic { has_command && MAY_CONNECT -> assert(!is_command_stale); break }
  od
}

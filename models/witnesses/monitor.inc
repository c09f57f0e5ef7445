/*
 * Evaluates the including model's properties in every state:
 *   STALE_RING      a replaced session can ring or dial
 *   WRONG_VERDICT   optional; the model's header defines it
 *   GOAL            set with -DGOAL=NAME; a violation proves that the state NAME is reachable
 */

#ifndef WRONG_VERDICT
#define WRONG_VERDICT false
#endif
#ifndef GOAL
#define GOAL false
#endif

hidden byte is_stale_ring, is_wrong_verdict, is_goal;

active proctype check_properties() {
end:
  do
  :: d_step {
       (STALE_RING) || (WRONG_VERDICT) || (GOAL) ->
       is_stale_ring = (STALE_RING);
       is_wrong_verdict = (WRONG_VERDICT);
       is_goal = (GOAL);
       assert(!is_stale_ring);
       assert(!is_wrong_verdict);
       assert(!is_goal)
     }
  od
}

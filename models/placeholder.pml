/*
 * The placeholder voters of four to six replicas (docs/recovery.md), while replicas are absent or return
 * after `recover`, and while the count falls. A commit needs a majority of the count, or after
 * `recover` each replica that has returned, and no step of the leader ends a quorum.
 * Two placeholders always suffice.
 *
 * A membership change takes effect at once. The replicas are alike, so they are only counted.
 *
 * Each of these variants must fail:
 *   LATE_PLACEHOLDER    after `recover` it is added only once three replicas vote
 *   LASTING_PLACEHOLDER running voters are removed before it
 *   NO_PLACEHOLDER      an absent voter is removed although none is spare
 */

#define MAJORITY(count) ((count) / 2 + 1)
#define MIN(left, right) ((left) < (right) -> (left) : (right))

byte count;
byte running_count;
byte stopped_count;
byte placeholder_count;
/* The most replicas that have voted in this generation. */
byte returned_count;

#define VOTER_COUNT (running_count + stopped_count + placeholder_count)
#define HAS_QUORUM (running_count >= MAJORITY(VOTER_COUNT))
#define HAS_SPARE_VOTER (VOTER_COUNT > 2 * (MAJORITY(count) - 1))

#ifdef LATE_PLACEHOLDER
#define NEEDS_PLACEHOLDER false
#else
#define NEEDS_PLACEHOLDER (MAJORITY(VOTER_COUNT + 1) < \
                           MIN(running_count + stopped_count + 1, MAJORITY(count)))
#endif

#ifdef LASTING_PLACEHOLDER
#define MAY_REMOVE_RUNNING true
#else
#define MAY_REMOVE_RUNNING (placeholder_count == 0)
#endif

#ifdef NO_PLACEHOLDER
#define MAY_REMOVE_STOPPED true
#else
#define MAY_REMOVE_STOPPED HAS_SPARE_VOTER
#endif

init {
  select (count : 3 .. 6);
  select (running_count : 1 .. count);
  returned_count = running_count;
  /* Beside a majority, the excluded replicas are stopped voters. */
  stopped_count = (running_count >= MAJORITY(count) -> count - running_count : 0);
  /* Three of six would otherwise commit on two. */
  placeholder_count = (running_count == 3 && count == 6);
end:
  do
  :: d_step { running_count > 0 -> running_count--; stopped_count++ }
  :: atomic {
       HAS_QUORUM ->
       if
       :: running_count + stopped_count < count && NEEDS_PLACEHOLDER -> placeholder_count++
       :: running_count + stopped_count < count && !NEEDS_PLACEHOLDER ->
          running_count++;
          returned_count = returned_count + (returned_count < running_count + stopped_count)
       :: stopped_count > 0 && MAY_REMOVE_STOPPED -> stopped_count--
       :: stopped_count > 0 && !HAS_SPARE_VOTER && running_count >= MAJORITY(count) ->
          placeholder_count++
       :: stopped_count == 0 && placeholder_count > 0 && HAS_SPARE_VOTER -> placeholder_count--
       :: stopped_count == 0 && running_count > count && MAY_REMOVE_RUNNING ->
          running_count--;
          /* The remaining voters tolerate as many failures as the new count promises. */
          assert(running_count - MAJORITY(VOTER_COUNT) >= count - MAJORITY(count))
       :: count > 3 && running_count >= count - 1 -> count--
       :: count > 4 && running_count >= count - 2 -> count = count - 2
       :: count > 5 && running_count >= count - 3 -> count = count - 3
       :: skip
       fi;
       assert(HAS_QUORUM && MAJORITY(VOTER_COUNT) >= MIN(returned_count, MAJORITY(count)));
       assert(placeholder_count <= 2)
     }
  od
}

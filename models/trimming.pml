/* The trim of the log on the claims of stores that nobody has verified since their restart
 * (src/directory/recovery/trimming.cpp).
 *
 * A minority of the stores is damaged or lost, at any time. A damaged store goes on claiming its
 * revision until its verification, which may never come. A sound store must always be able to
 * follow the log. The model has no verified claims, which are a subset of these.
 *
 * MINORITY_CLAIM trims on one claim less, and UNSYNCED_CLAIM on what a power loss can undo.
 */
#ifndef N
#define N 3
#endif
#define REVISION_MAX 2
#define QUORUM (N / 2 + 1)
#ifdef MINORITY_CLAIM
#define CLAIM_COUNT_MIN (QUORUM - 1)
#else
#define CLAIM_COUNT_MIN QUORUM
#endif
#ifdef UNSYNCED_CLAIM
#define claim applied
#else
#define claim synced
#endif

byte applied[N];
byte synced[N];
bool is_faulty[N];
byte faulty_count;
byte trimmed;
hidden byte i;
hidden byte claim_count;
hidden byte sound_follower_count;

active [N] proctype store() {
end:
  do
  :: d_step { applied[_pid] >= trimmed && applied[_pid] < REVISION_MAX -> applied[_pid]++ }
  :: synced[_pid] = applied[_pid]
  :: applied[_pid] = synced[_pid]  /* A power loss. */
  :: d_step { !is_faulty[_pid] && faulty_count < N - QUORUM ->
       is_faulty[_pid] = true; faulty_count++ }
  od
}

active proctype leader() {
end:
  do
  :: d_step {
       claim_count = 0;
       sound_follower_count = 0;
       for (i : 0 .. N - 1) {
         claim_count = claim_count + (claim[i] > trimmed);
         sound_follower_count = sound_follower_count + (!is_faulty[i] && applied[i] >= trimmed)
       }
       assert(sound_follower_count > 0);
       trimmed = trimmed + (claim_count >= CLAIM_COUNT_MIN)
     }
  od
}

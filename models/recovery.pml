/*
 * The recovery rules of docs/recovery.md for three replicas: no acknowledged write is lost while
 * replicas crash at any step and at most one disk at a time is wiped or rolled back.
 *
 * Raft is abstracted: two voters of one cluster elect the one with the higher position, which
 * appends a write and may replicate it. `position` stands for (term, index). Offers are read one at
 * a time, so a replica may plan from stale ones. reconfiguration.pml adds absent replicas, and
 * histories.pml `recover`.
 *
 * Each of these variants must fail:
 *   UNGUARDED       a member restarts from its disk, as stock etcd does
 *   MAJORITY_OFFERS a generation forms from a majority's offers
 *   UNFENCED        all offers are compared, but the old members then restart
 *   EARLY_DISCARD   a joining replica deletes its log before its addition is committed
 */

#define N 3
#ifndef STOPS_MAX
#define STOPS_MAX 4
#endif
#define WRITES_MAX 2
#define NONE N

mtype = { STOPPED, OFFERING, FORMING, VOTER };

typedef Disk {
  byte generation;
  byte position;
  byte writes /* A set of bits. */
};

Disk disk[N];
Disk copy;
byte copy_owner = NONE;
byte faulty = NONE;

mtype role[N] = VOTER;
byte cluster_id[N];
byte nonce[N];

/* What replica i last read of replica j's offer, at SEEN(i, j). */
#define SEEN(i, j) ((i) * N + (j))
byte seen_nonce[N * N];
byte seen_rank[N * N];
#define POSITION_COUNT (WRITES_MAX + 1)
#define RANK(i) (disk[i].generation * POSITION_COUNT + disk[i].position)

byte plan_id[N];
byte plan_source[N];
byte plan_generation[N];
byte seed_id[N];
byte seed_writes[N];

byte acknowledged;
byte write_count;
byte stop_count;

hidden byte k;
hidden byte offer_count;
hidden byte best;

inline assign_disk(target, new_generation, new_position, new_writes) {
  target.generation = new_generation;
  target.position = new_position;
  target.writes = new_writes
}

inline forget_offers(i) {
  for (k : 0 .. N - 1) {
    seen_nonce[SEEN(i, k)] = 0;
    seen_rank[SEEN(i, k)] = 0
  }
  skip
}

#ifdef MAJORITY_OFFERS
#define OFFERS_NEEDED (N / 2 + 1)
#else
#define OFFERS_NEEDED N
#endif

inline read_offer(i, j) {
  seen_nonce[SEEN(i, j)] = nonce[j];
  seen_rank[SEEN(i, j)] = RANK(j);
  offer_count = 0;
  best = NONE;
  for (k : 0 .. N - 1) {
    if
    :: seen_nonce[SEEN(i, k)] != 0 ->
       offer_count++;
       best = (best == NONE || seen_rank[SEEN(i, k)] > seen_rank[SEEN(i, best)] -> k : best)
    :: else
    fi
  }
  if
  :: offer_count >= OFFERS_NEEDED ->
     plan_id[i] = seen_nonce[SEEN(i, 0)] + 6 * seen_nonce[SEEN(i, 1)] + 36 * seen_nonce[SEEN(i, 2)];
     plan_source[i] = best;
     plan_generation[i] = seen_rank[SEEN(i, best)] / POSITION_COUNT + 1
  :: else
  fi
}

#define AGREES(i, j) (seen_nonce[SEEN(i, j)] == 0 || plan_id[j] == plan_id[i])
#define HAS_STARTED(i, j) (plan_id[j] == plan_id[i] && role[j] != OFFERING)
/* A replica that has started the plan saw that all had accepted it. */
#define IS_UNANIMOUS(i) (plan_id[i] != 0 && (AGREES(i, 0) && AGREES(i, 1) && AGREES(i, 2) || \
                                             HAS_STARTED(i, (i + 1) % N) || HAS_STARTED(i, (i + 2) % N)))
#define CAN_ELECT(i, j) (role[i] == VOTER && role[j] == VOTER && \
                         cluster_id[i] == cluster_id[j] && disk[i].position >= disk[j].position)
#define HAS_NEW_OFFER(i, j) (role[i] == OFFERING && role[j] == OFFERING && \
                             seen_nonce[SEEN(i, j)] != nonce[j])

inline lead_with_vote(i, j) {
  assert((acknowledged & disk[i].writes) == acknowledged);
  if
  :: write_count < WRITES_MAX ->
     disk[i].writes = disk[i].writes | (1 << write_count);
     write_count++;
     disk[i].position = write_count;
     if
     :: assign_disk(disk[j], disk[i].generation, disk[i].position, disk[i].writes);
        acknowledged = disk[i].writes
     :: skip
     fi
  :: else
  fi
}

/* Leader i and follower j commit the addition of the learner, which then catches up or stops. */
inline admit_learner(learner, i, j) {
  assign_disk(disk[j], disk[i].generation, disk[i].position, disk[i].writes);
  forget_offers(learner);
  plan_id[learner] = 0;
  if
  :: assign_disk(disk[learner], disk[i].generation, disk[i].position, disk[i].writes);
     cluster_id[learner] = cluster_id[i];
     role[learner] = VOTER;
     faulty = (faulty == learner -> NONE : faulty)
  :: stop_count < STOPS_MAX ->
     stop_count++;
     assign_disk(disk[learner], 0, 0, 0);
     role[learner] = STOPPED
  fi
}

proctype run_replica(byte self; byte left; byte right) {
end:
  do
  :: atomic { CAN_ELECT(self, left) -> lead_with_vote(self, left) }
  :: atomic { CAN_ELECT(self, right) -> lead_with_vote(self, right) }

  /* Faults. A member that the watchdog stops is the same as a crash. */
  :: d_step {
       role[self] != STOPPED && stop_count < STOPS_MAX ->
       stop_count++;
       role[self] = STOPPED;
       plan_id[self] = 0;
       plan_source[self] = 0;
       plan_generation[self] = 0;
       forget_offers(self)
     }
  :: d_step {
       copy_owner == NONE ->
       copy_owner = self;
       assign_disk(copy, disk[self].generation, disk[self].position, disk[self].writes)
     }
  :: atomic {
       role[self] == STOPPED && (faulty == NONE || faulty == self) ->
       faulty = self;
       if
       :: assign_disk(disk[self], 0, 0, 0)
       :: copy_owner == self -> assign_disk(disk[self], copy.generation, copy.position, copy.writes)
       fi
     }

  /* Recovery. */
  :: d_step {
       role[self] == STOPPED ->
       role[self] = OFFERING;
       nonce[self]++;
       read_offer(self, self)
     }
  :: atomic { role[self] == OFFERING && CAN_ELECT(left, right) -> admit_learner(self, left, right) }
  :: atomic { role[self] == OFFERING && CAN_ELECT(right, left) -> admit_learner(self, right, left) }
  :: d_step { HAS_NEW_OFFER(self, left) -> read_offer(self, left) }
  :: d_step { HAS_NEW_OFFER(self, right) -> read_offer(self, right) }
  :: d_step {
       role[self] == OFFERING && IS_UNANIMOUS(self) ->
       role[self] = FORMING;
       forget_offers(self);
       if
       :: plan_source[self] == self ->
          seed_id[self] = plan_id[self];
          seed_writes[self] = disk[self].writes
       :: else
       fi
     }
  :: d_step {
       role[self] == FORMING && seed_id[plan_source[self]] == plan_id[self] ->
       role[self] = VOTER;
#ifndef UNFENCED
       assign_disk(disk[self], plan_generation[self], 0, seed_writes[plan_source[self]]);
       cluster_id[self] = plan_id[self];
       faulty = (faulty == self -> NONE : faulty)
#endif
     }
#ifdef UNGUARDED
  :: d_step { role[self] == STOPPED && disk[self].generation != 0 -> role[self] = VOTER }
#endif
#ifdef EARLY_DISCARD
  :: d_step {
       role[self] == STOPPED && CAN_ELECT(left, right) -> assign_disk(disk[self], 0, 0, 0)
     }
#endif
  od
}

init {
  atomic {
    disk[0].generation = 1;
    disk[1].generation = 1;
    disk[2].generation = 1;
    run run_replica(0, 1, 2);
    run run_replica(1, 2, 0);
    run run_replica(2, 0, 1)
  }
}

/*
 * Formations of N = 4 or 6 replicas, each of which lacks one (docs/recovery.md): no acknowledged
 * write is lost although two plans overlap, learners join, and a minority of disks is rolled back.
 *
 * Generation 0 runs, and plans 1 and 2 become generations 1 and 2. Each generation tries one write.
 * Acceptances, votes and acknowledgements accumulate, so they need not be simultaneous, and a
 * replica may act on stale ones. resizing.pml covers the configuration. A set has bit I for replica I.
 *
 * NARROW, for six replicas, limits who stops, is rolled back, joins as a learner or is missing,
 * and generation 0 has ended. Otherwise the replicas from FIRST_LEARNER on may join.
 *
 * Each of these variants must fail:
 *   REACCEPTED_PLAN  a replica accepts a plan again after it has accepted another (6)
 *   SMALLER_QUORUM   the missing replica leaves etcd's voters, and no placeholder replaces it
 *   TWO_MISSING      the first plan lacks two replicas (6)
 *   EARLY_LEARNER    a learner votes although no quorum has admitted it
 */

#ifndef N
#define N 4
#endif
#ifndef FIRST_LEARNER
#define FIRST_LEARNER (N - 1)
#endif
#define MAJORITY (N / 2 + 1)
#define FAULTY_MAX ((N - 1) / 2)
#define ALL ((1 << N) - 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define IS_SUBSET(set, superset) (((set) & ~(superset)) == 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))

#ifdef TWO_MISSING
#define FIRST_PARTICIPANTS (ALL >> 2)
#else
#define FIRST_PARTICIPANTS (ALL >> 1)
#endif

#ifndef NARROW
#define FIRST_MEMBERS ALL
#elif defined(TWO_MISSING)
#define FIRST_MEMBERS (ALL & ~3)
#else
#define FIRST_MEMBERS 0
#endif

#ifdef SMALLER_QUORUM
#define QUORUM_SIZE(g) (g == 0 -> MAJORITY : MAJORITY - 1)
#else
#define QUORUM_SIZE(g) MAJORITY
#endif

#ifdef REACCEPTED_PLAN
#define MAY_ACCEPT(i, g) (accepted_plan[i] != g)
#else
#define MAY_ACCEPT(i, g) (!HAS(acceptors[g], i))
#endif

#ifdef EARLY_LEARNER
#define CAN_ADMIT(g) (members[g] != 0)
#else
#define CAN_ADMIT(g) (COUNT(members[g]) >= QUORUM_SIZE(g))
#endif

#ifdef NARROW
#define MAY_ROLL_BACK(i) (i == 2 || i == 3)
#define MAY_STOP(i) (i == 1 || i == 4)
#define MAY_JOIN(i) (i == 0 || i == 5)
#define MAY_BE_MISSING(i) (i == 0)
#else
#define MAY_ROLL_BACK(i) true
#define MAY_STOP(i) true
#define MAY_JOIN(i) (i >= FIRST_LEARNER)
/* The participants of the first plan are alike. */
#define MAY_BE_MISSING(i) (i == 0 || i == N - 1)
#endif

/* By replica. A log's writes are a set with bit G for the write of generation G. */
byte accepted_plan[N];
byte disk_number[N];
byte disk_rank[N];
byte disk_writes[N];

/* By generation. */
byte participants[3];
/* The participants whose offer still stands. */
byte offering[3];
byte acceptors[3];
byte members[3];
byte votes[3];
byte acknowledgements[3];
byte number[3];
byte seed_rank[3];
byte seed_writes[3];

byte plan_count;
byte faulty;
byte acknowledged;
hidden byte k;

#define RUNNING (members[0] | members[1] | members[2])
#define ARE_ORDERED(a, b) (!HAS(acknowledged, a) || !HAS(acknowledged, b) || \
                           HAS(seed_writes[b], a) || HAS(seed_writes[a], b))

inline make_plan(set) {
  plan_count++;
  participants[plan_count] = set;
  offering[plan_count] = set;
  for (k : 0 .. N - 1) {
    if
    :: HAS(set, k) && disk_number[k] >= number[plan_count] -> number[plan_count] = disk_number[k] + 1
    :: else
    fi;
    if
    :: HAS(set, k) && disk_rank[k] > seed_rank[plan_count] ->
       seed_rank[plan_count] = disk_rank[k];
       seed_writes[plan_count] = disk_writes[k]
    :: else
    fi
  }
  skip
}

/* It ends the replica's member or its offer. */
inline reset_replica(i) {
  accepted_plan[i] = 0;
  for (k : 0 .. 2) {
    members[k] = members[k] & ~BIT(i);
    offering[k] = offering[k] & ~BIT(i)
  }
  skip
}

inline start_member(i, g) {
  reset_replica(i);
  members[g] = members[g] | BIT(i);
  votes[g] = votes[g] | BIT(i);
  disk_number[i] = number[g];
  disk_rank[i] = seed_rank[g];
  disk_writes[i] = seed_writes[g]
}

inline append_write(i, g) {
  disk_rank[i] = number[g] + 1;
  disk_writes[i] = seed_writes[g] | BIT(g);
  acknowledgements[g] = acknowledgements[g] | BIT(i);
  acknowledged = acknowledged | (COUNT(acknowledgements[g]) >= QUORUM_SIZE(g)) << g;
  assert(ARE_ORDERED(0, 1) && ARE_ORDERED(0, 2) && ARE_ORDERED(1, 2))
}

proctype take_part(byte self; byte g) {
end:
  do
  :: d_step {
       HAS(offering[g], self) && MAY_ACCEPT(self, g) ->
       accepted_plan[self] = g;
       acceptors[g] = acceptors[g] | BIT(self)
     }
  :: d_step {
       g > 0 && accepted_plan[self] == g && acceptors[g] == participants[g] -> start_member(self, g)
     }
  /* A learner gives up its log, and votes once it has every committed entry. */
  :: d_step {
       g > 0 && MAY_JOIN(self) && !HAS(RUNNING, self) && CAN_ADMIT(g) ->
       start_member(self, g);
       if
       :: HAS(acknowledgements[g], self) || HAS(acknowledged, g) -> append_write(self, g)
       :: else
       fi
     }
  :: d_step {
       HAS(members[g] & ~acknowledgements[g], self) && COUNT(votes[g]) >= QUORUM_SIZE(g) ->
       append_write(self, g)
     }
  od
}

proctype run_replica(byte self) {
end:
  do
  :: d_step { MAY_STOP(self) && HAS(RUNNING, self) -> reset_replica(self) }
  :: d_step {
       MAY_ROLL_BACK(self) && (disk_rank[self] > 0 || disk_number[self] > 0) &&
       COUNT(faulty | BIT(self)) <= FAULTY_MAX ->
       reset_replica(self);
       faulty = faulty | BIT(self);
       disk_number[self] = 0;
       disk_rank[self] = 0;
       disk_writes[self] = 0
     }
  :: d_step {
       MAY_BE_MISSING(self) && plan_count == 1 && IS_SUBSET(RUNNING, BIT(self)) ->
       make_plan(ALL & ~BIT(self))
     }
  od
}

init {
  byte index;
  atomic {
    members[0] = FIRST_MEMBERS;
    votes[0] = FIRST_MEMBERS;
    for (index : 0 .. N - 1) {
      run run_replica(index);
      run take_part(index, 0);
      run take_part(index, 1);
      run take_part(index, 2)
    }
  }
end:
  d_step { (RUNNING & FIRST_PARTICIPANTS) == 0 -> make_plan(FIRST_PARTICIPANTS) }
}

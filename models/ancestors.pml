/*
 * Formations that only some of three replicas install, and the stores that follow their logs. At
 * most one disk at a time is wiped or rolled back; any store may be damaged. A plan is one step, as
 * recovery.pml allows. A replica with a full disk offers its log, and installs nothing.
 *
 * Each leader has every acknowledged write. A store that can follow the source's log can follow the
 * new generation. `recover` continues a log that a store can follow, and has as many copies of each
 * write as it states.
 *
 * Each of these variants must fail:
 *   LEADERLESS_NUMBER      a generation that never had a leader ranks by its own number
 *   WITHDRAWN_FULL_DISK    a full disk offers no log
 *   DROPPED_STORE_ANCESTOR the limit on ancestors also drops one that a store names
 *   UNFOLLOWED_LOG         `recover` takes the highest log, whatever the stores
 *   UNREPORTED_LOG         `recover` states copies although it passes over a higher log
 */

#define N 3
#define ALL 7
#define GENERATIONS_MAX 4
#define ANCESTORS_MAX 1
#define WRITES_MAX 2
#define FAULTS_MAX 2
#define EMPTY 0
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

byte number[GENERATIONS_MAX + 1];
byte seed_rank[GENERATIONS_MAX + 1];
byte seed_writes[GENERATIONS_MAX + 1];
byte ancestors[GENERATIONS_MAX + 1]; /* A set of generations. */
byte last_generation = 1;

typedef Disk {
  byte generation;
  byte term; /* Of the last entry. It is 0 for a seed. */
  byte writes; /* A set of bits. */
  byte store_generation;
  byte store_writes
};

Disk disk[N];
/* Of replica 0, without loss of generality. */
Disk copy;
byte running = ALL;
byte faulty;
byte fault_count;
byte acknowledged;
byte write_count;

hidden byte k;
hidden byte m;
hidden byte best;
hidden byte named;
hidden byte offered;
hidden byte followed;
hidden byte copy_count;

#ifdef LEADERLESS_NUMBER
#define SEED_RANK(i) (number[disk[i].generation] * (WRITES_MAX + 1))
#else
#define SEED_RANK(i) seed_rank[disk[i].generation]
#endif
#define RANK(i) (disk[i].term == 0 -> SEED_RANK(i) : \
                 number[disk[i].generation] * (WRITES_MAX + 1) + disk[i].term)
#define IS_PREFIX(i, target) (disk[i].store_generation != EMPTY && \
                              HAS(ancestors[target] | 1 << (target), disk[i].store_generation))
#define CAN_ELECT(i, j) (HAS(running, i) && HAS(running, j) && \
                         disk[i].generation == disk[j].generation && disk[i].term >= disk[j].term)

inline assign_log(target, new_generation, new_term, new_writes) {
  target.generation = new_generation;
  target.term = new_term;
  target.writes = new_writes
}

inline assign_disk(target, source) {
  assign_log(target, source.generation, source.term, source.writes);
  target.store_generation = source.store_generation;
  target.store_writes = source.store_writes
}

inline clear_disk(target) {
  assign_log(target, EMPTY, 0, 0);
  target.store_generation = EMPTY;
  target.store_writes = 0
}

inline count_fault(i) {
  fault_count++;
  faulty = 1 << i;
  if
  :: fault_count == FAULTS_MAX -> clear_disk(copy)
  :: else
  fi
}

/* Replica i has the committed log. Its store follows that log, or is replaced by a checkpoint. */
inline update_store(i) {
  disk[i].store_generation = disk[i].generation;
  disk[i].store_writes = disk[i].writes;
  faulty = faulty & ~(1 << i)
}

inline append_write(i) {
  assert((acknowledged & disk[i].writes) == acknowledged);
  disk[i].writes = disk[i].writes | (1 << write_count);
  write_count++;
  disk[i].term = write_count
}

inline commit_log(i, j) {
  assign_log(disk[j], disk[i].generation, disk[i].term, disk[i].writes);
  acknowledged = disk[i].writes;
  update_store(i)
}

inline find_highest_log(set) {
  best = N;
  for (k : 0 .. N - 1) {
    best = (HAS(set, k) && disk[k].generation != EMPTY && (best == N || RANK(k) > RANK(best)) ->
            k : best)
  }
  skip
}

inline form_generation(installing) {
#ifdef WITHDRAWN_FULL_DISK
  find_highest_log((COUNT(installing) == 2 -> installing : ALL));
#else
  find_highest_log(ALL);
#endif
  last_generation++;
  seed_rank[last_generation] = RANK(best);
  seed_writes[last_generation] = disk[best].writes;
  named = 0;
  followed = 0;
  m = 0;
  for (k : 0 .. N - 1) {
    m = (number[disk[k].generation] > m -> number[disk[k].generation] : m);
    named = named | (1 << disk[k].store_generation);
    followed = followed | (IS_PREFIX(k, disk[best].generation) << k)
  }
  number[last_generation] = m + 1;
  m = ancestors[disk[best].generation] |
      ((disk[best].term != 0 || HAS(named, disk[best].generation)) << disk[best].generation);
#ifdef DROPPED_STORE_ANCESTOR
  named = 0;
#endif
  for (k : 1 .. GENERATIONS_MAX) {
    m = (COUNT(m) > ANCESTORS_MAX && !HAS(named, k) -> m & ~(1 << k) : m)
  }
  ancestors[last_generation] = m;
  for (k : 0 .. N - 1) {
    assert(HAS(followed, k) <= IS_PREFIX(k, last_generation));
    if
    :: HAS(installing, k) -> assign_log(disk[k], last_generation, 0, seed_writes[last_generation])
    :: else
    fi
  }
  running = (COUNT(installing) == 2 -> installing : 0)
}

/* `damaged` lack their stores, and each log is trimmed as far as its own store had applied it. */
inline check_recovery(included, damaged) {
  offered = 0;
  followed = 0;
  for (m : 0 .. N - 1) {
    offered = offered | ((HAS(included, m) && disk[m].generation != EMPTY) << m);
    for (k : 0 .. N - 1) {
      followed = followed | ((HAS(included & ~damaged, k) && IS_PREFIX(k, disk[m].generation) &&
                              COUNT(disk[k].store_writes) >= COUNT(disk[m].store_writes)) << m)
    }
  }
#ifdef UNFOLLOWED_LOG
  find_highest_log(offered);
#else
  find_highest_log(offered & followed);
#endif
  if
  :: best != N ->
     assert(HAS(followed, best));
     copy_count = (offered == ALL -> 2 : COUNT(offered) - 1);
#ifndef UNREPORTED_LOG
     for (k : 0 .. N - 1) {
       copy_count = (HAS(offered, k) && RANK(k) > RANK(best) -> 0 : copy_count)
     }
#endif
     assert((acknowledged & disk[best].writes) == acknowledged ||
            copy_count <= COUNT(faulty & offered))
  :: else
  fi
}

#define CAN_FAIL(i) (!HAS(running, i) && (faulty & ~(1 << i)) == 0 && fault_count < FAULTS_MAX)
#define CAN_FORM (running == 0 && last_generation < GENERATIONS_MAX)

proctype run_replica(byte self; byte left; byte right) {
end:
  do
  :: d_step { (CAN_ELECT(self, left) || CAN_ELECT(self, right)) && write_count < WRITES_MAX ->
              append_write(self) }
  :: d_step { CAN_ELECT(self, left) && disk[self].term == write_count && write_count > 0 ->
              commit_log(self, left) }
  :: d_step { CAN_ELECT(self, right) && disk[self].term == write_count && write_count > 0 ->
              commit_log(self, right) }
  /* A learner joins. */
  :: d_step {
       CAN_ELECT(left, right) && disk[left].term != 0 && disk[left].writes == acknowledged ->
       commit_log(left, right);
       commit_log(left, self);
       update_store(self);
       running = running | (1 << self)
     }
  /* A member that runs alone has no effect. */
  :: d_step { HAS(running, self) -> running = (running == ALL -> running & ~(1 << self) : 0) }

  :: d_step {
       self == 0 && copy.generation == EMPTY && fault_count < FAULTS_MAX ->
       assign_disk(copy, disk[self])
     }
  :: d_step {
       self == 0 && CAN_FAIL(self) && copy.generation != EMPTY ->
       assign_disk(disk[self], copy);
       count_fault(self)
     }
  :: d_step {
       CAN_FAIL(self) ->
       clear_disk(disk[self]);
       count_fault(self)
     }

  :: d_step { CAN_FORM && self == 0 -> form_generation(1 << self) }
  :: d_step { CAN_FORM -> form_generation(ALL & ~(1 << self)) }
  :: d_step { running == 0 -> check_recovery((ALL & ~(1 << self)), 0) }
  :: d_step { running == 0 -> check_recovery((ALL & ~(1 << self)), (1 << left)) }
  :: d_step { running == 0 -> check_recovery((ALL & ~(1 << self)), (1 << right)) }
  :: d_step { running == 0 -> check_recovery(ALL, (1 << self)) }
  od
}

init {
  atomic {
    number[1] = 1;
    seed_rank[1] = 1;
    for (k : 0 .. N - 1) {
      disk[k].generation = 1;
      disk[k].store_generation = 1
    }
    run run_replica(0, 1, 2);
    run run_replica(1, 2, 0);
    run run_replica(2, 0, 1)
  }
}

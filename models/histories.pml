/*
 * The rule for giving up a disk's data (docs/histories.md), for three replicas, under
 * `recover`, `restore`, and a disk that is foreign, deployed again, or rolled back or restored with
 * a replica.toml of one address. A write that the newest history acknowledged stays on some disk, and
 * a directory that forms from all disks without an operator serves it.
 *
 * recovery.pml shows that a formation and an admission act as one step, which they are here. Every
 * write is applied, and its revision is the number of writes in its generation's log.
 *
 * Each of these variants must fail:
 *   UNCHECKED_JOIN      a replica joins any generation that has a leader
 *   UNCHECKED_FORMATION a participant accepts any source that ranks highest
 *   NO_NETWORK_ID       a foreign disk counts as one of this network
 *   NUMBER_AS_HISTORY   any higher generation number counts as an operator's choice
 *   SOUND_ORIGINS       a disk from `init` or `restore` counts as sound beside a log
 *   UNCONTESTED_HISTORY a history that one machine started alone replaces every earlier one
 *   JOIN_WITHOUT_THIRD  such a history admits a second replica without asking the third
 *   UNCONFIRMED_QUORUM  a replica withholds its disk for any voter, as one that was paused
 *   UNSUPERSEDED_FORK   it does so for a generation that its own entries supersede
 */

#define N 3
#define ALL 7
#ifndef GENERATIONS_MAX
#define GENERATIONS_MAX 5
#endif
#define WRITES_MAX 2
#define FAULTS_MAX 2
/* Generation 0 is an empty disk, and generation 1 belongs to another network. */
#define EMPTY 0
#define FOREIGN 1
#define FIRST 2
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))

byte parent[GENERATIONS_MAX + 1];
byte seed_revision[GENERATIONS_MAX + 1];
byte number[GENERATIONS_MAX + 1];
byte history[GENERATIONS_MAX + 1];
byte quorum_size[GENERATIONS_MAX + 1];
/* It was formed by a rolled-back machine or by excluded replicas, or descends from such a one. */
bool is_stale[GENERATIONS_MAX + 1];
/* Its history was started with one address, and has admitted no second replica. */
bool is_unconfirmed[GENERATIONS_MAX + 1];
byte last_generation = FIRST;
byte last_history = 1;
/* Of the operator's last command on the whole directory. */
byte newest_history = 1;

byte generation[N] = FIRST;
byte writes[N]; /* A set of bits. */
byte participants[N] = ALL;
byte origins;
byte running = ALL;
byte single_address; /* The machines whose replica.toml lists only themselves. */

/* They offer an empty disk, because a running generation may not replace their data. */
byte withheld;

byte acknowledged;
byte write_count;
byte fault_count;
byte faulty;

hidden byte k;
hidden byte best;
hidden byte walk;
hidden byte bound;
hidden byte group;
hidden byte bad_count;
hidden byte log_count;
hidden byte is_allowed;

#define REVISION(i) COUNT(writes[i])
#define IS_STOPPED(set) ((running & (set)) == 0)
#define IS_SINGLE(target) (is_stale[target] && quorum_size[target] == 1)
#define IS_CURRENT(i) (history[generation[i]] == newest_history && !is_stale[generation[i]])
#ifdef NO_NETWORK_ID
#define IS_FOREIGN(i) HAS(withheld, i)
#else
#define IS_FOREIGN(i) (generation[i] == FOREIGN || HAS(withheld, i))
#endif
#define HAS_LOG(i) (generation[i] != EMPTY && !IS_FOREIGN(i) && !HAS(origins, i))
#define RANK(i) (HAS_LOG(i) * (1 + history[generation[i]] * 32 + number[generation[i]] * 4 + \
                               REVISION(i)))
#ifdef NUMBER_AS_HISTORY
#define IS_CHOSEN(i, target) (number[generation[i]] < number[target])
#elif defined(UNCONTESTED_HISTORY)
#define IS_CHOSEN(i, target) (history[generation[i]] < history[target])
#else
#define IS_CHOSEN(i, target) (history[generation[i]] < history[target] && !is_unconfirmed[target])
#endif

/* Clears is_allowed unless `target`, whose log ends at `last_revision`, may replace disk i. */
inline check_replacement(i, target, last_revision) {
  walk = target;
  bound = last_revision;
  do
  :: walk != EMPTY && walk != generation[i] -> bound = seed_revision[walk]; walk = parent[walk]
  :: else -> break
  od;
  is_allowed = is_allowed && !IS_FOREIGN(i) &&
               (generation[i] == EMPTY || IS_CHOSEN(i, target) ||
                (walk != EMPTY && REVISION(i) <= bound))
}

inline copy_disk(i, source) {
  generation[i] = generation[source];
  writes[i] = writes[source];
  participants[i] = participants[source];
  origins = origins & ~(1 << i);
  running = running | (1 << i);
  faulty = (IS_CURRENT(i) -> faulty & ~(1 << i) : faulty)
}

inline find_source(set) {
  best = N;
  bad_count = 0;
  log_count = 0;
  for (k : 0 .. N - 1) {
    if
    :: HAS(set, k) ->
       best = (best == N || RANK(k) > RANK(best) -> k : best);
       log_count = log_count + HAS_LOG(k);
#ifdef SOUND_ORIGINS
       bad_count = bad_count + !(HAS_LOG(k) || HAS(origins, k))
#else
       bad_count = bad_count + !HAS_LOG(k)
#endif
    :: else
    fi
  }
  skip
}

inline start_generation(set, new_history, new_quorum_size, new_is_stale) {
  last_generation++;
  parent[last_generation] = generation[best];
  seed_revision[last_generation] = REVISION(best);
  number[last_generation] = number[generation[best]] + 1;
  history[last_generation] = new_history;
  quorum_size[last_generation] = new_quorum_size;
  is_stale[last_generation] = new_is_stale;
  is_unconfirmed[last_generation] =
      (new_history == history[generation[best]] -> is_unconfirmed[generation[best]] : new_is_stale);
  generation[best] = last_generation;
  for (k : 0 .. N - 1) {
    if
    :: HAS(set, k) && !IS_FOREIGN(k) -> copy_disk(k, best)
    :: else
    fi
  }
  skip
}

inline find_group(i) {
  group = 0;
  for (k : 0 .. N - 1) {
    group = group | ((HAS(running, k) && generation[k] == generation[i]) << k)
  }
  skip
}

#define CAN_FORM(set) (IS_STOPPED(set) && last_generation < GENERATIONS_MAX)
/* The disks that `recover` excluded count as faulty until they have joined. */
#define CAN_FAIL(i) (IS_STOPPED(1 << (i)) && fault_count < FAULTS_MAX)
#define KEPT_WRITES (writes[0] | writes[1] | writes[2])

inline damage_disk(i, new_generation) {
  fault_count++;
  faulty = faulty | (1 << i);
  generation[i] = new_generation;
  writes[i] = 0;
  participants[i] = ALL;
  origins = origins & ~(1 << i);
  withheld = withheld & ~(1 << i)
}

inline form_generation(set) {
  find_source(set);
  is_allowed = log_count > 0 && bad_count < 2 && participants[best] == (set);
#ifndef UNCHECKED_FORMATION
  for (k : 0 .. N - 1) {
    if
    :: HAS(set, k) && !IS_FOREIGN(k) -> check_replacement(k, generation[best], REVISION(best))
    :: else
    fi
  }
#endif
  if
  :: is_allowed ->
     assert((set) != ALL || (acknowledged & writes[best]) == acknowledged);
     start_generation(set, history[generation[best]], 2, is_stale[generation[best]])
  :: else
  fi
}

inline recover_directory(set) {
  find_source(set);
  if
  :: log_count > 0 ->
     last_history++;
     newest_history = last_history;
     acknowledged = writes[best];
     participants[best] = ALL;
     faulty = faulty | (ALL & ~(set));
     start_generation(set, newest_history, (COUNT(set) == 1 -> 1 : 2), false)
  :: else
  fi
}

inline join_generation(i, j) {
  find_group(j);
  is_allowed = COUNT(group) >= quorum_size[generation[j]];
#ifndef UNCHECKED_JOIN
  check_replacement(i, generation[j], WRITES_MAX);
#endif
#ifndef JOIN_WITHOUT_THIRD
  if
  :: IS_SINGLE(generation[j]) ->
     check_replacement(N - i - j, generation[j], WRITES_MAX);
     is_allowed = is_allowed && IS_STOPPED(1 << (N - i - j))
  :: else
  fi;
#endif
  if
  :: is_allowed ->
     for (k : 0 .. N - 1) {
       participants[k] = participants[k] | (HAS(group, k) << i)
     }
     copy_disk(i, j);
     quorum_size[generation[i]] = 2;
     is_unconfirmed[generation[i]] = false
  :: else
  fi
}

#ifdef UNCONFIRMED_QUORUM
#define HAS_CONFIRMED_QUORUM(j) true
#else
#define HAS_CONFIRMED_QUORUM(j) (COUNT(group) >= quorum_size[generation[j]])
#endif

#ifdef UNSUPERSEDED_FORK
#define SUPERSEDES(i, j) false
#else
#define SUPERSEDES(i, j) (IS_SINGLE(generation[j]) || !is_unconfirmed[generation[i]] && \
                          history[generation[i]] > history[generation[j]])
#endif

inline withhold_disk(i, j) {
  find_group(j);
  is_allowed = true;
  check_replacement(i, generation[j], WRITES_MAX);
  withheld = withheld | (!is_allowed && HAS_CONFIRMED_QUORUM(j) && !SUPERSEDES(i, j)) << i
}

/* Any replica with a log may report a leader: it may have been paused since it had one. */
#define MAY_WITHHOLD(i, j) (IS_STOPPED(1 << (i)) && HAS_LOG(i) && HAS_LOG(j))

proctype run_replica(byte self; byte left; byte right) {
end:
  do
  :: d_step {
       HAS(running, self) && write_count < WRITES_MAX ->
       find_group(self);
       if
       :: COUNT(group) >= quorum_size[generation[self]] ->
          for (k : 0 .. N - 1) {
            writes[k] = writes[k] | (HAS(group, k) << write_count)
          }
          acknowledged = (IS_CURRENT(self) -> writes[self] : acknowledged);
          write_count++
       :: else
       fi
     }
  :: d_step { HAS(running, self) -> running = running & ~(1 << self) }
  :: d_step {
       HAS(running, left) && HAS(running, right) && generation[left] == generation[right] &&
       !HAS(running, self) ->
       participants[left] = ALL & ~(1 << self);
       participants[right] = participants[left]
     }

  /* Faults. */
  :: d_step { CAN_FAIL(self) && faulty == 0 -> damage_disk(self, FOREIGN) }
  /* Only replica 0 can list itself alone. */
  :: d_step {
       self == 0 && CAN_FAIL(self) && faulty == 0 && fault_count == 0 ->
       damage_disk(self, FIRST);
       fault_count = FAULTS_MAX;
       single_address = 1 << self
     }
  /* It is deployed again from `init`, or restored from an empty backup. */
  :: d_step {
       CAN_FAIL(self) && (faulty & ~origins) == 0 ->
       damage_disk(self, FIRST);
       origins = origins | (1 << self)
     }

  /* Recovery. */
  :: d_step {
       HAS(single_address, self) && CAN_FORM(1 << self) ->
       best = self;
       start_generation(1 << self, history[generation[self]], 1, true)
     }
  /* The operator runs `restore` or `recover` there. */
  :: d_step {
       HAS(single_address, self) && CAN_FORM(1 << self) ->
       best = self;
       last_history++;
       start_generation(1 << self, last_history, 1, true)
     }
  :: d_step { HAS(single_address, self) -> single_address = 0 }
  :: d_step { IS_STOPPED(1 << self) && HAS(running, left) -> join_generation(self, left) }
  :: d_step { IS_STOPPED(1 << self) && HAS(running, right) -> join_generation(self, right) }
  :: d_step { MAY_WITHHOLD(self, left) -> withhold_disk(self, left) }
  :: d_step { MAY_WITHHOLD(self, right) -> withhold_disk(self, right) }
  :: d_step { HAS(withheld, self) -> withheld = withheld & ~(1 << self) }
  :: d_step { CAN_FORM(ALL & ~(1 << self)) -> form_generation(ALL & ~(1 << self)) }
  :: d_step { self == 0 && CAN_FORM(ALL) -> form_generation(ALL) }
  :: d_step { running == 0 && faulty == 0 && CAN_FORM(1 << self) -> recover_directory(1 << self) }
  :: d_step {
       running == 0 && CAN_FORM(ALL & ~(1 << self)) -> recover_directory(ALL & ~(1 << self))
     }
  od
}

/* Two origins may have replaced every copy. A formation must then wait. */
active proctype check_writes() {
end:
  atomic {
    COUNT(origins) < 2 && (KEPT_WRITES & acknowledged) != acknowledged ->
    assert((acknowledged & KEPT_WRITES) == acknowledged)
  }
}

init {
  atomic {
    number[FOREIGN] = 3;
    history[FOREIGN] = 2;
    number[FIRST] = 1;
    history[FIRST] = 1;
    quorum_size[FIRST] = 2;
    run run_replica(0, 1, 2);
    run run_replica(1, 2, 0);
    run run_replica(2, 0, 1)
  }
}

/*
 * The removal and return of absent replicas (docs/recovery.md): no acknowledged write is lost while
 * replicas crash at any step and at most a minority of disks at a time is wiped or rolled back, to
 * before or after any removal or return. Only the number of configurations is bounded.
 *
 * recovery.pml shows that a formation acts on offers that stood at one instant, so here they are
 * read in one step. A replica may be taken for absent at any time. A set has bit I for replica I.
 * resizing.pml covers changes of the replica count, which need five replicas.
 *
 * Each of these variants must fail:
 *   ANY_CONFIGURATION     a formation uses some participant's configuration, not the newest
 *   EARLY_PROMOTION       a returning replica votes before a quorum has stored its return
 *   PROMOTED_PARTICIPANT  the same, if the previous configuration had it as a participant
 *   UNCONFIRMED_REMOVAL   a replica stops being a participant before all have applied its removal
 *   ALL_PARTICIPANTS_VOTE a formation gives a vote to a replica that is leaving or returning
 *   INHERITED_REMOVAL     a generation changes the configuration before it has rewritten it
 *   SHRINKING_QUORUM      a commit needs a majority of the remaining voters only
 */

#ifndef N
#define N 3
#endif
#ifndef FIRST_REMOVABLE
#define FIRST_REMOVABLE VOTERS_MIN
#endif
#ifndef VERSIONS_MAX
#define VERSIONS_MAX 4
#endif
#define MAJORITY (N / 2 + 1)
#define ALL ((1 << N) - 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) & BIT(i)) != 0)
#define IS_SUBSET(set, superset) (((set) & ~(superset)) == 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* The committed configurations, by version. Version 0 stands for an empty disk. */
byte participants[VERSIONS_MAX + 2] = ALL;
byte initial_voters[VERSIONS_MAX + 2] = ALL;
byte last_version = 1;

/* The newest generation. A formation asserts that the previous one has lost its quorum. */
byte log_version = 1;
bool is_inherited;
byte voters = ALL;
byte running = ALL;
byte forming;
byte learner = N;
bool is_seed_current;
/* Running members that have not applied the last removals, and the members that those removed. */
byte outdated;
byte removed;

/* The disks that hold every acknowledged write. */
byte current = ALL;
byte disk_version[N] = 1;
byte faulty;

hidden byte k;
hidden byte newest;

#ifdef SHRINKING_QUORUM
#define QUORUM_SIZE (COUNT(voters) / 2 + 1)
#define VOTERS_MIN 1
#else
#define QUORUM_SIZE MAJORITY
#define VOTERS_MIN MAJORITY
#endif

#define IS_QUORUM(set) (COUNT(set) == QUORUM_SIZE && IS_SUBSET(set, running) && \
                        IS_SUBSET(set, voters | ((set & outdated) != 0 -> removed : 0)))
#define HAS_STORED(i) (i >= N || disk_version[i % N] == log_version)
#define STORED ((HAS_STORED(0) | HAS_STORED(1) << 1 | HAS_STORED(2) << 2 | HAS_STORED(3) << 3 | \
                 HAS_STORED(4) << 4) & running & voters)
#define MAY_CONFIGURE(set) (IS_QUORUM(set) && last_version <= VERSIONS_MAX)

#ifdef EARLY_PROMOTION
#define IS_RETURN_STORED true
#elif defined(PROMOTED_PARTICIPANT)
#define IS_RETURN_STORED (HAS(participants[log_version - 1], index) || COUNT(STORED) >= QUORUM_SIZE)
#else
/* An initial voter has been a participant since its last return was stored. */
#define IS_RETURN_STORED (HAS(initial_voters[log_version], index) || COUNT(STORED) >= QUORUM_SIZE)
#endif

#ifdef UNCONFIRMED_REMOVAL
#define IS_REMOVAL_STORED true
#elif defined(INHERITED_REMOVAL)
#define IS_REMOVAL_STORED (STORED == (running & voters))
#else
#define IS_REMOVAL_STORED (!is_inherited && STORED == (running & voters) && \
                           COUNT(STORED) >= QUORUM_SIZE)
#endif

#ifdef ALL_PARTICIPANTS_VOTE
#define INITIAL_VOTERS(version) participants[version]
#else
#define INITIAL_VOTERS(version) initial_voters[version]
#endif

/* The quorum elects its newest log, which then replicates a write to it. */
inline commit_write(quorum) {
  assert((current & quorum) != 0);
  current = quorum;
  is_seed_current = false
}

inline commit_configuration(quorum, new_participants, new_initial_voters) {
  commit_write(quorum);
  last_version++;
  participants[last_version] = new_participants;
  initial_voters[last_version] = new_initial_voters;
  log_version = last_version;
  is_inherited = false
}

inline try_formation(offering) {
  newest = 1;
  for (k : 0 .. N - 1) {
#ifdef ANY_CONFIGURATION
    newest = (HAS(offering, k) && disk_version[k] != 0 -> disk_version[k] : newest)
#else
    newest = (HAS(offering, k) && disk_version[k] > newest -> disk_version[k] : newest)
#endif
  }
  if
  :: IS_SUBSET(participants[newest], offering) ->
     assert((current & participants[newest]) != 0);
     assert(COUNT((running | forming) & (voters | removed)) < QUORUM_SIZE);
     log_version = newest;
     is_inherited = true;
     is_seed_current = true;
     voters = INITIAL_VOTERS(newest);
     forming = voters;
     running = 0;
     outdated = 0;
     removed = 0;
     learner = N
  :: else
  fi
}

/* The changes that the quorum `set` makes for replica `index`. */
proctype change_membership(byte set; byte index) {
end:
  do
  :: d_step {
       IS_QUORUM(set) && HAS(voters, index) && COUNT(voters) > VOTERS_MIN &&
       HAS(initial_voters[log_version], index) && index >= FIRST_REMOVABLE ->
       commit_write(set);
       voters = voters & ~BIT(index);
       removed = (removed | BIT(index)) & running;
       outdated = (removed != 0 -> running & voters : 0)
     }
  :: d_step {
       MAY_CONFIGURE(set) && (voters != initial_voters[log_version] || is_inherited) ->
       commit_configuration(set, participants[log_version], voters)
     }
  :: d_step {
       MAY_CONFIGURE(set) && IS_REMOVAL_STORED && learner != index &&
       HAS(participants[log_version] & ~initial_voters[log_version] & ~voters, index) ->
       commit_configuration(set, participants[log_version] & ~BIT(index),
                            initial_voters[log_version])
     }
  :: d_step {
       MAY_CONFIGURE(set) && !HAS(running, index) ->
       forming = forming & ~BIT(index);
       disk_version[index] = log_version;
       learner = index;
       commit_configuration(set, participants[log_version] | BIT(index),
                            initial_voters[log_version])
     }
  :: d_step {
       IS_QUORUM(set) && learner == index && IS_RETURN_STORED ->
       commit_write(set);
       learner = N;
       current = current | BIT(index);
       voters = voters | BIT(index);
       running = running | BIT(index)
     }
  /* It applies the log and stores the configuration. Then it serves, so its disk is repaired. */
  :: d_step {
       HAS(running & voters, index) ->
       disk_version[index] = log_version;
       outdated = outdated & ~BIT(index);
       faulty = (IS_QUORUM(set) && HAS(current, index) -> faulty & ~BIT(index) : faulty)
     }
  od
}

proctype run_replica_set(byte set) {
end:
  do
  :: d_step { IS_QUORUM(set) -> commit_write(set) }
  :: d_step { (set & (running | forming)) == 0 -> try_formation(set) }
  od
}

#define MAY_FAIL(i) (!HAS(running | forming, i) && learner != i && \
                     COUNT(faulty | BIT(i)) < MAJORITY)

proctype run_replica(byte self) {
end:
  do
  :: d_step {
       HAS(forming, self) ->
       forming = forming & ~BIT(self);
       running = running | BIT(self);
       disk_version[self] = log_version;
       current = current & ~BIT(self) | is_seed_current << self
     }

  /* A crash. */
  :: d_step {
       running = running & ~BIT(self);
       forming = forming & ~BIT(self);
       removed = removed & running;
       outdated = (removed != 0 -> outdated & running : 0);
       learner = (learner == self -> N : learner)
     }
  od
}

/* A disk may return to any configuration that was ever committed, even one that it never held. */
proctype roll_back_disk(byte index; byte version) {
end:
  do
  :: d_step {
       MAY_FAIL(index) && version <= last_version ->
       faulty = faulty | BIT(index);
       disk_version[index] = version;
       current = current & ~BIT(index)
     }
  od
}

init {
  byte set;
  byte index;
  byte version;
  atomic {
    for (index : 0 .. N - 1) {
      run run_replica(index);
      for (version : 0 .. VERSIONS_MAX + 1) {
        run roll_back_disk(index, version)
      }
    }
    for (set : 1 .. ALL) {
      run run_replica_set(set);
      if
      :: COUNT(set) >= VOTERS_MIN && COUNT(set) <= MAJORITY ->
         for (index : 0 .. N - 1) {
           run change_membership(set, index)
         }
      :: else
      fi
    }
  }
}

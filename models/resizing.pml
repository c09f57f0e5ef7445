/*
 * Changes of the replica count (docs/recovery.md), between 3 and 5, while replicas
 * crash, are removed as absent, and return. reconfiguration.pml checks the order of the steps of a
 * removal and a return, so here a membership change takes effect at once.
 *
 * One committed configuration, at any point of the history, is chosen as `old`. In each later state,
 * check_formations stops all replicas, and lets any set of them offer while `old` is the newest
 * configuration that they show: a disk that has a newer one must have been rolled back.
 * A set has bit I for replica I.
 *
 * Each of these variants must fail:
 *   MAJORITY_OF_ADDRESSES  a formation in an addition needs only a majority of peer_addresses
 *   RAISE_ON_A_MAJORITY    the count rises once a majority of the new count has the configuration
 *   LATE_ADDRESS_USE       a replica counts the added addresses only once the count has risen
 *   UNSTORED_REDUCTION     voters are removed before a majority has stored the lower count
 */

#define N 5
#define BIT(i) (1 << (i))
#define RANGE(count) (BIT(count) - 1)
#define HAS(set, i) (((set) & BIT(i)) != 0)
#define IS_SUBSET(set, superset) (((set) & ~(superset)) == 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAJORITY(count) ((count) / 2 + 1)

byte initial_count;
byte target;

/* The last committed configuration, and the running voters that have stored it or its lower count. */
byte count;
byte participants;
byte stored;
byte with_count;

/* The count for which etcd has voters, the placeholder included. It follows `count`. */
byte quorum_count;
byte voters;
byte running;
/* The replicas whose files outside data_dir say that the added addresses are in use. */
byte with_all_addresses;

/* old_count is 0 until it is chosen. */
byte old_count;
byte old_participants;
bool is_old_replaced;
/* The disks that have a newer configuration than `old`. */
byte newer;

hidden byte offering;
hidden byte faulty;

#define QUORUM_SIZE MAJORITY((COUNT(voters) > quorum_count -> COUNT(voters) : quorum_count))
#define HAS_QUORUM (COUNT(running) >= QUORUM_SIZE)
#define IS_ADDITION (target > initial_count)
#define ADDRESS_COUNT (IS_ADDITION -> target : initial_count)

#ifdef MAJORITY_OF_ADDRESSES
#define OFFER_COUNT_MIN MAJORITY(ADDRESS_COUNT)
#else
#define OFFER_COUNT_MIN (ADDRESS_COUNT - 1)
#endif

#ifdef RAISE_ON_A_MAJORITY
#define STORED_COUNT_MIN MAJORITY(target)
#else
#define STORED_COUNT_MIN (MAJORITY(target) + 1)
#endif

#ifdef LATE_ADDRESS_USE
#define USES_ADDED_ADDRESSES (count == target)
#else
#define USES_ADDED_ADDRESSES (!IS_SUBSET(participants, RANGE(initial_count)))
#endif

#ifdef UNSTORED_REDUCTION
#define IS_COUNT_STORED true
#else
#define IS_COUNT_STORED (COUNT(with_count) >= QUORUM_SIZE)
#endif

inline commit_configuration() {
  stored = 0;
  is_old_replaced = (old_count != 0)
}

inline store_configuration(index) {
  stored = stored | BIT(index);
  with_count = with_count | (quorum_count > count) << index;
  newer = newer | is_old_replaced << index;
  with_all_addresses = with_all_addresses | (IS_ADDITION && USES_ADDED_ADDRESSES) << index
}

/* The disks `current` have the last acknowledged write. */
inline check_formations(current) {
  offering = 1;
  do
  :: offering > RANGE(ADDRESS_COUNT) -> break
  :: else ->
     /* The disks that must be faulty for these offers to lack the last write. */
     faulty = offering & (newer | current & old_participants);
     if
     :: IS_SUBSET(old_participants, offering) &&
        (old_count == ADDRESS_COUNT || (old_participants & with_all_addresses) == 0 ||
         COUNT(offering) >= OFFER_COUNT_MIN) ->
        assert(COUNT(faulty) >= MAJORITY(count))
     :: else
     fi;
     /* The loss condition that `status` reports. */
     assert(COUNT(faulty) + COUNT(old_participants & ~offering) >= MAJORITY(old_count));
     offering++
  od
}

proctype run_replica(byte self) {
end:
  do
  :: d_step { HAS(running, self) -> store_configuration(self) }
  /* A crash. */
  :: d_step {
       HAS(running, self) ->
       running = running & ~BIT(self);
       stored = stored & running;
       with_count = with_count & running
     }
  :: d_step {
       HAS_QUORUM && HAS(voters, self) && (!HAS(running, self) || self >= count && self >= target) &&
       COUNT(voters) > MAJORITY(quorum_count) ->
       voters = voters & ~BIT(self);
       running = running & voters;
       with_count = with_count & running;
       commit_configuration()
     }
  :: d_step {
       HAS_QUORUM && HAS(participants & ~voters, self) && stored == running ->
       participants = participants & ~BIT(self);
       commit_configuration()
     }
  :: d_step {
       HAS_QUORUM && !HAS(participants, self) && (self < count || self < target) ->
       participants = participants | BIT(self);
       commit_configuration()
     }
  :: d_step {
       HAS_QUORUM && HAS(participants & ~running, self) && (self < count || self < target) &&
       COUNT(stored) >= QUORUM_SIZE ->
       voters = voters | BIT(self);
       running = running | BIT(self);
       store_configuration(self)
     }
  od
}

proctype commit_write(byte quorum) {
end:
  do
  :: d_step {
       old_count != 0 && IS_SUBSET(quorum, running) && COUNT(quorum) == QUORUM_SIZE ->
       check_formations(quorum);
       skip
     }
  od
}

init {
  byte index;
  atomic {
    if
    :: initial_count = 3
    :: initial_count = 5
    fi;
    if
    :: initial_count != 3 -> target = 3
    :: initial_count != 5 -> target = 5
    fi;
    count = initial_count;
    quorum_count = count;
    participants = RANGE(count);
    voters = participants;
    running = participants;
    for (index : 0 .. ADDRESS_COUNT - 1) {
      run run_replica(index)
    }
    for (index : 1 .. RANGE(ADDRESS_COUNT)) {
      run commit_write(index)
    }
  }
end:
  do
  :: d_step { old_count == 0 -> old_count = count; old_participants = participants }
  :: d_step {
       HAS_QUORUM && count != target &&
       IS_SUBSET(RANGE(target) & ~(IS_ADDITION -> RANGE(count) : 0), stored) &&
       (!IS_ADDITION || COUNT(stored) >= STORED_COUNT_MIN) ->
       count = target;
       quorum_count = (IS_ADDITION -> count : quorum_count);
       commit_configuration()
     }
  :: d_step {
       HAS_QUORUM && quorum_count > count && IS_COUNT_STORED ->
       quorum_count = count;
       with_count = 0
     }
  od
}

/*
 * Changes of the replica count (docs/recovery.md), between SMALL and LARGE, of 3 to 6, while replicas
 * crash, are removed as absent, and return as learners. With equal counts, only those happen.
 * reconfiguration.pml checks the order of the steps of a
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
 *   SHORT_LISTS_OF_ANY_AGE a replica drops the added addresses for a majority that lists none, even if
 *                          only its own disk holds the newest configuration
 *   ONE_SHORT_LIST         it drops them for one such replica
 * And with an even count, whose formation may lack one participant:
 *   ABSENCE_IN_ADDITION    it may also once an added replica participates (4 and 5)
 *   UNANNOUNCED_REDUCTION  the count falls before a configuration has forbidden that (5 and 6)
 *   RAISE_WITHOUT_VOTERS   the count rises to 6 with five voters (5 and 6)
 *   UNBOUNDED_REMOVAL      the participants shrink to a majority, so that none may be missing (6)
 */

#ifndef SMALL
#define SMALL 3
#define LARGE 5
#endif
#define BIT(i) (1 << (i))
#define RANGE(count) (BIT(count) - 1)
#define HAS(set, i) (((set) & BIT(i)) != 0)
#define IS_SUBSET(set, superset) (((set) & ~(superset)) == 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define MAJORITY(count) ((count) / 2 + 1)
#define FAULTY_MAX(count) (((count) - 1) / 2)
#define MISSING_MAX(count) (MAJORITY(count) - FAULTY_MAX(count) - 1)

byte initial_count;
byte target;

/* The last committed configuration, and the running voters that have stored it or its lower count. */
byte count;
byte participants;
bool needs_all;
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
bool old_needs_all;
bool is_old_replaced;
/* A machine that holds `old` may list no added address. */
bool is_old_before_addition;
/* The disks that have a newer configuration than `old`. */
byte newer;

hidden byte offering;
hidden byte faulty;
hidden byte short_lists;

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
#elif defined(RAISE_WITHOUT_VOTERS)
#define STORED_COUNT_MIN (MAJORITY(target) + 1)
#else
#define STORED_COUNT_MIN (2 * (MAJORITY(target) - 1))
#endif

#ifdef ABSENCE_IN_ADDITION
#define IS_OLD_SETTLED (!old_needs_all)
#else
#define IS_OLD_SETTLED (!old_needs_all && IS_SUBSET(old_participants, RANGE(old_count)))
#endif

#ifdef UNANNOUNCED_REDUCTION
#define NEEDS_ANNOUNCEMENT false
#else
#define NEEDS_ANNOUNCEMENT (target < count && MISSING_MAX(count) > 0)
#endif

#ifdef UNBOUNDED_REMOVAL
#define MAY_LEAVE(index) true
#else
#define MAY_LEAVE(index) (MISSING_MAX(count) == 0 || \
                          COUNT(participants & RANGE(count) & ~BIT(index)) > MAJORITY(count))
#endif

#ifdef LATE_ADDRESS_USE
#define USES_ADDED_ADDRESSES (count == target)
#else
#define USES_ADDED_ADDRESSES (!IS_SUBSET(participants, RANGE(initial_count)))
#endif

#ifdef SHORT_LISTS_OF_ANY_AGE
#define MAY_TRUST_SHORT_LISTS true
#else
#define MAY_TRUST_SHORT_LISTS is_old_before_addition
#endif

#ifdef ONE_SHORT_LIST
#define SHORT_LIST_COUNT_MIN 1
#else
#define SHORT_LIST_COUNT_MIN MAJORITY(old_count)
#endif

/* A formation takes the lower count from one disk, and drops the placeholder of the higher one. */
#define MAY_FORM_EARLY (MISSING_MAX(initial_count) > 0 && IS_SUBSET(participants, RANGE(count)))

#ifdef UNSTORED_REDUCTION
#define IS_COUNT_STORED true
#else
#define IS_COUNT_STORED (COUNT(with_count) >= QUORUM_SIZE || MAY_FORM_EARLY)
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
     :: COUNT(old_participants & ~offering) <= (IS_OLD_SETTLED -> MISSING_MAX(old_count) : 0) &&
        (old_count == ADDRESS_COUNT || (old_participants & with_all_addresses) == 0 ||
         COUNT(offering) >= OFFER_COUNT_MIN) ->
        assert(COUNT(faulty) > FAULTY_MAX(count))
     :: else
     fi;
     /* The machines `short_lists` are rolled back, with replica.toml, to before the addition. A
      * participant that has used the added addresses then takes its own list for outdated. */
     short_lists = 1;
     do
     :: short_lists > RANGE(old_count) || old_count == ADDRESS_COUNT || offering != old_participants ||
        !MAY_TRUST_SHORT_LISTS -> break
     :: else ->
        assert(COUNT(short_lists) < SHORT_LIST_COUNT_MIN ||
               (offering & with_all_addresses & ~short_lists) == 0 ||
               COUNT(short_lists | faulty) > FAULTY_MAX(count));
        short_lists++
     od;
     /* The loss condition that `status` reports. */
     assert(COUNT(faulty) + COUNT(old_participants & ~offering) >= MAJORITY(old_count) ||
            old_needs_all);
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
       HAS_QUORUM && HAS(participants & ~voters, self) && stored == running && MAY_LEAVE(self) ->
       participants = participants & ~BIT(self);
       assert(COUNT(participants) >= MAJORITY(count) + MISSING_MAX(count));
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
#ifndef ONLY_REDUCTION
    :: initial_count = SMALL; target = LARGE
#endif
#ifndef ONLY_ADDITION
    :: initial_count = LARGE; target = SMALL
#endif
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
  :: d_step {
       old_count == 0 ->
       old_count = count;
       old_participants = participants;
       old_needs_all = needs_all;
       is_old_before_addition = IS_ADDITION && with_all_addresses == 0 && !USES_ADDED_ADDRESSES
     }
  /* The operator may also cancel the reduction. */
  :: d_step { HAS_QUORUM && NEEDS_ANNOUNCEMENT -> needs_all = !needs_all; commit_configuration() }
  :: d_step {
       HAS_QUORUM && count != target &&
       IS_SUBSET(RANGE(target) & ~(IS_ADDITION -> RANGE(count) : 0), stored) &&
       (!IS_ADDITION || COUNT(stored) >= STORED_COUNT_MIN) &&
       (!NEEDS_ANNOUNCEMENT || needs_all && COUNT(stored) >= MAJORITY(count)) ->
       /* etcd's quorum stays as it is, so the voters must suffice for the new count. */
       assert(QUORUM_SIZE >= MAJORITY(target));
       count = target;
       needs_all = false;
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

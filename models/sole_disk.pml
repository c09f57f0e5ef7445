/*
 * At a replica count of 1, up to four replicas vote while the count changes. A formation without an
 * operator may proceed with one empty disk among its participants, unless that is the first one's.
 * It has an acknowledged write whichever disk is empty, and waits or has it if any two participants'
 * disks are. Each replica stores the configuration at its own pace. A set has bit I for replica I.
 *
 * Each of these variants must fail:
 *   ANY_LAST_VOTER   another replica than 0 may become the only voter
 *   EMPTY_FIRST_DISK the formation proceeds although the first participant's disk is empty
 *   TWO_EMPTY_DISKS  it proceeds with two empty disks
 */

#define N 4
#define ALL 15
#define VERSIONS_MAX 4
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) & BIT(i)) != 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define FIRST_OF(set) ((set) & -(set))

byte voters;
byte participants[VERSIONS_MAX + 1];
byte version;
byte stored[N];
/* The disks with the write, or 0 before it. */
byte holders;

hidden byte k;
hidden byte newest;
hidden byte empty_participants;

#define IS_STORED(i) (stored[i] == version)
#define INFORMED (IS_STORED(0) | IS_STORED(1) << 1 | IS_STORED(2) << 2 | IS_STORED(3) << 3)
#define IS_QUORUM(set) (((set) & ~voters) == 0 && 2 * COUNT(set) > COUNT(voters))

#ifdef ANY_LAST_VOTER
#define MAY_REMAIN(set) ((set) != 0)
#else
#define MAY_REMAIN(set) ((set) == BIT(0) || COUNT(set) > 1)
#endif

#ifdef EMPTY_FIRST_DISK
#define IS_LOSS_VISIBLE (COUNT(empty_participants) > 1 || empty_participants == participants[newest])
#elif defined(TWO_EMPTY_DISKS)
#define IS_LOSS_VISIBLE ((empty_participants & FIRST_OF(participants[newest])) != 0)
#else
#define IS_LOSS_VISIBLE (COUNT(empty_participants) > 1 || \
                         (empty_participants & FIRST_OF(participants[newest])) != 0)
#endif

/* A quorum that commits an entry has every earlier one. */
inline commit_entry() {
  holders = (holders != 0 -> holders | set : 0)
}

inline write_configuration(new_participants) {
  commit_entry();
  participants[version + 1] = new_participants;
  version++
}

/* Each process stands for one set of replicas: as a quorum, or as the empty disks. */
proctype run_set(byte set) {
  byte index;
end:
  do
  :: d_step { IS_QUORUM(set) && holders == 0 -> holders = set }
  :: atomic {
       IS_QUORUM(set) ->
       select (index : 0 .. N - 1);
       if
       :: !HAS(voters, index) && version < VERSIONS_MAX ->
          /* The admitted learner deletes its log. */
          write_configuration(participants[version] | BIT(index));
          holders = holders & ~BIT(index)
       :: HAS(participants[version] & ~voters, index) && IS_QUORUM(INFORMED & voters) &&
          IS_STORED(index) ->
          commit_entry();
          voters = voters | BIT(index)
       :: HAS(voters, index) && MAY_REMAIN(voters & ~BIT(index)) && version < VERSIONS_MAX ->
          commit_entry();
          voters = voters & ~BIT(index);
          participants[version + 1] = participants[version];
          version++
       :: HAS(participants[version] & ~voters, index) && (set & ~INFORMED) == 0 &&
          version < VERSIONS_MAX ->
          write_configuration(participants[version] & ~BIT(index))
       :: HAS(participants[version], index) -> stored[index] = version
       :: skip
       fi;
       index = 0
     }
  :: d_step {
       holders != 0 && (COUNT(set) == 1 || COUNT(set) == 2 && (set & ~participants[version]) == 0) ->
       newest = 0;
       for (k : 0 .. N - 1) {
         newest = (!HAS(set, k) && stored[k] > newest -> stored[k] : newest)
       }
       empty_participants = participants[newest] & set;
       assert((holders & participants[newest] & ~set) != 0 || IS_LOSS_VISIBLE)
     }
  od
}

init {
  atomic {
    if
    :: voters = BIT(0)
    :: voters = 7
    fi;
    participants[0] = voters;
    for (k : 1 .. ALL) {
      run run_set(k)
    }
  }
}

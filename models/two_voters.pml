/*
 * Between one replica and three, etcd has two voters (docs/recovery.md). Replica 0 may then stop its
 * member and make itself the only participant, because no entry can be committed without it.
 *
 * The replica count is 1 throughout. A member applies the committed log at its own pace, and its
 * supervisor reads the member list and the configuration in separate steps. A promotion that a voter
 * has decided may reach the log at any later time. A set has bit I for replica I.
 *
 * Each of these variants must fail:
 *   IGNORED_PROMOTION      it ignores a learner that its stored configuration lets others promote
 *   UNSTORED_CONFIGURATION it does not check that the applied configuration is the stored one
 *   ANY_VOTER_COUNT        it acts with three voters
 */

#define ENTRIES_MAX 7
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) & BIT(i)) != 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

/* The state after each committed entry. A learner's id is the index of the entry that added it. */
byte voters[ENTRIES_MAX + 1];
byte learner[ENTRIES_MAX + 1];
byte promoted[ENTRIES_MAX + 1];
/* The index of the last configuration. */
byte version[ENTRIES_MAX + 1];
byte last;
byte learner_index;
byte decided_promotion;

/* Of replica 0. The others are taken to store each configuration at once. */
byte applied;
byte stored;
bool is_alone;

#define OTHER_COUNT COUNT(voters[last] & ~1)
#define IS_QUORUM(count) (2 * (count) > COUNT(voters[last]))
#define CAN_COMMIT (last < ENTRIES_MAX && !is_alone)

inline append_entry() {
  last++;
  voters[last] = voters[last - 1];
  learner[last] = learner[last - 1];
  promoted[last] = promoted[last - 1];
  version[last] = version[last - 1]
}

proctype change_membership(byte index) {
end:
  do
  :: d_step {
       CAN_COMMIT && learner[last] == 0 && !HAS(voters[last], index) ->
       append_entry();
       learner[last] = last;
       learner_index = index
     }
  :: d_step {
       CAN_COMMIT && HAS(voters[last], index) ->
       append_entry();
       voters[last] = voters[last] & ~BIT(index)
     }
  od
}

active proctype promote_learner() {
end:
  do
  :: d_step {
       CAN_COMMIT && learner[last] != 0 && promoted[last] != learner[last] ->
       append_entry();
       promoted[last] = learner[last];
       version[last] = last
     }
  :: d_step {
       learner[last] != 0 && promoted[last] == learner[last] &&
       IS_QUORUM(OTHER_COUNT + (stored == version[last])) ->
       decided_promotion = learner[last]
     }
  /* Replica 0 may have acknowledged it just before it stopped. */
  :: d_step {
       last < ENTRIES_MAX && learner[last] != 0 && decided_promotion == learner[last] ->
       append_entry();
       learner[last] = 0;
       voters[last] = voters[last] | BIT(learner_index)
     }
  :: d_step { CAN_COMMIT && learner[last] != 0 -> append_entry(); learner[last] = 0 }
  :: d_step { applied < last && !is_alone -> applied++ }
  :: is_alone && IS_QUORUM(OTHER_COUNT) -> assert(!is_alone)
  od
}

#ifdef IGNORED_PROMOTION
#define MAY_GAIN_VOTER(index) false
#else
#define MAY_GAIN_VOTER(index) (learner[index] != 0 && learner[index] == promoted[applied])
#endif

#ifdef UNSTORED_CONFIGURATION
#define IS_STORED true
#else
#define IS_STORED (version[applied] == stored)
#endif

#ifdef ANY_VOTER_COUNT
#define VOTERS_MAX 3
#else
#define VOTERS_MAX 2
#endif

proctype supervise_first_replica() {
  byte listed;
  do
  :: stored = version[applied]
  :: listed = applied;
     if
     :: d_step {
          COUNT(voters[listed]) <= VOTERS_MAX && !MAY_GAIN_VOTER(listed) && IS_STORED ->
          is_alone = true
        }
        break
     :: listed = 0
     fi
  od
}

init {
  atomic {
    if
    :: voters[0] = 1
    :: voters[0] = 7
    fi;
    run change_membership(1);
    run change_membership(2);
    run change_membership(3);
    run supervise_first_replica()
  }
}

/*
 * The first formation after an upgrade, from five disks of which at most two are empty or foreign.
 * An earlier version stored no network id, so a foreign disk may have any history number and
 * configuration. A formation uses neither its log nor its configuration. One takes place if no disk
 * is foreign, although a minority may predate a `restore`. A set has bit I for replica I.
 *
 * Each of these variants must fail:
 *   TRUSTED_NUMBERS       the highest history number wins, also without a network id
 *   TRUSTED_CONFIGURATION only the source is checked, not the disk with the newest configuration
 *   PARTICIPANTS_OBJECT   only a participant's unrelated entries block a plan
 *   MINORITY_PROVES       two disks that share a generation prove their network
 *   NO_MAJORITY_EXCEPTION a majority that shares a generation does not
 */

#define N 5
#define ALL 31
#define MAJORITY 3
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* The disks of one set share a generation, and those of different sets share none. */
byte current;
byte outdated;
byte foreign;
byte wiped;
byte reachable;
/* Of the foreign disks, whose history number is the highest. A lower one never wins. */
byte foreign_participants;
byte foreign_count;

#ifdef MINORITY_PROVES
#define PROVING_COUNT 2
#elif defined(NO_MAJORITY_EXCEPTION)
#define PROVING_COUNT (N + 1)
#else
#define PROVING_COUNT MAJORITY
#endif

#ifdef TRUSTED_NUMBERS
#define OBJECTORS 0
#elif defined(PARTICIPANTS_OBJECT)
#define OBJECTORS participants
#else
#define OBJECTORS ALL
#endif

/* Whether find_unrelated_replica finds none for a disk of `set`. */
#define IS_UNOPPOSED(set) (COUNT((set) & reachable) >= PROVING_COUNT || \
                           (OBJECTORS & reachable & ~(set) & ~wiped) == 0)

#ifdef TRUSTED_CONFIGURATION
#define IS_OWNER_UNOPPOSED true
#else
#define IS_OWNER_UNOPPOSED IS_UNOPPOSED(owner)
#endif

#define NEWEST_OF(set) (foreign & (set) -> foreign : (current & (set) -> current : outdated))

active proctype form_generation() {
  byte index;
  byte owner;
  byte source;
  byte participants;
  bool is_formed;
  for (index : 0 .. N - 1) {
    if
    :: current = current | 1 << index
    :: outdated = outdated | 1 << index
    :: foreign = foreign | 1 << index
    :: wiped = wiped | 1 << index
    fi;
    if
    :: reachable = reachable | 1 << index
    :: skip
    fi
  }
  if
  :: COUNT(current) < MAJORITY -> goto end
  :: else
  fi;
  if
  :: foreign_count = 1; foreign_participants = 1
  :: foreign_count = 3; select (foreign_participants : 3 .. 7)
  :: foreign_count = 5; select (foreign_participants : 7 .. ALL)
  fi;
  if
  :: 2 * COUNT(foreign_participants) > foreign_count ->
     owner = NEWEST_OF(reachable);
     participants = (owner == foreign -> foreign_participants : ALL);
     source = NEWEST_OF(participants);
     is_formed = (participants & ~reachable) == 0 && (participants & ~wiped) != 0 &&
                 !(owner == foreign && foreign_count < N && COUNT(ALL & ~reachable) > 1) &&
                 IS_UNOPPOSED(source) && IS_OWNER_UNOPPOSED;
     assert(!is_formed || source == current && owner == current);
     assert(is_formed || reachable != ALL || foreign != 0)
  :: else
  fi;
end:
}

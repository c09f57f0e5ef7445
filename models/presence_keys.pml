/* Who can decrypt a presence record (docs/presence.md).

   A key is a pair (version, step). Its holder can derive every later step of the same version.
   A grant of access advances the step, and a revocation the version. The owner learns of a change
   from a reply, which may be lost, and adopts the key at any later time. Watchers are modified
   clients: they store every record and key, and ask the directory and the owner for any version.
   Once, a change may time out: the owner then draws a local key, which the directory lacks.

   The property: a watcher decrypts only a presence that was first published while it had access,
   or before the command of the revocation had ended.

   Weakened variants:
     UNCHANGED_KEY_ON_GRANT   a grant leaves the key as it is
     HASHED_REVOCATION        a revocation advances only the step
     DIRECTORY_GIVES_OLD_KEY  the directory ignores the version of the latest grant
     OWNER_GIVES_OLD_KEY      the owner ignores when the watcher's access began
     PRESENCE_BEFORE_KEY      a new presence is published while the adoption of a key is deferred
     UNPROVEN_STEP            the owner advances its key for a grant whose outcome it does not know
     UNCHANGED_KEY_ON_TIMEOUT the owner keeps its key when a revocation times out
     REPEATED_PROOF           the owner accepts several proofs between two replies */
#define WATCHERS 2
#define CHANGES_MAX 4
#define STEP_MAX 2
#define STEPS (STEP_MAX + 1)
#define LOCAL_KEY ((CHANGES_MAX + 1) * STEPS + STEP_MAX)
#define KEYS (LOCAL_KEY + 1)
#define VERSION(key) ((key) / STEPS)
#define BIT(watcher) (1 << (watcher))

/* The directory. */
byte change_count, current_key, grant_key, access = 1, unreported_revocations;
/* The owner: the directory's state in its last reply, and the key that it publishes under. */
byte known_key, known_access = 1, adopted_key;
bool has_accepted_proof, has_timed_out;
/* For each key that the owner has adopted, the watchers to which it may give that key. */
byte recipients[KEYS];
/* For each key, the watchers that can derive it, and those that must not read one of its records. */
byte holders[KEYS], excluded[KEYS];

inline give_key(watcher, first) {
  key = first;
  do
  :: holders[key] = holders[key] | BIT(watcher);
     if
     :: key % STEPS == STEP_MAX -> break
     :: else -> key++
     fi
  od
}

inline draw_fresh_key() { current_key = (VERSION(current_key) + 1) * STEPS }

inline advance_key() {
  if
  :: current_key % STEPS == STEP_MAX -> draw_fresh_key()
  :: else -> current_key++
  fi
}

inline publish_presence() {
  excluded[adopted_key] = excluded[adopted_key] | (3 & ~(access | unreported_revocations))
}

active proctype network() {
  byte watcher, key, version;
  recipients[0] = 1;
end:
  do
  :: atomic {
       select(watcher : 0 .. WATCHERS - 1);
       if
       :: change_count < CHANGES_MAX && !(access & BIT(watcher)) ->
          change_count++;
          access = access | BIT(watcher);
#ifndef UNCHANGED_KEY_ON_GRANT
          advance_key();
#endif
          grant_key = current_key
       :: change_count < CHANGES_MAX && (access & BIT(watcher)) ->
          change_count++;
          access = access & ~BIT(watcher);
          unreported_revocations = unreported_revocations | BIT(watcher);
#ifdef HASHED_REVOCATION
          advance_key()
#else
          draw_fresh_key()
#endif
       :: access & BIT(watcher) -> /* get_access */
          select(version : 0 .. CHANGES_MAX);
          if
          :: version == VERSION(grant_key) -> give_key(watcher, grant_key)
#ifdef DIRECTORY_GIVES_OLD_KEY
          :: version < VERSION(grant_key) -> give_key(watcher, version * STEPS)
#endif
          :: version > VERSION(grant_key) && version <= VERSION(current_key) ->
             give_key(watcher, version * STEPS)
          :: else
          fi
       :: known_access & BIT(watcher) -> /* A key request to the owner. */
          select(version : 0 .. KEYS - 1);
          if
#ifdef OWNER_GIVES_OLD_KEY
          :: recipients[version] != 0 -> give_key(watcher, version)
#else
          :: recipients[version] & BIT(watcher) -> give_key(watcher, version)
#endif
          :: else
          fi
       /* A watcher that the owner does not know proves that it holds a later step. */
       :: !(known_access & BIT(watcher)) && known_key % STEPS < STEP_MAX && !has_accepted_proof ->
#ifndef REPEATED_PROOF
          has_accepted_proof = true;
#endif
          if
#ifdef UNPROVEN_STEP
          :: known_key++
#else
          :: holders[known_key + 1] & BIT(watcher) -> known_key++
          :: else
#endif
          fi
       :: known_key = current_key; /* A reply. */
          known_access = access;
          has_accepted_proof = false;
          unreported_revocations = 0
       :: !has_timed_out && unreported_revocations != 0 ->
          has_timed_out = true;
#ifndef UNCHANGED_KEY_ON_TIMEOUT
          known_key = LOCAL_KEY;
#endif
          known_access = known_access & ~unreported_revocations;
          unreported_revocations = 0
       :: adopted_key = known_key;
          recipients[adopted_key] = known_access;
          publish_presence()
#ifdef PRESENCE_BEFORE_KEY
       :: publish_presence()
#endif
       fi;
       for (key : 0 .. KEYS - 1) {
         assert((holders[key] & excluded[key]) == 0)
       }
       watcher = 0; key = 0; version = 0
     }
  od
}

/*
 * Formations that start from a store (docs/recovery.md), for three replicas: after `import` into any
 * of them, and `restore` on any of them. At most one disk at a time is wiped, deployed again or
 * loses its store or its log. The import is lost by no formation while its disk exists, and by no
 * fault once the directory has served. A restore takes effect exactly if a majority had it.
 *
 * All replicas take part in each formation, and stop between any two steps. Data is a set of bits.
 *
 * Each of these variants must fail:
 *   UNCOPIED_STORE     a generation starts from a store that only a minority has
 *   MISSING_IMPORT     an origin's revision is not compared with the newest store
 *   IGNORED_STORE      only a log shows that a replica has missed a restore
 *   PREVAILING_RESTORE one restored disk outranks the logs
 */

#define N 3
#define IMPORT 1
#define WRITE 2
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) & BIT(i)) != 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))

/* Sets of replicas. */
byte with_log;
byte with_store = 7;
/* Their stores have followed a log. */
byte followers;
byte origins = 7;
/* Origins by what wrote them, and those that have accepted a first formation. */
byte imported;
byte restored;
byte accepted;
byte faulty;

byte log[N];
byte store[N];
/* What each disk of the directory must keep. */
byte expected;
bool has_restored;

hidden byte k;
hidden byte data;
hidden byte newest_store;
hidden byte copies;
hidden byte replaced;
hidden byte uses_log;

#ifdef IGNORED_STORE
#define WITH_HISTORY with_log
#else
#define WITH_HISTORY (with_log | followers)
#endif

#define IS_RESTORE_MISSED (COUNT(restored) >= 2 && WITH_HISTORY != 0)

#ifdef UNCOPIED_STORE
#define COPY_COUNT_MIN 1
#else
#define COPY_COUNT_MIN 2
#endif

#ifdef MISSING_IMPORT
#define IS_IMPORT_MISSING false
#else
#define IS_IMPORT_MISSING ((imported | restored) != 0 && newest_store == 0)
#endif

#ifdef PREVAILING_RESTORE
#define USES_LOG (with_log != 0 && restored == 0)
#else
#define USES_LOG (with_log != 0)
#endif

inline clear_log(i) {
  with_log = with_log & ~BIT(i);
  origins = origins & ~BIT(i);
  imported = imported & origins;
  restored = restored & origins;
  accepted = accepted & origins;
  log[i] = 0
}

inline clear_store(i) {
  with_store = with_store & ~BIT(i);
  followers = followers & with_store;
  store[i] = 0
}

inline install_origin(i, contents) {
  clear_log(i);
  clear_store(i);
  origins = origins | BIT(i);
  with_store = with_store | BIT(i);
  store[i] = contents
}

/* The replicas `voters` install the seed, and acknowledge an entry. The third may miss that. */
inline try_formation(voters, entry) {
  newest_store = store[0] | store[1] | store[2];
  uses_log = USES_LOG;
  data = (uses_log -> log[0] | log[1] | log[2] | newest_store : newest_store);
  copies = 0;
  for (k : 0 .. N - 1) {
    copies = copies | (HAS(with_store, k) && store[k] == newest_store) << k
  }
  replaced = (with_log != 0 -> restored : 0) |
             ((with_log | followers) != 0 -> origins & ~restored & ~accepted : 0);
  if
  :: !IS_RESTORE_MISSED &&
     COUNT(7 & ~(with_log | origins) | replaced) < 2 && with_store != 0 &&
     (uses_log || !IS_IMPORT_MISSING && COUNT(copies) >= COPY_COUNT_MIN) &&
     (!uses_log || (newest_store & IMPORT) == (data & IMPORT)) ->
     expected = (COUNT(restored) >= 2 -> IMPORT : expected) | (imported != 0 -> IMPORT : 0);
     assert((expected & data) == expected && (COUNT(restored) < 2 || data == IMPORT));
     accepted = (uses_log -> accepted : origins);
     /* The history has run, so a restored origin that missed this formation is like any other. */
     restored = (uses_log -> restored : 0);
     expected = data | entry;
     for (k : 0 .. N - 1) {
       if
       :: HAS(voters, k) -> clear_log(k); with_log = with_log | BIT(k); log[k] = expected
       :: else
       fi
     }
     skip
  :: else
  fi
}

#define MAY_FAIL(i) ((faulty & ~BIT(i)) == 0)

proctype run_replica(byte self; byte source) {
end:
  do
  :: d_step { try_formation(7 & ~BIT(self), 0) }
  :: d_step { try_formation(7 & ~BIT(self), WRITE) }
  /* A download. */
  :: d_step {
       HAS(with_store, source) && store[source] >= store[self] && !IS_RESTORE_MISSED &&
       (!HAS(restored, source) || with_log == 0) ->
       with_store = with_store | BIT(self);
       followers = followers & ~BIT(self) | HAS(followers, source) << self;
       store[self] = store[source]
     }
  /* It applies its log and serves. */
  :: d_step {
       HAS(with_log & with_store, self) && log[self] == expected &&
       (store[self] & IMPORT) == (expected & IMPORT) ->
       store[self] = log[self];
       followers = followers | BIT(self);
       faulty = faulty & ~BIT(self)
     }

  /* Faults. */
  :: d_step { MAY_FAIL(self) -> faulty = BIT(self); clear_log(self) }
  :: d_step { MAY_FAIL(self) -> faulty = BIT(self); clear_store(self) }
  :: d_step { MAY_FAIL(self) -> faulty = BIT(self); install_origin(self, 0) }
  od
}

/* The backup has the import and no write. A restore of one replica is that disk's fault. */
proctype restore_backup(byte set) {
end:
  d_step {
    !has_restored && HAS(expected, 0) && faulty == 0 ->
    has_restored = true;
    faulty = (COUNT(set) == 1 -> set : 7 & ~set);
    for (k : 0 .. N - 1) {
      if
      :: HAS(set, k) -> install_origin(k, IMPORT)
      :: else
      fi
    }
    restored = set
  }
}

/* No log holds the import. */
active proctype check_import() {
end:
  atomic {
    (expected & IMPORT & ~(store[0] | store[1] | store[2])) != 0 -> assert((expected & IMPORT) == 0)
  }
}

init {
  byte set;
  atomic {
    select (imported : 0 .. 7);
    for (set : 0 .. N - 1) {
      store[set] = HAS(imported, set);
      run run_replica(set, (set + 1) % N)
    }
    for (set : 1 .. 7) {
      run restore_backup(set)
    }
  }
}

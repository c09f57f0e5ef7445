/*
 * A device whose state directory is rolled back without the directory (docs/witnesses.md). The
 * witnesses hear of each `invisible`, from the directory or from the device.
 *   - A restarted device never shows a user whose last choice was `invisible`.
 *   - A device that was not rolled back keeps a visible choice.
 *
 * Each of these variants must fail:
 *   NO_VERSION_CHECK   a confirmation ignores the invisibility version
 *   EPOCH_ONLY         the version does not count the changes of one process
 *   UNCOUNTED_RETURN   a change back from `invisible` keeps the version
 */

#define STEP_COUNT 8
#define FIRST_VERSION (process * 16 + 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define STATED_VERSION (is_stored_invisible -> MAX(stored_version, FIRST_VERSION) : stored_version)

byte process, stored_version, snapshot_version, witnessed_version;
bool is_stored_invisible, is_snapshot_invisible, is_chosen_invisible, was_rolled_back;

inline advance_version() {
#ifdef EPOCH_ONLY
  stored_version = FIRST_VERSION
#else
  stored_version = MAX(stored_version + 1, FIRST_VERSION)
#endif
}

inline restart_device() {
  process++;
#ifndef NO_VERSION_CHECK
  if
  :: witnessed_version > STATED_VERSION -> is_stored_invisible = true; advance_version()
  :: else
  fi;
#endif
  if
  :: STATED_VERSION % 16 != 0 -> witnessed_version = MAX(witnessed_version, STATED_VERSION)
  :: else
  fi;
  assert(is_stored_invisible || !is_chosen_invisible);
  assert(was_rolled_back || is_stored_invisible == is_chosen_invisible)
}

active proctype run_device() {
  byte step;
  for (step : 1 .. STEP_COUNT) {
    if
    :: is_chosen_invisible = true; is_stored_invisible = true; advance_version();
       witnessed_version = MAX(witnessed_version, stored_version)
    :: is_chosen_invisible = false;
       stored_version = MAX(stored_version, process * 16);
#ifndef UNCOUNTED_RETURN
       if
       :: is_stored_invisible -> advance_version()
       :: else
       fi;
#endif
       is_stored_invisible = false
    :: snapshot_version = stored_version; is_snapshot_invisible = is_stored_invisible
    :: restart_device()
    :: stored_version = snapshot_version; is_stored_invisible = is_snapshot_invisible;
       was_rolled_back = true; restart_device()
    fi
  }
}

/*
 * An `invisible` that has reached only the witnesses, who report it to the directory
 * (journal/decisions/rolled-back-privacy.md). One login. A version is 8 * process + count.
 *   - Once the report has been applied, a rolled-back device that resumes stays invisible.
 *   - A report never leaves the account invisible beside a running device that has chosen to be
 *     visible, and has nothing left to store.
 *
 * Each of these variants must fail:
 *   NO_REPORT           the witnesses keep the choice to themselves
 *   NO_VISIBLE_VERSION  the account keeps no version of a visible choice
 *   IGNORED_RESUME      a report applies although a later process has resumed
 */

#define STEP_COUNT 7
#ifdef IGNORED_RESUME
#define IS_OF_LATEST_PROCESS true
#else
#define IS_OF_LATEST_PROCESS (witnessed_version / 8 >= resumed_process)
#endif

byte process, resumed_process, version, snapshot_version, account_version, witnessed_version;
bool is_invisible, is_snapshot_invisible, is_account_invisible, is_chosen_invisible;
bool is_unstored, was_rolled_back, is_reported = true;

inline resume_device() {
  process++;
  resumed_process = process;
  if
  :: version < account_version && is_account_invisible -> is_invisible = true
  :: else
  fi;
  is_unstored = is_invisible != is_account_invisible
}

inline choose_presence(value) {
  version = (version / 8 == process -> version + 1 : 8 * process + 1);
  is_invisible = value;
  is_chosen_invisible = value;
  is_unstored = true
}

active proctype run_network() {
  byte step;
  for (step : 1 .. STEP_COUNT) {
    if
    :: !is_invisible -> choose_presence(true); witnessed_version = version; is_reported = false
    :: is_invisible -> choose_presence(false)
    :: is_unstored ->
       is_unstored = false; is_account_invisible = is_invisible;
#ifdef NO_VISIBLE_VERSION
       account_version = (is_invisible -> version : 0)
#else
       account_version = version
#endif
    :: /* A report may be repeated at any time. */
       is_reported = true;
#ifndef NO_REPORT
       if
       :: witnessed_version > account_version && IS_OF_LATEST_PROCESS ->
          is_account_invisible = true; account_version = witnessed_version
       :: else
       fi
#endif
    :: snapshot_version = version; is_snapshot_invisible = is_invisible
    :: (is_reported || !is_invisible) && !was_rolled_back -> resume_device()
    :: is_reported && !was_rolled_back ->
       version = snapshot_version; is_invisible = is_snapshot_invisible; was_rolled_back = true;
       resume_device();
       assert(is_invisible || !is_chosen_invisible)
    fi;
    assert(was_rolled_back || is_invisible || is_unstored || !is_account_invisible)
  }
}

# Record scopes

**Problem.** Six places erased a user's data from a device, each with its own trigger and its own list of records. Outside testers found five ways in which data outlasted its user:
[a temporary file](../bugs/killed-write-keeps-contact-list.md), [a failed erasure](../bugs/failed-erasure-keeps-contacts.md), [a late write](../bugs/display-names-return-after-takeover.md),
[a later account of the name](../bugs/later-account-keeps-display-names.md) and [queued reports](../bugs/deleted-account-keeps-call-records.md).

**Decision.** One exhaustive `switch` in `src/overlay/state_scope.hpp` gives each record a scope, so a new record does not compile without one. `erase_login_records` erases by that scope.
The store on disk makes an erasure last: it removes the temporary file too, and repeats after a failure. `RecordScopeTest` searches every record for the user after each kind of ending.

Reading for the same mistake found two more. A failed key renewal could erase the session without the lists. And the mark that a list command has been given outlasted its user, so the next one could not ring
in an outage before it had its lists. Neither has a test.

## Queued reports

A missed-call report must outlast a sign-out and a takeover, or the callee loses the call. It must not outlast the account. The options, by reasoning:

| Option | Verdict |
|---|---|
| Erase them with the login | It loses missed calls |
| A flag in the refusal of a resume | A running device hears of a deletion by a takeover notice, and one that has signed out hears nothing |
| Let an ended session deliver them | A revoked device could then list calls in its user's name |
| Let them expire | It loses calls, or keeps the data for as long |
| Ask the directory (chosen) | One rule for every ending, and no credential is kept |

`check_deletion` is a read, with a user id and the age of that user's latest report. A device sends it at its start, at each change of its session, and then every 30 to 60 minutes, while it holds reports of a former user.

**Cost.** The request needs no account. It shows that a name has been deleted, which a sign-in shows too, and by a search when it was registered again. A directory of 0.3 does not answer it, so the reports stay until that is upgraded.

The chosen presence has the same scope, but causes no check: nearly every shared or signed-out device holds one, and all of them would poll.

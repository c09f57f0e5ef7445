# A later account of a name kept the earlier one's display names

**Found by** an outside tester, a model: [the run](../results/outside-test-lists.md#finds). A name was registered again, and signed in on a device that had not heard of the deletion.
A previous user's `contacts` file also stayed until the next user's lists had been read.

**Cause.** A session took the stored records for its own if they had its user id, which a later account shares. Another user's sign-in erased only the names.

**Fix.** A session erases every record of [login scope](../decisions/record-scopes.md) unless the stored lists are its account's. For a name that has been reused, that takes the granted list version, which a deletion raises.

**Cost.** Under a reused name, a device whose lists are merely outdated loses them and the names too, until it has read them.

**Tests.** `RecordScopeTest.LaterAccountOfTheNameInheritsNoRecord`, `SignInOfAUserWithLongListsLeavesNothingOfThePreviousUser`.

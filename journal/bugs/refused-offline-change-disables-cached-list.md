# One refused change destroyed the cached list

Found by a model, as a tester. After an `add_contact` that failed offline, `list_contacts` failed too, also after a
restart.

**Cause.** The file was erased before each change, and the list withheld while any read was pending.

**Fix.** Nothing is erased in advance, and the list is never withheld; see [the
cache](cached-contacts-wrong-after-clean-exit.md). A change with an unknown outcome was not acknowledged, so the
list that the device last held is a right answer.

**Test.** `ContactCacheTest.SurvivesARefusedChange`. A test in `presence_client_test.cpp` had required the refusal,
and now requires the list.

**Cost.** None.

# A reordered reply hid a mutual contact

Found by a model, as a tester. A read that was evaluated between `remove_contact` and `add_contact`, and answered
after both, erased the key for good.

**Cause.** Access depends on both users' lists, but only the contact's version ordered its copies.

**Fix.** Each read has an id. A change of that contact, a list, or a record that decrypts cancels it. A list
overrides a held `no key` whatever its version.

**Test.** `PresenceKeyTest.AccessReplyThatAChangeHasOvertakenIsDiscarded`.

**Cost.** None.

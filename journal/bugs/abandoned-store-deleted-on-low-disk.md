# An abandoned store was deleted on a disk without room for two

**Found by.** A model, as a tester.

**Symptom.** A replica that `recover` had excluded deleted its store, with writes that the directory lacked, instead of
moving it to `replaced-N`.

**Cause.** A download made room by deleting the previous store, whether or not the new one contained its entries.

**Fix.** It keeps an abandoned store, and logs `store_failed` with what to do.

**Test.** `test_abandoned_store_is_kept_on_a_disk_without_room_for_two` failed before the fix.

**Cost.** That replica stays out until the operator makes room.

# After a wrong password, a device could not replace its own login

**Found by** `SequentialModelTest`, seed 80, after a change of timing. A device signed in, gave a wrong password, and then the right one on a slow link. It got `login_order_unknown`, although no other device existed.

**Cause.** A device names the date of its last proof, and the directory recognizes its stored login by that date. The wrong password's proof had replaced it.

**Fix.** `wrong_password` restores the earlier date. The directory's rule is unchanged.

**Cost.** None.

**Test.** `DeviceOnASlowPathReplacesItsOwnLoginAfterAWrongPassword`.

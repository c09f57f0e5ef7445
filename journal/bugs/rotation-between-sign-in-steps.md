# A key rotation between the two steps of a sign-in made it time out

## Problem

`test_unfinished_rotation_serves_and_is_finished` failed once: the first sign-in after a full rotation got `unavailable` after 4.5 s.

The etcd WAL of that run has a heartbeat of each replica in every second, so neither the disk nor the log had stalled. It has a read at the
start of the sign-in, and no password sign-in after it. The device had stored the last configuration.

A replica logs `config_reloaded` up to 100 ms before its front ends use the new keys. From this I infer that the device learnt the previous
configuration, fetched its challenge under that key, and sent its proof after the key was retired. It then learnt the new key at once, but
a challenge is valid only under its own key, and only the next attempt fetched another. The same happens to any user who signs in during `finish` with an old `network.toml`.

## Fix

The attempt fetches a new challenge as soon as the old one is void. Its login id stays the same, so a proof that another replica has committed meanwhile is a duplicate.

`NetworkUpdateTest.SignInSucceedsInItsFirstAttemptWheneverItsKeyIsRetired` rotates the keys 0 to 180 ms after the command. Without the fix, it had no reply within 1 s at 40 ms.

## Wrong guesses

A missing exact log clock, and the wait for permits after a start. Both had ended before an earlier sign-in of the same test.

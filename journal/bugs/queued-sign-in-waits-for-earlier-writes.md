# A queued `sign_in` was answered after up to 8.5 s

**Found by** `SequentialModelTest`, once, under a shifted random stream. Seeds 100 to about 2,470, which CI does not run, then showed it 11 times.

**Cause.** An earlier `sign_in` retries in the background, and the disk is slow. A write waits for that sign-in, and a second `sign_in` waits behind the write. When it starts, it completes the first one's grant, whose `signed_in` is buffered until
the lists are stored. Its own refusal, which is already due, was buffered behind that: the peer flushed its output only for replies outside a sign-in.

**Fix.** A refusal of the open `sign_in` flushes it too. All 11 seeds pass.

**Cost.** That `signed_in` can precede the end of its writes, as it already could before any reply outside a sign-in. A reviewer, a model, noted that a quick refusal such as `wrong_password` flushes it too, although it is not yet due.

**Test.** `CommandOrder.QueuedSignInDoesNotWaitForTheWritesOfAnEarlierOneThatRetries`, which got its reply after 6 s without the fix.

**Also seen.** Seed 1372 ended signed out, where the model expects a session. A sign-in commits, cannot store its record, and is signed out. Two further `sign_in` commands, the first with a wrong password, had been queued before that commit.
The last was refused with `login_order_unknown`, although no other device exists. A device now [follows its own login without a date](K4.md#the-devices-own-login). The seed had passed before that change, under a shifted random stream.

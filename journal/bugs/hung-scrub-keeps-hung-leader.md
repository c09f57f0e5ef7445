# A hung scrub kept a hung leader running

**Found by.** One failure of `test_leader_whose_disk_hangs_is_removed[log/member/snap/db]` under load.

**Symptom.** The leader logged `member_stopped`, but the others never elected a new one, and so never removed it.

**Cause.** The unresponsive etcd had started a scrub, which blocked on the same disk. The member's destructor joined the scrubber before it killed etcd, whose heartbeats went on.
This defeated [the earlier fix](hung-leader-is-never-removed.md) whenever the lag detector had not transferred the leadership first.

**Fix.** It kills etcd first.

**Cost.** None.

**Test.** `test_hung_scrub_does_not_keep_a_stopped_member_running`.

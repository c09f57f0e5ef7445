# A replaced device's presence was shown for over 5 s after its return

Found by the audit, at 3% loss: `busy` stood until 5.05 s after the return. A regression of
[the fix for a distant new device](takeover-shows-user-offline.md).

**Cause.** A returning device may publish before it learns of the takeover. The withdrawal took 4 s, which left no time for a retransmission.

**Fix.** A record that is under 3 s old at its session's end is withdrawn after 2 s, as in ff51f76. An older one keeps 4 s.

**Test.** `TakeoverNoticeTest.DeviceWithdrawsThePresenceThatItPublishedBeforeItLearned` now allows 3 s, and failed before. The
script of the distant device still prints `holds`. That audit run was not repeated.

**Cost.** A user who publishes a change under 3 s before a takeover by a device at a round trip of about 700 ms or more can show as offline for a second.

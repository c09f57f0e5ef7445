# After a restart of the gateway, phones could not be called for up to 120 s

**Found by** a model that read the manual, which stated it. Every change of the configuration needs a restart.

**Cause.** Registrations were only in memory.

**Fix.** Each is written to `USER.registration`, with its expiry by the wall clock. My first version restored it also after a change of `sip_password`, so a revoked phone would have rung for two more minutes. The file now has a hash of the credentials.

**Cost.** One unsynchronized write for each REGISTER, on a further thread. A power loss, a step of the wall clock, or a stop that outlasts the NAT's mapping still leaves the wait.

**Test.** `test_registration_outlasts_a_restart_of_the_gateway`, which failed before.

By reading, a write or a removal is dropped while 500 others wait for the disk. The previous registration then holds after a restart, until its expiry.

# A running session never tried some replicas over TCP

**Found by** a tester, a model, on the unchanged programs.

**Symptom.** A laptop moved to a network that allows only TCP port 443, on which one of three replicas listened. If it preferred that replica, it stayed uncallable: 3 of 18 clients for a whole run of 180 s.

**Cause.** A schedule's step determined both the replica and whether TCP was tried. No step gave TCP to the first replica. My test showed that others were left out too, because the early steps precede the fallback's delay.

**Fix.** The last fallback of a request goes to the next replica in turn. A session needs at most one request for each replica.

**Cost.** That fallback can go to a distant replica, which is then preferred until the probe of the nearer one is answered.

**Not changed.** A new device behind such a filter can need 2 s, and with five replicas a retry.

**Test.** `RunningSessionFindsTheOnlyReplicaThatAFilterAllowsOverTcp` failed before, with a bound of two requests fewer than it has now.

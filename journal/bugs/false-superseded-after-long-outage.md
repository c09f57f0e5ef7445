# `superseded` for the newer of two logins, after a long outage

**Found by.** A model, as a tester, in one simulated run with an outage of the directory of three hours.

**Trace.** Two devices of one user sent `sign_in` at 300.5 s and 352.2 s, and both retried throughout the outage. The first was granted at 10,931 s, and
the second was told `superseded` at 10,942 s.

**Cause.** A command is dated by its age on the client's clock, and simulated clocks drift by up to 1%. Over 10,600 s two of them can differ by 212 s, and the logins were 52 s apart.
The promise allows for drift, but the directory stated an order that it could not prove. The older login could as well have displaced the newer one.

**Fix.** Both dates together are wrong by at most 2% of the pending command's age: the two clients' clocks and the log clock each cover a part of that time.
A pending login within that error of the stored one is refused with `login_order_unknown`, whichever seems newer. An error of up to 5 s, the longest round
trip, stays tolerated, so commands younger than 250 s are ordered as before.

Measuring the client's clock rate was rejected: two challenges give it only to within a round trip divided by their distance.

**Cost.** After an outage of three hours, a user whose two logins were under 216 s apart must repeat one.

**Test.** `LoginDriftTest.OrderThatDriftCanHaveReversedIsUnknown`.

# A device reported `superseded` for its own login

**Found by.** A model, as a tester, in a random history.

**Symptom.** A user's only device repeated `sign_in` twice, each time just after a ring, and reported `superseded` in between.

**Cause.** [That event waits for the grant](wrong-end-reason-on-repeated-sign-in.md). The first sign-in's timer emitted the second one's event.

**Fix.** The timer emits only the event that started it.

**Test.** `ConsecutiveRepeatedSignInsReportNoOtherDevice` failed before the fix.

**Limit.** If the grant is lost for over 3.1 s, the event is still emitted. It is then true, since a newer login has ended that epoch, but the
notice does not say whose. A longer wait would delay the report of another device's login beyond 5 s.

**Outcome.** That limit is gone: the notice now [says whose login it is](../decisions/login-tags.md), and the timer is deleted. `LostGrantTest.ReportsNoOtherDeviceHoweverLongItTakes` covers it.

# T35-4: an outage of over a minute made fences begin again

**Found by.** A model tester, first under random load. The release has it too.

**How it showed.** A job waited for a dead machine's fence. Its cluster's replicas were all stopped for 65 s, and the fence then moved by all the time that the job had waited. With 30 s it stayed.

**Cause.** A replica trusts its saved time for a minute. After that it asks the others, and counted its clock as steady only from their answer, even in the same boot. Fences are counted from then.

**Fix.** The saved date stands if most of the group have not booted, and the time that they are given agrees with what their monotonic clocks have kept.
One such replica would not do: it may have been stopped while the other two served by a wrong time. Any majority that served would have left a later date with one of those who now answer.
A group that has rebooted, or whose clocks are over 0.25 s out, still counts afresh, since nothing but other clocks then says how long it was away.

**Test.** `TestAGroupThatWasOnlyStoppedStaysSteadyIfMostOfItKeptItsTime`.

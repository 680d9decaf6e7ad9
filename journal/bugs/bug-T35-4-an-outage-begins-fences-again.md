# T35-4: an outage of over a minute makes fences begin again (open)

**Found by.** A model tester, first under random load. The release has it too.

**How it showed.** A job waited for a dead machine's fence. Its cluster's replicas were all stopped for 65 s, and the fence then moved by all the time that the job had waited. With 30 s it stayed.

**Cause.** A replica trusts its saved time for a minute. After that it asks the others, and counts its clock as steady only from their answer, even if it is the same boot and the two times agree. Fences are counted from then.

**Not attempted.** The saved date could stand where the answer agrees with the saved offset. But today's error only delays a job, and a fence that ended early would run it twice at once. That change needs a tester with wrong clocks and suspended machines.

**Test.** `TestKnownAGroupThatWasOnlyStoppedIsSteadyOnlySinceItsReturn` is expected to fail.

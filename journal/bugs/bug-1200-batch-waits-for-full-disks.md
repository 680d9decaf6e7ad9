# A batch was sent again and again to a scheduler whose disks were full

**Found by** a tester, which is a model, in reading the client. The last release does the same.

**How it showed.** `Submit` was refused at once, with the cause. `SubmitBatch` sent the same jobs ten times a second until its context ended, so a program with no deadline hung.

**Cause.** The client took `resource_exhausted` in a job's result for overload. But overload turns away the whole request, with `Retry-After`. A replica also refuses a call behind 131,072 others, which the gateway's lanes never let through. So in a result the code means only full disks.

**Fix.** A job's result is judged as the answer to `Submit` is.

**Test.** `TestFullDisksRefuseABatchAsTheyDoOneJob`. `TestBatchKeepsOrderAndRetriesOnlyWhatIsOpen` had its mock put off half of ten jobs with that code. It now puts off all ten as `unavailable`.

# Q45: a new leader read every staging workflow's scripts before it served

**Found** by a model tester. With 60,000 workflows waiting for their inputs, a kill of the parent's leader cost another user 11 promised starts of 16.

**Cause.** `Start` built each one's transfers, which reads and decodes its scripts. The followers had not been told to expect that stall, so they replaced that leader too. Pending results did the same from timers that all fired in the first batch, and each slice of a new array did it for 256 tasks.

**Fix.** A batch builds the transfers of at most 16 workflows, whatever the occasion. The rest wait in a line for each user, and those take turns. Results share one line, since they must keep their order and their owners are not known until they are read.
A listing waits for that line, or it would have read them all itself.

**Not chosen.** Building a transfer only at its turn would also save memory, but the queue needs its paths to order it.

**Tests:** `TestANewLeaderBuildsTransfersASliceAtATime` and `TestOneUsersTransfersAreNotBuiltBeforeAllOfAnothers`.

**Not shown on real processes.** The tester's script needs seven cores. On four it failed in its set-up, and on three it had not ended after 270 s.

**Cost.** After a failover, a workflow far down its owner's line shows no progress of its inputs until it has been reached.

# A running array went back to `pending`

**Found by** a tester, which was a model. Its only running task was requeued, and the array lost its state and its start.

**Cause.** An array's start was worked out from its finished tasks and the present attempts of the rest. A requeue forgets an attempt's start.

**Fix.** At a requeue, the child and the parent put that start into the array's saved tally, where the finished tasks' starts already are. The row has no new field.

**Test.** `TestAnArrayKeepsItsStartThroughARequeue`, for jobs and for workflows, with a change of leader.

# E12: a `no_requeue` job fails if a machine is frozen past its limit

**Found by** the developers, who are models. It is still open.

**The attempt.** e60b7154 put such a job's fence past its limit, and the job of the expected failure then completed.

**Why it lost.** A restored cluster lets jobs go once `LongestUnheard` has passed, since no script that it has forgotten can be running by then. It cannot know such a script's limit.
With no fence, a `no_requeue` job that its backup has as waiting could be released beside its first run. That is worse than a failure which is told truly. This was read, and not shown.
The scenarios also showed that a settled job's dependents then wait for its whole limit if its machine is dead, and that a wide job which is cut off whole is held, where it was thawed.

**Test.** `TestKnownAJobThatRunsOnceFailsForAMachineThatIsFrozenPastItsLimit` is expected to fail.

# 1567: Slurm told a piece of a minute that it did not have

**Found by** a tester, which is a model, on real Slurm. A script that saved its work by `squeue -o %L` was killed with 51 s to go. The last release has it too.

**Cause.** The bridge prolongs a pilot to the end of its reservation. T is then brought forward by most of the lead time, and the job's end stayed.

**Fix.** After go, the bridge moves the end to T, plus the limit, the start window and the grace, so Slurm's limit still never comes first. It does so only for an end that it asked for itself, so an admin's stands.
The pilot sets `SLURM_JOB_START_TIME` and `SLURM_JOB_END_TIME` as an agent does.

**A trap.** Moving the end is not enough. `squeue` reckons the time left from the limit, in whole minutes, and Slurm's source takes a minute off that only for a move of 90 s or more. So one update sets both.
Where the rest of the move would round the limit up, the end is first put off in steps of 29 s, which leave the limit alone. No step has an end that is too soon.

**Tests.** `TestOnlyAnEndThatTheBridgeAskedForIsBroughtForward`, and on Slurm 22.05 `TestBridgeTellsSlurmAndTheScriptWhenAPieceEnds` and `TestBridgeLeavesNoLimitThatReachesPastAnEarlierEnd`.

**Cost.** One to three more updates for each piece. `%e` is 10 s late, and `%L` from 11 s long to a minute short, or longer for a limit under a minute. A script that asks in its first moment, or whose bridge
has died since go, may still be told the old end. A script's own end that comes late now meets Slurm's limit as soon as it does after a fixed start.

**A regression.** Another tester suspended such a job for a moment, and it was killed 21 s before its limit (1690). A resume makes Slurm reckon the end afresh, from the limit that we had rounded down.
The bridge now takes that limit for its own, and puts the end back (`TestAnEndThatAResumeHasBroughtForwardIsPutBack`). Rounding up would be safer there, but would again tell every script of time that it does not have.
So a resume can still cost up to a minute of the limit if the bridge is down from then on, or if it comes in that minute. `TestKnownAPiecesLimitInSlurmFallsShortOfItsOwn` shows the cause, and is expected to fail.

**Settled.** See [what a bridge can keep of limits and order](../limits-and-order-on-slurm.md).

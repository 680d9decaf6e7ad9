# E22: `squeue` and `sacct` said `R` of a job whose state is not known

**Found by.** A model tester, at 1eb30806.

**How it showed.** A job's script had ended under a paused agent, and it was listed as running.

**Cause.** Slurm has no word for that.

**Fix.** A listing that has the reason says `UNKNOWN`, as plain `squeue` does. A format that names the state without it fails, as in an outage. Plain `sacct` failed too at first, which a model tester found too costly (T15-4), and now prints.

**Cost.** A tool that polls for states learns none while one of its jobs is unknown. One that reads the reason too must bear a word that is not Slurm's.

**Options that lost.** Always printing `UNKNOWN` was not built, since some tools take a strange word for the job's end, and run it again. Printing the rows and then failing was built, in the commit "Report what jobs used, and guess no state in Slurm's commands". It broke the rule that a failed listing prints nothing.

**Test.** `TestAListingFailsRatherThanGuessAState`.

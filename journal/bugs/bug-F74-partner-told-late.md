# F74: a partner ran on for 8 s after scancel

**Found by** a tester, which is a model. The manual says 5 s.

**Cause.** The bridge waited for the script's end, and then for Slurm's verdict.

**Fix.** A job that is `COMPLETING`, and whose pilot says that it is stopping, gets a provisional outcome at once. That is a cancel unless Slurm shows a limit or a preemption: a provisional loss would have cut the partners' grace to 5 s.

**Cost.** If the guess is wrong, `tutti show` has the wrong reason until the job is over.

**Tests.** `TestBridgeMakesOfAScancelOneSIGTERMAGraceAndACancel`, on real Slurm, and `TestPartnersAreStoppedDuringTheGraceOfAPieceThatSlurmEnds`.

# Times were misread

**Found by** a tester, which is a model, on real processes.

**How it showed.** With `TZ=EST5`, a job could start five hours before its begin time. `--since 2027-02` covered 2,027 days. In January, `sacct -S 12/25` listed nothing.

**Cause.** Go reads `TZ` only as the name of a file, and otherwise takes UTC in silence. `2027-02` is also Slurm's way to write days and hours. A date with no year was put in this one.

**Fix.** Go does understand such rules at the end of a zone's file, so the commands hand it a file that has nothing else. A month or a day by itself is refused. For `sacct`, a
later month is last year's, and for `sbatch`, which refused such dates, an earlier day is next year's, as in Slurm.

**Tests.** `TestAZoneMayBeSpeltOut`, `TestPartOfADateIsNoDuration`, `TestADateWithNoYearIsInTheLastTwelveMonths` and `TestABeginWithNoYearIsTheNext`.
The third had pinned the wrong year.

**Cost.** `--since 10-12` must now be written `10d12h`.

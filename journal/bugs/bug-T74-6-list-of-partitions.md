# T74-6: a list in SBATCH_PARTITION failed a workflow that sbatch runs

**Found by** a tester, which is a model. It came from the fix of [Q36](bug-Q36-slurms-commands-lost-the-profile.md).

**How it showed.** With `debug,batch` a piece was too long for `debug`, and failed at once.

**Cause.** The bridge took the first name.

**Fix.** It takes Slurm's default if the list has that, and otherwise the first.

**Tests.** `TestAProfileChoosesAPlainAccountsPartition`.

**Cost.** A piece still runs in one partition. If that cannot serve it, it must name another.

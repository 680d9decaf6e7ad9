# E68: on a Slurm cluster, Tutti's priorities and shares do nothing

**Found by** a review of the journal and the manual, by a model. It is open.

**Cause.** A piece ranks as its owner's own job would in that Slurm. A reservation cannot be marked as yielding, and backfill plans a new job only at its next pass.

**No fix was built.** A negative `--nice` for probes and pilots would put Tutti's admin above the cluster's, and has no unit in common with Slurm's priorities. Ranking only the workflows by Tutti's order gives two orders that can disagree about a job between them.
Waiting until every higher job has a plan would starve workflows on a busy cluster, which always has a newer one.

**Test.** `TestKnownAPriorityDoesNothingOnSlurm` is expected to fail.

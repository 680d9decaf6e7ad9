# The partner of a piece that was being stopped got the blame

**Found by** a tester, which is a model. One piece had SIGTERM for its lease or limit, and took a second to exit. Its partner lost the connection and exited with 1 at once, so the workflow was `failed`.

**Cause.** Pieces were compared by when their last process had gone, and the first culprit to be heard of was then preferred.

**Fix.** Each piece reports when its outcome was settled, and whether that was on the parent's order. The parent applies the same rule as a child ([the redesign](bug-063-order-of-reconnection.md)).

**Tests.** `TestNoOrderOfReportsChangesAWorkflowsOutcomeOrCulprit`.

**Cost.** A piece that fails by itself in the 0.25 s before another's limit or loss is not the one blamed. A node failure on a Slurm cluster has no date, so it still goes before everything.

**A wrong turn.** My first version let a hetjob's completed script outlast any timeout of another piece, even an earlier one. Reading it again found that, and the test now has the case.

# F3: A node without a mount failed every stage-in

**Found by** a model that tested the real programs.

**How it showed.** Each job with a `prepare` that got the node failed for good, and the node stayed in service.

**Cause.** Any trouble of a stage-in was put down to its job.

**Fix.** A stage-in that cannot be launched has the same inquiry as a script.

**Test.** `TestANodeThatLacksAMountFailsNoStageIn`.

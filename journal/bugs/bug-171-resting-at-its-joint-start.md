# A part rested though its joint start had come

**Found by** a tester (a model), once: a workflow waited 25 s on an idle site. That this was the cause is inferred.

**Cause.** When a round's quotes have no start in common, its parts rest for 30 s and do not nudge. If a job ended early meanwhile, they were reserved from now, and nobody asked for them.

**Fix.** A part stops resting when it is told that its joint start has come.

**Test.** `TestAPartStopsRestingWhenItsJointStartComes`.

**Cost.** None.

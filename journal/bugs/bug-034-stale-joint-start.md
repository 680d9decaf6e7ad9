# A lower job passes a joint start that has just moved

**Found by** models, in the design of joint starts and in the audit.

**How it showed.** A job ends early on one cluster, so a workflow could start sooner. Until its other cluster hears of that, a lower job may take its nodes there. And where workflows
rank in opposite orders on two clusters, the oldest goes first on both.

**What was fixed.** Joint starts that were wrong for longer, or were lost: after [a change](bug-097-joint-start-lost-at-a-change.md), [a restore](bug-098-restore-loses-a-workflows-place.md),
[a cut](bug-122-healed-cut-ends-joint-starts.md), [a change of leader](bug-123-new-leader-forgets-waiting-parts.md) or [an absence](bug-125-part-wholly-on-absent-nodes.md), and
[behind lower holds](bug-095-displacing-at-the-wrong-start.md). At rest every start now matches a plan by priority, in `TestAtRestEveryStartIsThatOfAPlanByPriority`.

**Why the rest stays.** A cluster cannot know of an end elsewhere before a message brings it. To be safe it would have to ask the other clusters before each backfill, and stop in a partition, or reserve
every part from now, which idles it. In a circle, any order breaks one cluster's ranking, since each workflow must start on both at once.

**Test.** `TestKnownALowerJobPassesAJointStartThatHasJustMoved` is expected to fail.

# A hetjob paid for standing by until its script's machine was given up

**Found by** the developers, who are models, as what was left of [bug 18](bug-018-charges.md).

**How it showed.** The agent of a script of 4 s was paused past the node timeout. The hetjob's other piece, of four nodes, was charged 147 node-seconds, and still was once the script's end was heard.

**Cause.** By then the attempt had been requeued or had failed, and the other cluster had forgotten it. No message took a charge back, so the history was left to agree with fair-share.

**Fix.** When the parent hears that end, it cuts every piece to a grace after it, in a lost attempt or in the archive. A cluster that still has the attempt is told in its order to forget, as before.
One that has not is sent a `Refund`. A cut leaves nothing more to cut, so a report that is repeated takes nothing back twice.

**Turned down.** To keep the other pieces until the script's machine speaks would leave a hold on each cluster for every machine that never does.

**What is left.** A refund is sent at most once. A cluster that is out of reach just then keeps the excess in its fair-share, where it decays, though the history is right. To owe it would take a
table that replicas of the same format cannot load, in a mixed group. That is a known issue, which `TestKnownAClusterThatIsAwayMissesARefund` shows.

**Tests.** `TestAHetjobWhoseScriptsEndIsHeardLateIsNotChargedForStandingBy`, `TestAHetjobsPieceThatIsHeardAfterItsScriptIsNotChargedForStandingBy` and `TestARefundCountsOnlyForAnAttemptThatHasBeenForgotten`.

**Cost.** One more message on the link, which an older child ignores. In any finished hetjob, a piece that outlasts the first by over 10 s now counts only until 5 s after it.

**Later.** What was left is settled by [the two contracts](../two-contracts.md).

# A cancelled job was free until it had stopped

**Found by** a developer, which is a model, in looking for the like of [650](bug-650-between-two-histories.md). The last release does the same.

**How it showed.** A job that had run for five minutes lost touch, and was cancelled. The history had it at once, with no node-seconds. A bill that was made then never counted it, since the next period does not have the job.

**Cause.** A cancel is final at once, but a run is charged only at its end. That is 5 s later with no fault, and the node timeout later with a silent machine.

**Fix.** The cancel charges each running piece up to that moment, or to its last word. The run's end replaces that figure.

**Test.** `TestACancelledJobIsChargedAtOnceUpToItsLastWord`.

**Cost.** The first figure lacks the grace, and counts time for which the job was frozen. A parent that has not heard from a cluster since it became leader still charges nothing for it until it does.

**Later.** This is now stated behaviour: see [the two contracts](../two-contracts.md).

# F47: an urgent array over many small victims hardly started, and unseated leaders

**Found** by a model that tested under stress, with 1,000 tasks over 6,000 preemptible ones.

**Cause.** Each hold had all victims listed and sorted, when it was placed and again when it was cleared. Each quote took them all off the plan and put them back, so a pass reached only a few asks and put off the rest.

**Fix.** A batch lists the victims once. A pass or survey keeps a second line without them, a `plan.Overlay`, which follows the first. The search for cheaper victims is skipped where the cheapest nodes are just enough.
Clearing is under [the bound on a batch](bug-F46-array-in-a-reservation.md).

**At ten times the size** leaders still fell, on four busy cores. We first blamed a new leader's slow start, but a test showed that three replicas settle in spite of that. The cause was single steps that took every victim off a line, one at a time.
Such lines are now built in order of time, and a gap that no victim could leave in time is refused at once.

The leader then stayed, but each batch listed 60,000 victims, and another user missed 13 to 26 of 30 starts. A `roll` now keeps the victims between batches, and describes again only those that change.
The cheapest are taken off the line together. That user then missed none, in two runs.

**Still open.** At that size, and on four busy cores, only 1,650 of the 10,000 urgent tasks were running after 40 s, against 37 before. Each hold still copies the plan and chooses its victims by itself.

**Not chosen.** Rounding the victims' ends would have merged them, but hides room in one direction and invents it in the other.

**Tests:** `TestTheUrgentPartsOfABatchShareOneListOfVictims` and `TestAnOverlayFollowsItsLineAndKeepsWhatIsReservedInIt`.
`TestKnownEachUrgentHoldWorksThroughAllVictims` is expected to fail, for what is left of F46–F47.

# A new leader with 512 waiting workflows started nothing while the parent was away

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-123-new-leader-forgets-waiting-parts.md) of which this was the cost. A job of top priority waited 23 s on an idle cluster, and its reason said that it waited for nodes. The last release starts it at once.

**Cause.** The new leader knew nothing of the parts that were not saved, so it allowed no pass until the parent had named them.

**Fix.** Two things are known of them: they rank behind the saved parts, and the child now saves the earliest of their joint starts. After the usual 1.5 s, a new leader
starts any job that ranks ahead of the 512th saved part, or ends before that time. The others keep their reserved starts, and their reason says what they wait for.

**Test.** `TestANewLeaderWithoutTheParentStartsWhatCanDelayNoWorkflow`.

**Cost.** One optional field, and a write when it changes. A low job that would run past that time waits up to 25 s, even if it would have fitted beside those parts.

**Rejected.** Going by rank alone would still have stopped every later job of the same owner, for workflows that are hours away.

# T30-3: `tutti up` failed while a node's epilog was put off

**Found by** a model tester.

**How it showed.** After 90 s, `up` said that a node was down, and stopped all that it had started. It did so for as long as that node's job ran.

**Cause.** Since the fix of [F34](bug-F34-next-attempt-beside-an-epilog.md), such a node was counted as neither free nor busy, and the rest are down. `tutti nodes` already said `busy`.

**Fix.** It is counted as busy. The plan still does without it.

**What stays.** The node idles until the job ends, even if its agent was away for only a second.

**Test.** `TestTheEpilogOfAnAgentThatRestartsInAPrologWaitsForTheJob`.

# A new leader with 512 waiting workflows starts nothing while the parent is away

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-123-new-leader-forgets-waiting-parts.md) of which this is the cost. A job of top priority waited 23 s on an idle cluster, and its reason said that it waited for nodes. The last release starts it at once.

**Cause.** No pass is allowed until the parts are known. Those that may be missing rank behind the saved ones, so jobs that outrank the last saved part could go.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.

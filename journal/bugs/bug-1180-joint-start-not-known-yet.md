# A workflow passes one whose joint start is not known yet

**Found by** a developer, which is a model, in the simulator, while fixing [1222](bug-1222-promised-in-the-order-of-quotes.md). Another showed it on real processes.

**How it showed.** Two workflows were let in together. The first one's turn had not come on its other cluster, so it waited. The second was promised a start on their shared cluster that delayed the first by most of a day.

**Cause.** A waiting part is reserved at its joint start, which the parent knows only after each cluster's next survey. The second one's quote was made before that.

**Fix, for workflows that are let in together.** One that asks with no joint start, and could be promised a start, waits for any such workflow on its clusters that may rank ahead and has been
put off, or may yet be. Once their joint starts have been sent it asks again. It does so after any wait, for the reason in [1422](bug-1422-wait-for-a-quote-loses-kept-nodes.md).
The wait ends 0.5 s after its first ask, before a child lets go of its quoted start.

**A wrong test.** The first test showed another known issue. Its later workflow was rightly promised a start behind the first, and then moved ahead of its owner's earlier job.
The first one must be short enough for the later one to have its turn, and they must have different owners.

**Tests.** `TestAWorkflowDoesNotPassOneThatWasLetInWithItAndPutOff`, and the parent's `newcomer_test.go`. On real processes the later one passed in 6 of 6 tries, and now in none.

**Cost.** Such a workflow is promised or started up to 0.5 s later.

**Still open.** A workflow whose submitter waits does not wait for a joint start, since many answers would then take as long as a survey. Nor does an ordinary job, of which the parent knows nothing.
A survey that takes over 0.5 s comes too late too. `TestKnownAWorkflowPassesOneThatWasSubmittedWithIt` is expected to fail.

**Since then.** A first joint start now comes from the quotes, also while a submitter waits: see [undecided room](../undecided-room.md).

**What stays.** Behind over 256 entries a first quote is rough, and does not count against a workflow that comes with it. `TestKnownAWorkflowPassesOneThatCameWithItBehindALongQueue` loses a day by that, and is expected to fail.
It passes if rough quotes count as exact ones do. We did not keep that: it is right only where the guess is, and every round behind a long queue could wait or be repeated for a guess, at a cost that we did not measure.

**Fixed.** A first joint start now counts on each cluster whose own quote was exact, whatever the others' were. That is where the part would be reserved a moment later anyway, and no round waits for more quotes than it did.
The test is now `TestAWorkflowDoesNotPassOneThatCameWithItBehindALongQueue`.

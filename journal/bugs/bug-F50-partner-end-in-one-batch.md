# F50: ending a busy partnership unseated each leader

**Found** by a model that reviewed the design. With 100,000 waiting workflows that named the partner, `tutti partner end` failed after three or four elections, and the partnership mostly stood.

**Cause.** The end and all its cancels were one batch. The leader was replaced before it had saved that, and the command repeated its call at the next.

**Fix.** Only the end is saved at once. The workflows are cancelled 256 at a time, each slice once the last is saved, and those with holds first. A new leader cancels whatever still names an ended partner, so no progress is stored.
A workflow that takes a step meanwhile is cancelled instead, so none starts. The card cannot be added again until none is left.

The same rule ends the tasks that a large array had yet to make at the end. They used to wait for ever.

A host had the same mistake. It dismissed, dequeued or forgot all of a partner's guests in one batch. It now goes round them 256 at a time, and sees to a guest before it takes any order about it.

**Not chosen.** A sweep would have saved every id in one row, and stopped the clusters' passes while it ran.

**Cost.** The command returns before the last waiting workflow has left the queue.

**Tests:** `TestAPartnershipEndsInSlices` and `TestGuestsAreDismissedInSlices`.

# T40-2 and 6750: a cancel during a restored parent's search freed the dependents at once

**Found by.** A model tester, on the unchanged programs. A developer found 6750 by reading, and showed it in the simulator only.

**How it showed.** A workflow had begun to stage in, or to run, since the backup. It was cancelled while its cluster was unheard. Its dependent completed, and the old command's trap then removed the result. In 6750 the backup had it running, and it had been requeued since: the parent waited only for the attempt that was long gone.

**Cause.** A parent that is restored alone has no fence. Its search kept a workflow from starting, but not from ending, and took no notice of one that had.

**Fix.** A workflow that is cancelled, or ends unstarted, is dying while the search has yet to deal with it on any cluster that it may use. It then stays so for the last attempt that is found to remain. The first wait ends with the cluster's inventory, or a partnership's end, and the second with the report that follows the release.

**Wrong guesses.** The first report blamed the fence's test for a start, but there is no fence. The first fix left out workflows that had started, and so missed 6750.

**Cost.** Those dependents wait for as long as such a cluster stays unheard, even if the workflow never ran there. `tutti after` frees them.

**A new leader.** Finds are kept only in memory, so a cancel just after a change of leader still missed one. A dying workflow's survivor now waits, as a live one's does, until its own site's clusters have been heard again. A partner's are not awaited a second time: one that is written off is open only for an instant, so that wait might never end. By reading, a find there can thus still be missed, if the leader changes and the partner is out of touch at the cancel. A tester then [showed it](bug-T44-3-find-at-a-partner-is-forgotten.md).

**Tests.** The four that begin `TestTheDependentOfAWorkflowThatIsCancelledDuringARestoredParentsSearch`. None has a partner.

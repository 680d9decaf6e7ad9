# A completed workflow ran again if a node fell silent just before its start

**Found by** a tester, a model, on real processes. The last release completed it once.

**How it showed.** From 0.2 s before T, nothing got out from a node that ran no script. Both scripts exited with 0 after 3 s. The workflow ran again, or failed for good with `no_requeue`. With the cut a second later it was held, and then completed.

**Cause.** [The hold for such a doubt](bug-1160-completed-beside-a-silent-machine.md) asked that every piece have a start. A piece has none until all its nodes have confirmed theirs, so "not known" was taken for "partial".

**Fix.** A lost run's status says if only the word of its silent machines is missing for a start. The parent then counts it as started in asking what happened if they lasted.
Word that any node never started takes that back, and the workflow runs again. An ordinary job's hold never asked for a start. A hetjob goes by the same rule as a workflow, but was not tried.

**Tests.** `TestAPieceSaysWhetherItsStartIsOnlyUnheard` and `TestAStartThatIsNotKnownIsADoubtAndOneKnownToBePartialIsNot`.

**Cost.** One optional field. If the node died just before T and is never heard again, a workflow whose scripts all exited with 0 waits for its owner or an admin, as it does when the node dies a second later.

# Workflows that were let in together were promised in the order in which their quotes came back

**Found by** a tester, which is a model, on real processes, with no fault, in 7 of 12 tries. The last release has it too.

**How it showed.** Three workflows of one user shared an idle cluster, and their other clusters were busy for 1,000 s. A later one was promised that start, and the first waited ten hours for it.

**Cause.** A child keeps only a part's own earliest start while the parent decides, so all three quotes had the room at 1,000 s. The first round to have all of its quotes took it.

**Fix.** A child quotes in order of rank. A round for a first start now sends no holds while one that a shared cluster quoted before it is still open, unless that has a lower priority or is waiting for this one.
If the earlier one has a fixed start and asks again, so do those behind it.

**Tests.** `TestWorkflowsThatAskTogetherChooseInTheOrderOfTheirQuotes`, and the others in its file.

**Cost.** A workflow may be promised up to 0.5 s later, behind one that has a slow cluster.

**What stays.** [A workflow whose joint start is not known yet](bug-1180-joint-start-not-known-yet.md).

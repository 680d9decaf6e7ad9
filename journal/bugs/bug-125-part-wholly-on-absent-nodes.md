# A part whose nodes were all absent lost its partners' nodes

**Found by** a tester (a model), on real processes.

**How it showed.** The agent of a cluster's two idle nodes restarted. On another cluster, a lower job took the nodes of a workflow that needed those two.

**Cause.** A part's openings counted on absent nodes only if it needed others beside them, or had no opening at all. This one had one in three days, and the joint start went there.

**Fix.** Such a part's openings begin when the absent nodes alone would do. A survey lends each absent node to one such entry at a time, in order of rank, so one
failure on a busy cluster does not give every small part an opening.

**Test.** `TestAShortFaultGivesNoLowerJobAWorkflowsNodes`, "all its nodes of b are absent".

**Cost.** The partners' nodes may idle for up to 12 minutes, as they already did when only some of a part's were absent.

# T26-2: an agent's quick restart in a prolog runs the epilog beside the job (open, part of F34)

**Found by** a model tester.

**How it showed.** The job moved to another node. The first node's epilog removed the shared scratch folder under the script, which failed.

**Cause.** `underWay` does not count a berth that is only in its prolog, so the node is dismissed.

**Not fixed.** Two mends were read through, and neither was built. If the launch waits for the epilog, that still undoes the second prolog. If `underWay` counts every berth, the node stays out even when the job needs it to start. A fix must put the epilog off, and let a berth that lacks a node recall it.

**Test.** `TestKnownAnAgentThatRestartsInAPrologRunsItsEpilogBesideTheJob`, an expected failure.

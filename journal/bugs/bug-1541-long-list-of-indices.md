# An array with a choice and a long list of indices stalled its clusters

**Found by** a tester, which is a model, on real processes, on three cores. The last release has it too.

**How it showed.** 20,000 indices were listed singly. About 80 tasks started, and other workflows then missed start after start on idle nodes.

**Cause.** Each task carries the list, for its environment's sake, into its cluster's log. The pacing weighed only the script.

**Fix.** It weighs the list too. The tester's script had already passed once without that, after [the fix for large scripts](bug-1540-large-scripts-let-in-together.md) and on more cores, so we cannot say how much this one gains.

**Test.** `TestAnArraysListOfIndicesCountsAsItsScriptDoes`.

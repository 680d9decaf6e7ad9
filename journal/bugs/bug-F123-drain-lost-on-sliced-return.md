# Bug F123: a drained machine that came back sliced had lost its drain

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** It was drained, removed, and put back with slices. Jobs started on it.

**Cause.** `noteResliced` skipped machines that had no node left.

**Fix.** It notes any machine that the cluster has known.

**Test.** `TestAMachineThatIsPutBackSlicedComesUpDrained`.

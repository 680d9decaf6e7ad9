# F191: `tutti output` into a pager was cut short

**Found by.** A model tester, at 1eb30806.

**How it showed.** After 10 s it blamed the node.

**Cause.** The command's timeout also bounded each read from the node.

**Fix.** A read has only its own patience.

**Test.** `TestOutputFromANodeWaitsForASlowReader`.

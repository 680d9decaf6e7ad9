# A signal was refused as if a running workflow were not running

**Found by** a tester (a model), on real processes. It came with [the fix for signals before T](bug-124-signal-before-the-start.md).

**How it showed.** A cluster was cut from the parent between go and T. Both pieces ran, and `tutti signal` said that the workflow was not running.

**Cause.** The saved state stays `promised` until every start is reported, and was taken for the truth.

**Fix.** From T on, the answer is `unavailable` until the start is known. [The same rule](bug-400-signal-before-a-jobs-start.md) serves ordinary jobs.

**Test.** `TestASignalWaitsForWordOfTheStart`, "a workflow".

**Cost.** The signal is not saved meanwhile, so a client that gives up has sent none.

# T37-1: a restore cancelled the rest of a running array whose chain had been mended

**Found by.** A model tester, on the unchanged programs. It came with the narrowing of [5020](bug-5020-restore-opens-an-array.md).

**How it showed.** An array waited for a job on another cluster. After the backup its owner pointed it at a second try, and cancelled the first. A cluster's restore found two tasks running, and cancelled the other three for needing the first try.

**Cause.** Since 5020, a found task leaves its array waiting for other schedulers' jobs. But it shows that either its own list or the array's was replaced, and nothing tells which. The kept list was trusted enough to cancel by.

**Fix.** The array is marked as overtaken. A dependency that fails then leaves it waiting, as `keep_waiting` does, until `tutti after` gives it a new list. That is safe in both cases. Dropping the failed dependency would have run the tasks unasked in 5020's, and setting `keep_waiting` itself would have changed the owner's spec.

**Cost.** The owner must repeat the `tutti after`.

**Test.** `TestARestoreCancelsNoTaskOfARunningArrayWhoseChainWasMended`.

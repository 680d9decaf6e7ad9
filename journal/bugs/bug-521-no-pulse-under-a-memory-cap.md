# Under `MaxMemPerNode`, holds could outlast their bridge

**Found by** a developer, on real Slurm, in trying [the memory caps](bug-247-memory-cap-on-mixed-nodes.md). `tutti clusters` warned of it. With `EnforcePartLimits` there was no pulse and no reaper.
Without, each renewal of the pulse reported an error, so no new reaper was called when the first one's shift was over.

**Cause.** The pulse and the reaper's starter named no memory, which with no `DefMemPerNode` means all of a node's.

**Fix.** They ask for 1 MB, as a receipt does. I expected a partition's `MinNodes` to do the same harm, and it does none.

**Test.** `TestBridgeHasAReaperUnderAMemoryCap`, on real Slurm.

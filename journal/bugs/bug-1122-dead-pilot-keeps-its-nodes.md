# With the bridge down, a dead pilot's nodes stay held until Slurm misses its node

**Found by** the explorer, in virtual time: `--slurm` seeds 7002606 and 7005329. It is still open, and was not shown on a real Slurm.

**How it shows.** A pilot's first node dies, at its gate or after its start, while the bridge is down or cut off. Its job and reservation keep the other nodes for as long as Slurm takes to miss the node, which is 100 s in the model.

**Cause.** The reaper leaves a job that Slurm shows as running, since a live piece may run for days on its lease. It has no way to tell a dead pilot from a live one.

**No fix was built.** A pilot could keep a pulse of its own in its job's comment. That is a call to the controller every few seconds for each piece, and a controller that is slow to take them would have healthy work killed. Idle nodes cost less.

**Test.** `TestKnownAPieceWhoseFirstNodeDiesKeepsItsOthersWhileTheBridgeIsDown`, which is expected to fail. The judge is right, so the seeds still fail.

**Settled.** The guards now [cancel such a job](../evidence-on-slurm.md#a-first-node-that-dies-with-the-bridge-down).

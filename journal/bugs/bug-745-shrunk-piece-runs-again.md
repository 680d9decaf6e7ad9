# A piece that gave a node back to Slurm completed, and ran again

**Found by** a tester, which is a model, on real Slurm. The script called `scontrol update NumNodes=1`. It is a regression from our fix for lost second nodes.

**Cause.** Slurm kills the guard on a node that leaves the job. The pilot's roll was the job's first list of nodes, so it took that for a node that had died.

**Fix.** Before a silent or signalled guard counts as a loss, the pilot asks Slurm for the job's nodes, [until it answers](bug-883-shrunk-piece-and-a-stalled-controller.md). One that a running job no longer has is struck off the roll, and leases do without it.

**Test.** `TestBridgeRunsOnceWhateverAScriptDoesToItsJob`, "giving a node back".

**Cost.** A lost node is acted on up to 3 s later if the controller does not answer. The piece is still charged for all the nodes that it began with, and its reservation keeps them.

**Settled.** The charge and the reservation now shrink from the scan that shows it. `squeue`'s `ResizeTime` would date it better, but 22.05 prints `INVALID`.

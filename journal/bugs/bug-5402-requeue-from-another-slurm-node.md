# 5402: `tutti requeue` failed in a task on a Slurm piece's other nodes

**Found by** a model that read the code. On real Slurm the task was asked for a credential, and the workflow completed after one run.

**Cause.** Only the script's node has a watchdog. Tests on one machine share its socket.

**Fix.** The command has `srun` repeat it on that node, which needs the controller.

**Test.** `TestBridgeLetsATaskOnAnotherMachineRequeueItsJob`, on real Slurm with a network for each node.

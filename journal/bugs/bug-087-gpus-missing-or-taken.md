# 87: a task got GPUs that its node lacked, or that another task had

**Found by** a model that tested the nodes.

| how it showed | cause | fix |
| --- | --- | --- |
| On nodes with 8 GPUs and with 2, a task on the second got number 5. | Every node was taken to have the first one's count. | The roster has each node's count, if they differ. A step keeps off nodes with too few, and a task that asks for none sees its own node's. |
| After `srun` was killed, the next step got its GPU while the task was saving its work. | A claim ended with the caller's connection. | Each supervisor also takes its GPUs from its own node's watchdog, until its last process is gone. |
| Two steps with `-O` or `-s` got one GPU. | Those were read as `--overlap`. | They share CPUs only. |

Keeping the claim for 5 s after a killed caller would have been less code, but is wrong if the node is cut off or the task is stuck.
CPUs still go to the next step at once. Tasks are not bound to them, so that only crowds a node for the grace.

**Tests.** `TestATaskGetsOnlyGPUsThatExist`, `TestATaskGetsOnlyGPUsThatAreFree`.

**Cost.** New fields in the roster and the launch, and a second socket in each watchdog.

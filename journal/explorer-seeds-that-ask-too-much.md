# Seeds on which the explorer asks for more than is promised

12,000 new seeds, and 3,000 with `--slurm`, all from 7000000, had seven failures. Four were bugs ([781](bug-781-slurms-limit-hides-a-dead-node.md) and a booking that a window dropped). These are the others. The judges were left as they are, so the seeds still fail. That was at 91c99058: plain seeds in that range have since become [narrow ones](which-mistakes-the-explorer-catches.md), which draw other sites.

| Seed | The judge says | What happened |
| --- | --- | --- |
| 7011787 | a refused job exists | A drain took a booking's nodes in the 2 ms between its agreement and its answer. The answer was "not booked", the job is `failed`, it never ran, and its holds went at once. That is the manual's refusal. The judge takes any agreed start for a granted booking. |
| `--slurm` 7002408 | holds outlived the bridge by 30 s | The bridge was cut off, and killed 12 s later. The judge counted from the cut. The reaper counts from the last pulse, which came just before the kill. |
| `--slurm` 7002606 | the same | The bridge was paused, and a node died under a pilot at its gate. Slurm took 100 s to miss the node, and the reaper leaves a job that Slurm shows as running. |

For the second, the pulse could be made to end no later than the holds' lease. The reaper would then race with a parent that comes back in the lease's last seconds, and remove promised holds. We did not try it.

Later sweeps, of 8,000 seeds with `--slurm` and 4,000 narrow ones, had five more failures.

| Seed | The judge says | What happened |
| --- | --- | --- |
| `--slurm` 7006934 | a workflow completed twice | A node died 0.6 s after its script, with the bridge cut off and no receipt. That is promise 2's exception for an end that is never heard. |
| `--slurm` 7007066 | a workflow was not brought forward | Three came to their gates at once, 9 s before T, and the parent declined a move. No promise was broken. Why it declined was not found. |
| `--slurm` 7005329 and 7006593 | holds outlived the bridge by 30 s | Not diagnosed. They have the message of the two above. |
| 7100325 | a workflow failed with all of its nodes, and ran again | Its script's lease ran out 0.2 s before the other nodes' shares failed, so the second run was right. The judge seems to see only one end for each piece. |

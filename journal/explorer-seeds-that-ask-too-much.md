# Three seeds on which the explorer asks for more than is promised

12,000 new seeds, and 3,000 with `--slurm`, all from 7000000, had seven failures. Four were bugs ([781](bug-781-slurms-limit-hides-a-dead-node.md) and a booking that a window dropped). These are the others. The judges were left as they are, so the seeds still fail.

| Seed | The judge says | What happened |
| --- | --- | --- |
| 7011787 | a refused job exists | A drain took a booking's nodes in the 2 ms between its agreement and its answer. The answer was "not booked", the job is `failed`, it never ran, and its holds went at once. That is the manual's refusal. The judge takes any agreed start for a granted booking. |
| `--slurm` 7002408 | holds outlived the bridge by 30 s | The bridge was cut off, and killed 12 s later. The judge counted from the cut. The reaper counts from the last pulse, which came just before the kill. |
| `--slurm` 7002606 | the same | The bridge was paused, and a node died under a pilot at its gate. Slurm took 100 s to miss the node, and the reaper leaves a job that Slurm shows as running. |

For the second, the pulse could be made to end no later than the holds' lease. The reaper would then race with a parent that comes back in the lease's last seconds, and remove promised holds. We did not try it.

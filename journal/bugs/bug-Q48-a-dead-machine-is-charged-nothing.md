# Q48: a dead machine was charged nothing, and six other seeds traced

**Found by** the explorer, on fresh seeds that a model played.

**How it showed.** In seed 8933599277447 two of a piece's four machines died, after 261 and 281 s. Its schedulers were then away for ten minutes, and a third machine was frozen for 470 s. The two were charged nothing.

**Cause.** A lost share is charged up to its last word, less the time for which it was frozen. That time was the longest of any share of the run, even one that was frozen afterwards.
Runs that outlive their nodes already kept it for each share.

**Fix.** All runs do. It costs one more saved row for a share that has been frozen.

**Test.** `TestADeadMachineIsChargedThoughAnotherIsFrozenAfterwards`.

## The other seeds

These were read in their logs, and not changed.

| Seeds | What happens | Whose fault |
| --- | --- | --- |
| 3382235206344611, 36039792202822435 | A firewall keeps agents from their arbiters. They take 5 s to learn that, and until then their jobs get short fences. An outage begins within 3 s of their start, so no leader can switch those off | The agent's. It should count an arbiter as unreached until that has answered once |
| 3382235206344619 | A spare that has run its prolog stays idle until the job ends, for its epilog's sake | The audit's. The manual says so, and the audit allows it only before the start |
| 4398046512483 | A drain takes all the nodes that a workflow has prepared. It keeps its promise until T, and then misses it and its fallback | T37-9. The audit blames a leader that was lost 12 s before |
| 4616284176122911912 | A booking's cluster returns 9 s before its start, and begins its prologs. The parent releases that hold in the same moment, so they are run again 0.3 s before T, and are late | Not decided. The outage lasted 29 s, which excuses the start, but the audit refuses the later promise |
| 36035394693759328, 37167891065340285 | A node that was prepared for one piece is given to another piece of the same attempt, and runs its prolog again | Not decided. A node that rejoins its job has one epilog by design, and the audit allows that only after a fault on the node |
| 30471934508532034 | A restored parent stops an attempt, with a grace of 45 s, and will hold the job afterwards. Its clusters keep it a place meanwhile, as for any requeue | The parent's, by our reading. The job got no start |

Seed 162419857655071406 now passes, and we do not know which change did that.

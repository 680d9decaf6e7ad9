# An outage uses up the limit of a piece that waits

**Open.** Word that a piece is ready goes through its cluster's scheduler and the parent. While one is down, a piece that needs it waits, and its limit runs.
The workflow then ends as `timeout`, and is charged, though its work would have fitted.

| Seed | Bridge down | Limit | What happened |
| --- | --- | --- | --- |
| 73014444239 | 307 s | 268 s | The work, of 9 s, never began |
| 1128171945590790 | 399 s | 296 s | The same, with both pieces on one cluster |
| 73014444283 | 243 s | 310 s | It began with 43 s left, and needed 44 s |

| Option | Verdict |
| --- | --- |
| Give the seeds longer limits | It hides the loss |
| Requeue a timeout if a waiting piece's needs were all ready | It misses the third seed. In the second, the service's readiness never reached the bridge |
| Count each limit from the script's beginning | The nodes are held only until T and the limit |
| Date readiness on the node, put it in the receipt, and requeue a timeout whose cue was late | Likely right. It changes the verdict of every workflow with needs, and was not built |

**Test.** `TestKnownAnOutageUsesUpTheLimitOfAPieceThatWaits`.

# An outage uses up the limit of a piece that waits

Word that a piece is ready goes through its cluster's scheduler and the parent. While one is down, a piece that needs it waits, and its limit runs.
The workflow then ended as `timeout`, though its work would have fitted.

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
| Date readiness on the node, put it in the receipt, and requeue a timeout whose cue was late | Chosen |

Each node dates both its readiness and its cue, so the verdict needs no scheduler to have been there. A cue that took over 5 s makes a timeout a loss, as frozen time does.
The price is that a job which was too long anyway runs once more. A bound in proportion to the limit would spare long jobs that, but would call some timeouts the job's own that were not.

The explorer had allowed any job with needs to time out, on Tutti's own clusters too. It no longer does.

**Tests.** `TestATimeoutIsALossOnlyIfAnOutageKeptAPieceWaiting`, the three seeds, and on real processes `TestAWorkflowRunsAgainIfAnOutageTakesItsWaitingPiecesTime`.

# T39-1: a far service with a short listen queue took seven connections a second

**Found by** a tester, which is a model, in the fix for T36-1.

**How it showed.** 2,000 requests to Python's stock HTTP server, which had taken 2.5 s, ran into a limit of 40 s. Of 1,000 one-record connections, 344 arrived before the sender's limit, and the workflow was `completed`.

**Cause.** An end dials its script one connection at a time. The kernel drops a SYN that finds the queue full, and tries again after a second, so every connection waited for that while the service idled.

**Fix.** A dial that has had no answer is given up and made again, after 2 ms at first and 100 ms at most. It keeps its turn meanwhile. The requests take 1.7 s, and all 1,000 records arrive.

| Option, not built | Why not |
| --- | --- |
| A short timeout on the dial | On a busy machine it also closes connections that were made, and the script would accept those as empty callers. So the socket's state decides |
| Dial in parallel again | That is the loss in T36-1 |

**Cost.** Ten tries a second for as long as a script's queue stays full.
If the porter stalls for a second between seeing no answer and closing that socket, the kernel's own try may get in, and the script sees one empty connection. No bytes are lost by that.

**Test.** `TestACallThatFindsTheQueueFullIsMadeAgain`, which counts tries and not time.

# T36-1: a far service was stopped while its own machine still had bytes for it

**Found by** a tester, which is a model.

**How it showed.** A service that took 5 s to listen got 0 of 100 records. One with a queue of 50 got about 250 of 300 short connections. Both workflows were `completed`, with no fault.

**Causes.** The sender's wait (T29-1) ended once the far porter had read its frames, though that was still dialling the script.
And the porter dialled a burst all at once. The kernel answered some with SYN cookies, let them write and close, and then reset them.

**Fix.** A service's end answers a sender's go-away only once every stream has been written to the script's socket. Every end dials its script one connection at a time.

| If | The wait ends |
| --- | --- |
| The service ends, or is cancelled | With its script |
| It never listens, or stops reading | After 10 minutes with nothing taken |
| The connection had no bytes, or its sender never finished it | At once |
| The workflow is stopped, or the link or the service's machine is lost | As before: by that order, or at the sender's lease or limit |

**Cost.** A completed script keeps its nodes while its service is late, and for 10 minutes if that never listens. T31-1 and T33-3 can happen in that time too.
While a script's queue was full, its new connections waited behind the kernel's next try of the first, which was T39-1.

| Option, not built | Why not |
| --- | --- |
| The service's agent puts off its SIGTERM | It would free the sender's nodes, but needs a word between porter and agent, and again in a pilot |
| Every end keeps its senders waiting | Only a service is stopped for their ends |

**Wrong guesses.** With the wait alone, the burst still lost 50. I took those for connections that would get into the queue later, and waited until no packet was in flight, which changed nothing.
I then blamed the lease (T36-3). The kernel's counters settled it: 47 records lost, and 47 `SyncookiesFailed`.

**Tests.** `TestAFarServiceThatListensLateGetsACompletedScriptsBytes`, `TestAServiceWithAShortQueueGetsAllOfABurst`, `TestAFarServicesEndEndsTheWaitForItToListen`, `TestASenderLeavesAServiceForWhichNoBytesWait` and `TestEveryWaitForAHandoverEnds`.

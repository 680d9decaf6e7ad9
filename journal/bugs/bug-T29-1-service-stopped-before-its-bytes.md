# T29-1: a far service was stopped before a completed script's bytes had crossed

**Found by** a tester, which is a model.

**How it showed.** A model sent 100 records to a service at a partner, and exited with 0. The service got 0 to 21 of them, and the workflow was `completed`. It took no fault.

**Cause.** The parent stops a service once the other pieces have ended. Word of an end takes one trip between the sites, and a new tunnel takes several. After an outage, too, the partners' session is back before the tunnel is.

**Fix.** In a workflow that spans sites and has a service, an agent tells of a script's exit with 0 at once, and of its end only when its porter has gone. To the schedulers that looks like a grace, so the outcome is settled and the partners' leases grow.
The wait ends at the script's lease or limit, or when the workflow is stopped for any other reason. A bridge already waited so. The task says whether to wait, in a field that crosses between sites. The link's version had not been released, so it keeps its number.

| Option, not built | Why not |
| --- | --- |
| The service's machine waits | It cannot know of a tunnel that has yet to open |
| A fixed delay in the parent | An outage or a slow link outlasts any |
| Every script with a tunnel waits | Its node would idle through an outage for nothing |

**Cost.** The script's node is kept meanwhile, at no charge.

**What is left.** An outage that outlasts the sender's own lease or limit, and not the service's, has the old race at its end. The order that ends the wait is sent once, so an agent that misses it waits on.

**Tests.** `TestAFarServiceIsStoppedOnlyOnceItHasACompletedScriptsBytes` and `TestACancelEndsTheWaitForAScriptsBytesToReachAService`.

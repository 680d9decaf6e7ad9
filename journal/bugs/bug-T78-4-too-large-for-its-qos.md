# T78-4: a queued piece that was too large for its QOS waited for ever

**Found by** a tester, which is a model. With `MaxTRESPerJob=node=1`, a plain account's piece of two nodes never failed, and its partner's pilot idled.

**Cause.** A plain account's scan has no limits, so only the job's reason shows one. The bridge knew only the reasons for limits on time.

**Fix.** A reason for any bound on one job refuses the piece, with Slurm's word for it. As with any limit, a piece that Slurm had first shown without that reason waits for a day before it fails.

**Tests.** `TestAReasonSaysWhetherAPilotCouldEverStart` and `TestAQueuedPieceThatPassesALimitForOneJobSaysSo`.

**Cost.** None was found.

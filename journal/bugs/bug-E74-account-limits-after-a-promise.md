# E74: Slurm's accounting can cost a promised start

**Found by** a review of the journal and the manual, by a model. It is open.

**Fixed.** A piece that names a QOS with `PartitionTimeLimit`, `PartitionMinNodes` or `PartitionMaxNodes` was refused by bounds that Slurm waives. `TestBridgeLetsAQOSPassItsPartitionsLimits` shows that on real Slurm. A default QOS's leave, `UsageFactor` and `LimitFactor` gave wrong refusals too, and now count. `TestBridgeCountsAQOSsFactors` shows the last two. The first version counted any `UsageFactor` below 1, and real Slurm then kept the pilot pending: it needs `UsageFactorSafe`.

**Still open.** A reservation keeps nodes, and no room in a limit. Only a running job has that, so a pilot that was submitted early would keep none, and holding the account's other jobs would change what is not the bridge's. Neither was built. `TestBridgeKeepsAStartThoughALowerJobFillsItsAccountsLimit` is expected to fail.

**The explorer hid it,** by giving the ordinary jobs of a limited Slurm to a user with no workflow. They are their users' again. A lost start is excused only if its owner's later job began after the hold, and still had a place just before T.
`TestALowerJobOfItsOwnersCostsNoWorkflowItsStart` is expected to fail on such a seed.

# A clean restart of `slurmctld` gave up every promised start on idle nodes

**Found by** a tester, which is a model, on real Slurm. The last release has it too. With a higher job waiting, T moved by 10 hours.

**Cause.** For 3 s after a start, Slurm shows idle nodes as `unknown`. The bridge took any such state for down, and gave a hold up on one scan, however far off its start was.

**Fix.** A node that Slurm has yet to ask takes no new hold, and costs no promised one. In the last lead time before the reservation it is replaced, if another can be had.

**Tests.** `TestNodesThatSlurmHasYetToHearFromCostNoStart` and `TestOnlyANodeThatSlurmHasYetToAskIsUnheard`.

**What failed.** We first spared nodes that do not respond too, which [failed workflows](bug-880-go-on-a-node-that-does-not-respond.md).

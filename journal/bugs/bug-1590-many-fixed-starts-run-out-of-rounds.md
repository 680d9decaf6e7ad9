# Many fixed starts that ask together run out of rounds

**Found by** a tester, which is a model, as a lead beside [1420](bug-1420-forced-repeats-use-up-rounds.md). A developer, also a model, showed it on real processes.

**How it showed.** Twelve fixed starts were let in together. Each needed its own kind of node on one cluster, and all fitted at one time. The last three were promised 10, 20 and 30 hours later.

**Cause.** The parent takes every hold that a quote did not know of off that quote's room, whatever its kind. So each round trip placed one workflow, and the others
asked again. Each could do that eight times.

**Fix.** A repeat is not counted among those if the start is later only for holds that may be on nodes which do not suit the workflow. Nor are the repeats that it forces on later workflows.
Each follows another's hold, so they end. They are bounded at 256, which is as many as ask together.

**Not taken.** Leaving such holds out of the sum would save the rounds, but only where the kinds have no node in common, and it would change every workflow's start.

**Test.** `TestManyFixedStartsOnDifferentKindsOfNodeAreAllPromisedTheirFirstRoom`. On real processes 40 were all promised their first room, and so were 20 that could also use a common kind.

**Cost.** So many such workflows take as many round trips, and later ones that share a cluster may wait for those.

**What stays,** by reading. The parent does not know the kinds of node of a cluster that keeps its own Slurm, so there the bound is still eight.

**Settled.** On a Slurm cluster any hold now counts as one that may be on other kinds. In the model, some of 16 had been promised 6 hours late, and now none is.

# A limit that Slurm's admin raised did not stand

**Found by** a tester, which is a model, on real Slurm. The manual said that a limit which is set later stands.

**Cause.** That sentence was written for a fix that stopped the bridge from undoing a shorter limit, and said too much. A piece's limit is Tutti's: its partners' plans, its lease and its reservation all end by it, on every kind of cluster, and a running job's cannot be changed.

**Fix.** The sentence now says so. The behaviour is the last release's, and no test is new.

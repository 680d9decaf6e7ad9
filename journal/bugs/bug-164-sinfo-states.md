# `sinfo -t` missed nodes that are in two states

**Found by** a tester, which is a model, as a lead. A test then showed it.

**How it showed.** The lead said that `-t drain` omits a drained node that is down. It does not: it was `-t down` that omitted it, and `-t alloc` omitted a draining node. Slurm 22.05 lists the first under both.

**Cause.** The filter went by the one state that is shown.

**Fix.** It also goes by whether a node is down, drained or busy.

**Test.** `TestSinfoFindsANodeByEachStateThatIsTrueOfIt`.

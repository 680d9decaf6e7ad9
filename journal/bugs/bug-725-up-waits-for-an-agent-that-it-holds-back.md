# `up` waited for an agent that it held back

**Found by** a tester, which is a model, on real processes. It came from [the first fix to moves](bug-135-node-moved-between-clusters.md), so the last release did not have it.

**How it showed.** An agent had once gained a moved node, and now lost one on which `down` had ended a job. `up` waited 90 s and stopped the site.

**Cause.** Every agent that had ever gained a node was held back until every node that had ever left was idle, which only its old agent can say.

**Fix.** Only an agent that has yet to run with its new nodes is held back. If that is also the old agent of another node, as when two swap nodes, its folder says whether a script is left there, and its word is not awaited.

**Test.** `TestUpWaitsForNoAgentThatItHoldsBack`.

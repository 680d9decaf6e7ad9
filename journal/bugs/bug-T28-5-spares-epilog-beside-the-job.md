# T28-5: a node that a job never gets runs its epilog beside it (open)

**Found by** a model tester.

**How it showed.** The epilog removed the job's shared folder under its script, with no fault.

**Cause.** A spare is dismissed at the start. So is a node that ran the job's prolog only to be timed, once that has passed.

**What failed, for nodes that are timed.** aac9ac9a and 6aa8f526 timed a node only once the job had completed. That brought [T34-1](bug-T34-1-late-epilog-overwrites-results.md), and d889f8c4 undid it.

**Not chosen.** With a made-up id, a prolog that asks the scheduler about its job would fail and drain the node. Keeping the node until the job's end would delay others.

**What failed, for spares.** d30253c5 plans them for the whole run, and the tester's case then passes. e8b8a5b4 reverts it.
A piece of one node held up to three, and in `TestSpareSlicesLieOnOtherMachinesAndComeFreeAtTheStart` a waiting job started at 2,007 s and not by 120 s. It changes every hold's span in the planner, and was not tried under faults.
Freeing a spare with its epilog still owed would need an agent to keep several debts for one node.

**Left to try.** To time no node where there are epilogs would cost only longer leads. Keeping spares costs idle nodes, and needs its planning tried under faults.

**Tests.** `TestKnownASpareRunsItsEpilogBesideTheJob` and `TestKnownATimedNodeRunsItsEpilogBesideTheJob` are expected to fail.

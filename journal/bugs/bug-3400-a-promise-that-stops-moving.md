# A promise across sites can stop moving earlier

**Open.** In `check run --plan partners --seed 1`, two of 1,277 jobs kept a T four minutes away, though their clusters soon stood idle. No job was lost.

Each had a part at all three sites, and was promised within 3 s of the kill of one host's leader, on overloaded cores. Neither moved even once. Each one's reason named its
home's own cluster with "it has no room much sooner", so the parent lacked that part's nudge. The child must have taken it as heard.

The cause is not known. 52 simulated bursts, with leaders and facilities killed, paused and cut off, did not show it, so only that check's rule "every job finishes" tests for it.

A hold in `awaitingPartners` nudges again only if a workflow yields nodes, and `rouseHolds` drops such a wish when it is over its rate. So a nudge that is lost in any way near the end of a
busy spell stays lost. Keeping the wish until the rate allows it would cover all of those ways. That has not been tried.

Seed 3 showed a milder case. Of two like workflows of one user, the later moved into a gap 8 s before the earlier, which still started well before its own promise. The earlier may have been resting after a failed move.

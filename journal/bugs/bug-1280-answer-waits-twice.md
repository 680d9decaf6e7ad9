# An answer waited for a silent agent on two leaders in turn

**Found by** the outside check, in `lone` with seed 1. Four answers took 2.05 to 2.41 s.

**How it showed.** Two agents were cut off as jobs were launched on them, and their cluster's leader was lost a second later. Questions about those jobs, and listings, all came back 1.5 s after the election.

**Cause.** They waited up to 1 s for the launch on the old leader, and then for as long as the new one waits for its agents before it plans. So a leader that is only paused, and takes 0.55 s to replace, was enough too.

**Fix.** In a small cluster, a question about a run waits only 0.4 s for a new leader's agents, as one about nodes already did. It then gets the answer that it would have had at 1.5 s.
The long wait stays where the short one would only say `unknown` of healthy work, as after an outage, and while the leader's clock is a guess.

**Turned down.** To count the wait from the launch would not help a listing, which went on to wait for the agents' other jobs.

**Test.** `TestANewLeaderKeepsNoAnswerBackForAnAgentThatWasJustHeard`. On real processes, with a paused agent and a killed leader, a listing took 2.5 s before and 1.4 s now.
Two reruns of the check on four crowded cores decided nothing: both failed this rule, and even their own faults came up to 1.7 s late.

**Cost.** A job that ended during the election may be shown as running until its agent finds the leader, within the 5 s that news may take.

**What is left.** We had worked out that a whole second for a launch, then a paused leader, then the 0.4 s, could still add up to 2.3 s. We then tried to show it in the simulator, with the leader paused or cut off at its worst moment, on 60 seeds.
The slowest answer took 1.93 s. `TestAnAnswerThatWaitsForASilentAgentOnTwoLeadersInTurnTakesUnderTwoSeconds` keeps that. It leaves a real machine only 70 ms.

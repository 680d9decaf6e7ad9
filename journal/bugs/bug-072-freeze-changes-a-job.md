# 72: a freeze changed what a job did

**Found by** a model that tested the nodes.

## A shell went on past an unfinished command

**How it showed.** With no control group, a script with `set -m` saw its command "exit" with 147 at the fence, went on, and completed.

**Cause.** The freeze sent SIGSTOP to parents first, but did not wait. A shell that sleeps in `wait4` looks at its children before it
looks at its own signals, so it saw its command stop whenever that got a CPU first.

**Fix.** A process is stopped only once its parent has stopped. After 0.5 s the sweep stops whatever is left, because the fence must
hold. So a shell that gets no CPU for that long can still notice. A control group has no such limit.

**Test.** `TestAShellWithJobControlDoesNotNoticeAFreeze`. Its first draft passed without the fix: on an idle CPU the shell always wins.
It now shares one CPU with its spinning command, and does not preempt it.

**Cost.** A freeze takes a few milliseconds for each level of processes, and up to 0.5 s for those that keep forking.

## A job timed out for time that it was frozen

**How it showed.** After an outage, the script's agent was paused for 17 s. The job's other node thawed first, and reached its limit while the script still had time in hand.

**Cause.** A node that stands by gets the longest freeze that the scheduler has heard of. It hears nothing of a script that stays frozen behind a silent agent.

**Fix.** For a script with several shares, the overtime has the node timeout added, which is as long as that silence can last. The script itself
still makes up only its own frozen time, and its end stops the others. Thawing only when all agents are in touch was the first idea. But a paused agent counts as in touch for 2 s.

The mirror image was there too: a script that thawed first used up its limit waiting for tasks that were still frozen. It is now thawed last, once every other share is heard to run.

**Tests.** `TestANodeThatStandsByOutwaitsAScriptThatIsThawedLater`, `TestAScriptIsThawedOnlyOnceItsOtherNodesHaveBeen`.

**Cost.** After a freeze, the plan expects such a job to stay for one node timeout longer, and a script stays frozen while any of its agents is silent.

## A job's nodes froze up to a minute apart

**How it showed.** It was found by reading. Each agent is renewed in its own time. So a script used up its limit on tasks that had frozen first, or a node reached its own limit while the script was already frozen.

**What would not do.** Having the scheduler give all of a job's nodes one fence only moves the gap, since an outage can begin between two renewals. Having a node freeze its tasks at the limit, and not stop them,
would take the SIGTERM from tasks whose script has truly timed out, and does nothing for a script whose tasks froze first.

**Fix.** Two minutes before its fence, a script's watchdog compares fences with its other nodes, and all take the earliest. An earlier fence is always safe. One that is over two minutes earlier is not from the same outage,
and is ignored. Any later renewal undoes it. Nodes that cannot reach each other either still freeze apart. We thought that harmless, since no step gets through to them, and took the two known issues out.
A second reader, a model, showed on real watchdogs that such a node still times out while the script has time in hand. No word can pass between them then, so they cannot agree, and both are known issues again.
The cut case of `TestANodeThatStandsByOutwaitsAScriptThatFrozeFirst` and `TestKnownALateScriptsTasksAreStoppedEarlyOnANodeThatIsCutOff` are expected to fail.

**Tests.** `TestAJobsNodesFreezeTogetherInAnOutage`, `TestOnlyANearFenceIsSharedAndOnlyUntilARenewal`.

**Cost.** One or two handshakes for each other agent, after ten minutes with no renewal.

**Later.** Nodes that cannot reach each other now [give the job the benefit of the doubt](../a-doubt-about-a-limit.md).

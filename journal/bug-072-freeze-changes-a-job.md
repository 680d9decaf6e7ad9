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

**What remains,** by reading. A job's fences fall up to a minute apart. A script gets no time for tasks that froze that much before it did. And a node whose own limit comes
between the script's fence and its own is gone when the script thaws. Both take an outage of over ten minutes, and a job that needs its last minute.

Two ways out were worked through, and neither was built. Giving all of a job's nodes one fence only moves the gap, since an outage can begin between two renewals. Having a node freeze its tasks at the limit, and not stop them, once it has heard
nothing for ten minutes, would take the SIGTERM from tasks whose script has truly timed out, and does nothing for a script whose tasks froze first.

**Tests.** `TestANodeThatStandsByOutwaitsAScriptThatIsThawedLater`, `TestAScriptIsThawedOnlyOnceItsOtherNodesHaveBeen`.
`TestANodeThatStandsByOutwaitsAScriptThatFrozeFirst` is expected to fail.

**Cost.** After a freeze, the plan expects such a job to stay for one node timeout longer, and a script stays frozen while any of its agents is silent.

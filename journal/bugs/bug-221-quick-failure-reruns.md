# A script that failed at once ran again for a paused agent

**Found by** a tester, which is a model, in trying to break the fixes to outcomes. It exited with 3 within 10 ms, and another node's agent was paused for 7 s. The fixes had caused it.

**Cause.** Any node that never started went before any failure.

**Fix.** An order that came too late counts against an ordinary job's failure only from 1 s after the launch. Until then the node was not overdue. A node that refused its start still counts from the first.

**Tests.** `TestAQuickScriptNeedsNoneOfTheNodesThatItsEndKeptFromStarting`, which had pinned the wrong answer.

**Cost.** A script that gives another node less than a second is blamed for that. The line cannot be the start window, since a script that waits 2 s for its node [must run again](bug-129-failed-without-a-node.md).

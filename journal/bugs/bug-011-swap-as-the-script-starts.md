# A completed workflow runs again if a node was swapped as its script started

**Found by** the developers, who are models, and had written it into the manual as a limit. It stays open.

A node can fail between go and T + 4 s, and is then replaced. If a script started before it heard of that, it has the dead node's name, and the attempt counts as lost.

| Option | Why not |
| --- | --- |
| Let a completion stand | The script may have sent its work to the dead node, and exited with 0 all the same. That is [the wrong answer](bug-066-completed-without-a-node.md) that was just removed, and nothing shows whether a script read its list |
| Swap nothing after go | The node then never starts, so promise 1 has the attempt abandoned anyway. Starts that a swap now saves would be lost too |
| Have scripts wait until every node has started | The node can fail just after saying so, which gives the same second run. Every start would also need all the schedulers at T |
| Hold it, as [one whose completion is in doubt](bug-500-completion-behind-a-given-up-start.md) | There the work is known to have been whole, and [beside a silent machine](bug-1160-completed-beside-a-silent-machine.md) no node is known to have failed, and later word can tell. Here a node is known to have failed before the script began, no word can ever end the hold, and the last release's manual promises a requeue "however that script ends" |

The first two were later built, and run on real processes. A node's watchdog was stopped between go and T while the script's agent was paused, and the script wrote down its list.

| Built | What happened |
| --- | --- |
| A completion stands | The job was `completed` on `a[1,3]`, after one run that had worked on `a[1-2]`. So a second run became a wrong answer |
| No swap after go | The script still ran twice. Without the pause, a start that the swap had saved was lost as well |

So the job did lose one of the nodes that it was given, and a second run is the safe answer. One thing is narrower: a run is now decided when its script exits, and not when its leftovers have gone, and no node of a decided run is swapped.

`TestAScriptThatCompletedDoesNotRunAgainForANodeThatWasSwappedAsItStarted` is expected to fail.

**Later.** Such a job is now held until it is heard of or settled: see [the two contracts](../two-contracts.md).

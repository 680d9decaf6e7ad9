# Machines that die without a word

## The problem

The first design said that silence never ends a job. With one agent for each node, silence is the ordinary node failure. A machine that died
5 minutes into a four-hour workflow left its partner running alone for 14,040 s, shown as `running`. A 3 s job on a node that was cut off
was shown as running for 918 s, and then ran again. An outside check passed every run in which only replicas failed, and failed every run
in which agents did. Our own checks passed, because they excused what the manual excused.

Three questions had shared one clock: what to tell users, when to stop waiting, and when the job may run again. Each now has its own.
Unless a figure is given, the options below were weighed on paper, and only the chosen one was built.

## What users are told

`STATE_UNKNOWN` is -1. The next number, 9, was the obvious choice, but released clients take every state from 5 up as final, so their `wait`
would have returned success for a job on a dead machine.

| option | a released client, on an unknown job |
| --- | --- |
| 9 | `wait` exits 0, and `sbatch --wait` ends |
| `running`, with a field for the silence | says `running`, as does any program that reads only the state |
| refuse, unless the request asks for the new state | every listing fails for two minutes whenever a machine dies |
| -1 (chosen) | `queue` and `show` say `unknown`, and `wait` waits. `squeue` and `sacct` say `PD`, with `ReqNodeNotAvail` |

The last row was tried with the released binary. Its `PD` is wrong, but makes no tool resubmit, and nothing on the wire could make it say otherwise.

The child tells the parent of a silence as soon as the session ends, after 2 s, and the parent decides at 5 s by its own clock. If the child
waited, a link that was cut at 4.9 s would leave the parent saying `running` until it noticed, at 7 s.

A new leader cannot know how long an agent has been silent. Saying `unknown` at once would be right, but every failover would then make every
job flicker. Questions wait for the agents, which takes at most the 1.5 s that planning already waits.

**The last word.** An idle agent reports once a minute, so the old figure was up to 90 s out. The session's heartbeats give it to within
0.4 s, for no more messages. We then found two holes with the explorer:

- A leader that dies with its agents takes that knowledge with it. We saved it each 30 s, to keep a test's count of writes, and five fixed seeds
  were charged short, one with 43 of at least 58 node-seconds. It is now one small row each 2.5 s, while anything runs.
- Heartbeats can get through while a report does not. A job of 1.1 s was charged 5.4 s, and shown as running until the session was found stuck,
  after 10 s. A segment now says what it still owes, and a stuck session ends after 4 s.

The outside check found a third kind, three times over. As a silence ended, a job that had been over for long was `running` for up to 0.4 s:
while its other nodes were told to stop, between a report and the parent's step, and in a new agent's first inventory, before it had found its
watchdog dead. Each place now has the news before it drops the silence.

## When to stop waiting

| option | against it |
| --- | --- |
| A run stays live until its fence, and is only shown as requeued | Much the simplest. But the job is out of the queue for ten minutes, and lower jobs take its nodes for a day |
| The run ends, and the share is forgotten | Nothing can lift the fence early, correct the charge, or see that the job had completed |
| The run ends, and the share is remembered as lost (chosen) | An attempt that has ended can now change, at the child and at the parent |

The journal on charging had refused that last cost: "a debt for every share of a dead machine, for ever". The debt is bounded, since a
silent machine gets no new shares. The parent keeps it simple by not telling the child to forget the attempt, so each session repeats it.

**A fenced workflow is not promised a start.** It could be, but the fence is lifted early when the machine returns or is declared dead, and the
start would then have to move. Its parts wait with a reserved start at the fence, and no round begins until the child says that the fence is
gone. That word is also the whole safety argument at the parent: no time is compared there. It costs the 2 s of arming.

**A lease that has run out is not the end.** The scripts may have completed, so the run waits for the node timeout. That would have made every
agent that dies at T cost two minutes where it cost 26 s. So the parent says when a partner is lost for good, and the child then waits no longer.

**Blame.** We first only turned a failure into a node failure when the silent share was given up. A test with a queue behind it showed the rest:
the program crashes at once, its nodes go to lower jobs, and two minutes later it is requeued behind them. An ordinary job now keeps its nodes
until that is settled, and a workflow's parts go back in the queue as soon as it fails. The same test showed that a requeued job lost its
nodes one by one as its shares ended, which had been so for every node failure.

**Counting afresh.** A new leader that always counts afresh never gives up if leaders change each minute. One that never does blames every agent
for an outage. So the saved row says when a leader could last hear, and only a gap of over 15 s restarts the count. That one rule covers no
leader, a paused one, and one that hears nobody.

## The fence

We chose freezing over witnesses. Witnesses would allow a shorter fence, but need quorums among agents, which do not talk to each other.

Twelve minutes is ten of outage, 80 s for the oldest renewal, and 40 s to recover. A renewal answers a report that the agent sends anyway, so a
busy agent gets about one a minute, and an idle one none. It names its shares and gives times on the machine's clock, so a relay that
delays, drops or repeats it can lengthen nothing. Saving each renewal would be 1,700 writes a second on 100,000 machines. One time for
all agents is saved instead, 30 s ahead.

A job's first fence is short, so that one that was sent to a dead machine runs elsewhere after 2 min 20 s, not 12 minutes. That costs one
more message for each launch.

**Overtime** is granted by the leader, and not taken by the agent. Otherwise the leader could not use the limit as a bound on a silent share,
and could not keep a thawed job out of a maintenance window.

`go test ./internal/scheduling/fleet -bench .`, on 100,000 nodes and a busy machine, three runs each, with the agents' work included:

| work | before | after |
| --- | --- | --- |
| a four-node job, from launch to forgotten | 16 to 19 µs | 22 to 25 µs |
| arm, start, lease and kill 30,000 nodes | 52 to 60 ms | 63 to 72 ms |
| load 25,000 runs, and take every inventory | 171 to 182 ms | 287 to 310 ms |

The two versions were not run alternately, and the later one has other changes too. A new leader now marks each run as awaited and clears it
again, and renews every share. We left that, since it is well inside the 4 s that a start allows.

## What the tests catch

Ten bugs were planted, one at a time. Eight failed a test. The two that did not were "never count afresh", which the rule on losing most agents
hid, and "leave overtime out of the bound", which needs a second silence after a thaw. Each now has a test that it fails.

`go test ./e2e -run TestFence -fence` waits out real fences. A job on a machine that was cut off, or paused, ran again after 12 min 8 s to 12 min 12 s.
In the first run the paused script seemed to write 3.5 s after its successor had started. The test had taken the time before it sent the signals
that woke it, on an overloaded machine. We could not show that it stalled there. In 48 wakes at a load average of over 200, no script
wrote later than 10 ms after waking. The test now times both sides of the signals, and passed.

# Finding the leader, and knowing what a failure means

## The problem

With a leader lost, no answer may be slower than 2 s. A killed leader closes its connections, so the client hears at
once. A paused or cut-off leader says nothing, and looks exactly like one that is busy.

## Options

| Option | Cost | Tried |
| --- | --- | --- |
| A timeout of about a second on each try | An overloaded leader is sent all its work again. A listing that needs over a second never ends | no, ruled out by that |
| After a delay, send the request to every replica | Each slow call becomes three | no |
| HTTP/2 pings | They do not notice a leader that still hears its clients but has lost its followers, and a short limit drops good connections on a loaded machine | kept at 5 s, only to clear dead connections |
| After 200 ms, ask the others whether one of them leads, and move only on proof | One `Status` call to each other replica every 50 ms, shared by all stalled calls | chosen |

The proof is a successful `Status`, which only a leader can give. A follower's hint is not enough, since a stale one
would pull calls away from a leader that is merely slow.

## Numbers

One client sent 1,500 submissions, 2 ms apart, to real processes, and the leader got a signal after one second. The
machine was busy, with a load of 40 or more on 32 cores.

| Signal | Slowest answer | Errors | Distinct jobs |
| --- | --- | --- | --- |
| SIGSTOP | 1.00 s | 0 | 1,500 |
| SIGSTOP, the next leader | 1.07 s | 0 | 1,500 |
| SIGKILL | 1.08 s | 0 | 1,500 |

A new command knows no leader and starts at replica 1. While that one was paused, each command took 230 ms.

## Losing every leader at 40 ms

On seven machines 40 ms apart, the one with every leader lost power. The parent served again after 1.15 s, and first answered
at 1.30 s, but some calls took until 1.63 s. One was a workflow sent 0.44 s before the loss, so it took 2.06 s. It was still open
because a promise there took 0.24 to 0.70 s without any fault, on busy clusters. The new parent made its promise at 1.25 s.

We guessed at new TLS connections, but the late calls came from a client that had its connections. The logs and the code gave three causes.

- **The client watched only within a try.** A call that was passed between replicas slept about 130 ms after each round, even if a
  successor had just been proven, and then gave the dead replica a fresh 200 ms. Now the 200 ms count from the call's start, and
  the watch goes on through pauses. It ignores the leader that the call already knows, or one that refuses would be asked without
  pause. After 5 s the old pace returns, so that a long outage draws no flood.
- **A reset on one follower did not help the election.** The dead machine reset one connection after 0.49 s and the other after 0.84 s.
  The first follower campaigned, the second still had faith, and the repeat came later than if neither had heard. Now a
  follower that has had 0.45 s of silence acts on a reset at once, and grants another's pre-vote.
- **Resets at different times undo the stagger.** With the last change alone, 2 of 12 such elections split the vote, at a cost of
  0.4 s. Now a replica that grants a pre-vote waits 75 ms, and of two that cross, the better log or else the lower number goes on.

We measured with real processes behind a relay that adds 40 ms, and one client with 10 workflows, 50 lookups and 10 whole listings
a second. All three leaders were frozen at once. In half the trials their connections also closed, each after 0.4 to 0.85 s. The
table has the range of the slowest answer over four trials, on a machine with a load of about 90 on 32 cores.

| Loss | Call | Before | After |
| --- | --- | --- | --- |
| silent | workflow | 1.31-1.54 s | 1.43-1.55 s |
| silent | lookup | 1.34-1.49 s | 1.40-1.47 s |
| silent | [listing](admission.md#listings-that-pile-up) | 2.30-3.73 s | 1.07-1.34 s |
| with resets | workflow | 1.36-1.70 s | 0.94-1.37 s |
| with resets | lookup | 1.57-1.85 s | 1.09-1.33 s |
| with resets | listing | 2.71-4.01 s | 1.00-1.22 s |

A silent loss gains nothing for a workflow: it needs 0.9 s of silence, about five round trips to elect and open the links, and a promise,
on top of the time that it had already spent. A promise took 0.18 s here, so where it takes 0.7 s the margin is gone. Only a shorter
silence would buy more.

We also left the two seconds after which a leader with a slow disk hands over. Halving them would move the lead for one slow sync.

## How long a silence

On slow machines, a call that read the queue and then the history still took over 2 s through a lost leader, and 0.9 s of that was
the silence before the election. A shorter one risks electing away a leader that is only busy, which makes a busy site busier.

We built two: a fixed 0.5 s (6e85a83), and one that is 0.45 s plus the group's longest recent gap between heartbeats, from 0.55 to 0.9 s.
Then we starved sites of cores and counted elections, with no faults.

| Site | The least possible | 0.9 s | Fixed 0.5 s | By recent gaps |
| --- | --- | --- | --- | --- |
| Harrowgate, 400 workflows a second, on 1 core | 5 | 5, 5, 8 | 5, 5, 5 | 5, 5, 5 |
| 5 times the size, on 3 cores | | none needless | none needless | none needless |
| 25 times the size, on 6 shared cores | 41 | 45, 47 | 46, 49 | 41 (one run) |

We expected the fixed half second to cause a storm of elections, and it did not: a starved follower is as late as its leader. These
counts are too few to rank the three. We kept the last because its worst case is the old behaviour, and it gives up only 50 ms on a quiet site.
Its first version shortened both periods of doubt, and a single reset connection then unseated a live leader. So only the second varies.

In one starved run of the old code, the audit reported seven jobs overtaken. Leaders had been lost with start orders in flight, and the jobs
were requeued: we confirmed that for four of its five examples. The audit excuses that only near a fault that it injected. We left it so.

On the federation, with 1,000,000 jobs queued, these are the slowest submissions in ms on seeds 141 to 143. Neither side had a needless election.

| Fault | 0.9 s (694ebfe) | By recent gaps (8be06b4) |
| --- | --- | --- |
| the largest cluster's leader is killed | 977, 1,104, 604 | 798, 717, 520 |
| it is paused | 1,264, 2,388, 1,091 | 1,636, 1,052, 1,493 |
| the parent's leader is killed | 810, 802, 576 | 930, 654, 612 |
| it is paused | 1,589, 1,306, 1,302 | 1,243, 942, 1,082 |

The gain is within the noise for a child, and about 0.3 s for a paused parent.

### The slowest calls were not waiting for the election

In those runs a status took up to 2.1 s on the new code. We had only ever timed submissions, so we went through every call that waits for another scheduler.

- A question that the parent had sent to a lost leader was never asked again. It ran out its own timer: 5 s for a workflow's plan, 1.5 s for a
  status, 1 s for a dependency on another scheduler's job. Each is now repeated when the new session opens.
- A new leader with one dead agent waited 1.5 s for it before it gave any estimate, and kept the whole answer back. After 0.4 s it now answers without one.
- A search of history waited for the disk and then proved the lead. The two now overlap.

The check had missed the first because it held only some kinds of call to 2 s. It now times them all.

## Three kinds of failure

A caller needs to know whether a failed submission may have made a job. Our first version got this wrong three times.

- It took Connect's `IsRemote` to mean that the server had sent the error. Connect sets it on every error of a client,
  even a failed handshake. So a credential from another site was retried for ever, and its test hung until Go ended it.
  Worse, any local error with a code such as `resource_exhausted` would have passed for a definite refusal. Now only an
  HTTP error status counts as the scheduler's word.
- It looked for a dial error to decide that a request had never left. A try that the deadline broke off during the dial
  has no such error. Now a try is harmless exactly if it never got a connection.
- It counted a follower's redirect as a doubt, because a deposed leader answers in the same way. So a full disk was
  reported as an unknown outcome whenever the first try met a follower. Replicas now say when no scheduler saw the call.

## Half a second

The slowest answer was 0.76 to 0.83 s when every leader was cut off at 400 workflows a second. Of that, 0.58 s was silence and the wait for a turn, and
the election, the load, the links and the promise together took under 0.2 s. So only a shorter silence could reach 0.5 s. It was long because
a follower could not tell a leader in a long batch from a dead machine.

| Option | Verdict |
| --- | --- |
| A shorter fixed silence | Any batch of 0.2 s would cost an election. Not tried |
| Ask the kernel whether the leader's machine still acknowledges | No load can fool it, but it misses a paused process and anything behind a proxy, and the simulator cannot play it. Not tried |
| Heartbeats twice as often, always | It doubles the idle cost of 41 groups, to save time where nobody waits. Not tried |
| A pulse every 50 ms while the leader has steady work, sent by another goroutine during a long batch | Chosen. Under load the appends are the pulses, so it adds almost no messages |

A follower doubts after 150 ms and gives up 50 ms later, or after about three times the latest that a pulse has recently been. Pulses alone never keep a leader
longer than the old rule would, so a stuck loop is still replaced. At peak the two followers' logs often differ, and the shorter one's turn may come first. The other
now campaigns as soon as it is asked for that vote, which saves 150 ms.

On a quiet 32-core machine, old and new ran in turn on three new seeds. The starved runs are `sustained` with the whole site on one core, and `sustained-far` on two.

| | 37c61f1 | with pulses |
| --- | --- | --- |
| slowest answer, `cut-off-far` | 835, 760, 774 ms | 403, 398, 405 ms |
| needless elections in 9 runs on one core | 6 | 4 |
| in 9 runs on two cores | 0 | 0 |

The price: if a busy leader's whole process or machine freezes for 0.2 to 0.55 s with no warning, it is now replaced, where it was waited for. That costs about as long as the freeze.

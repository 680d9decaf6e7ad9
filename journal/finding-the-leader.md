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
silence would buy more, and we have not measured what that costs in needless elections on a large site.

We also left the two seconds after which a leader with a slow disk hands over. Halving them would move the lead for one slow sync.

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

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

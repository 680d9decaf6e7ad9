# Agreeing on a start without a chase

## The problem

The parent must find one time that suits every cluster, in a few milliseconds, while a thousand other workflows are
being agreed over the same links.

There are two ways to end up in a chase. The first is known from the design: the latest of the clusters' earliest
starts may not suit the cluster that answered first. Quotes that list every window remove that one. The second showed up
on paper, when we followed an ensemble through the protocol. All its questions reach a child before any of its holds
does, so many members are told of the same free window. One gets it, the rest are refused, and ask again together.

## Options

| Option | Cost | Tried |
| --- | --- | --- |
| One negotiation at a time for each cluster | 1,000 members take 1,000 times two round trips and a disk write. A slow cluster holds up every workflow that shares a cluster with one of its own | no, ruled out by that count |
| Pipeline, and let holds be refused | With room for k members at one time, about k win each round | no, ruled out by that count |
| The child keeps every window that it quotes | A quote then takes the whole future, and the next member gets nothing | no |
| Pipeline, and subtract at the parent the holds that the child had not seen | One round. The parent does arithmetic on node counts | chosen |

## What we do

A quote gives spare nodes as a step function of the start time. Sessions are ordered, so the parent knows exactly which
of its holds a child had seen when it quoted: those sent before the question. It subtracts the others. It skips a hold
that lies within the nodes that the child kept for an earlier quote, because the child has left those out already.

The holds sent on a link form a singly linked chain, and each question remembers the link that was last when it was
sent. Nothing has to prune the chain: its old end is garbage once no question points there.

The subtraction errs on the safe side. Two holds that both overlap a candidate are both subtracted, even if they do not
overlap each other. That can make a first start later than it need be, and a move then corrects it.

## Numbers

`go test -bench Ensemble ./internal/scheduling/parent` takes 1,000 two-cluster workflows from submission to holds, in the worst
order: all are quoted the same room before any hold is sent, and the room takes ten at a time. Three runs each, on a
shared 32-core machine:

| Sweep | For 1,000 workflows |
| --- | --- |
| Two events for each unseen hold | 243 to 253 ms |
| Neighbouring holds with the same start and length share their events | 48 to 50 ms |

The work is still quadratic in the number of holds in flight, but now mostly in a walk of the chain and not in a sort.
A seeded test compares the sweep with trying every second.

## Smaller choices

- **No timeout on quotes.** The first plan was to abandon a round after a second or two. But a late quote says that the
  turn has come, which starts another round, so an overloaded child would be sent more work the slower it got. A session
  either delivers or ends, so the round just waits. Only the client's answer has a deadline. Holds do have one, because
  they idle other clusters' nodes.
- **Revisions are reserved ahead.** A revision must not be used twice, even by a new leader. Saving the counter with each
  hold would put a disk write between quote and hold. Each earlier save reserves one number, so only a retry pays.
- **"Promised" is saved.** It costs one more write before the answer. Without it, a new leader could not tell a start that
  clients had been shown from one that was only decided, and would have to show one of the two wrongly.

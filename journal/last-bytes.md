# A completed script's last bytes

This closes T29-1, F112, T46-1, T33-2, T31-1 and T39-3, and narrows T45-1. T33-3 is still open.

## The problem

A script writes to a tunnel, closes and exits with 0, and every call succeeds. The bytes are then in a process of Tutti's, and nobody is left to tell if they go no further.
Each fix had made the sender wait in one more case: with a service, on Slurm, past its lease while a tunnel worked. Each wait had an end, and at every such end the workflow was `completed`, with no word.
A tester, which is a model, added two more: a porter that dies with the bytes, and a service that never listens, for which the workflow lingered for 11 minutes and then completed.

The cause was the same each time. The sender's only evidence was that the far end had closed the session, and it does that both when it has delivered and when it has given up.

## The rule

**What a script has let go of is owed until the far end's receipt says that it is in the reader's socket. A completed piece waits for what it owes, and its workflow's end names what is still owed.**

- Each connection gets a receipt, on the stream that already told of a script's end. The link between sites has a new version in this release anyway.
- The debts are empty files in the script's folder, so they outlast the porter and the agent. Until the porter has taken the script's last connection, every far piece counts as owed.
- The list travels with the run's status. The last one heard stands, so a dead machine, a killed porter and a pilot that Slurm ends need no case of their own.
- The parent ends the wait once the readers have ended, or the piece is cancelled. It knows that even when the tunnel is dead.

That replaces the wait by lease, the porter's signs of life, the service's hold on its session, and the separate wait for a checkpoint.

| Option, not built | Why not |
| --- | --- |
| The sender reports a count, and the service waits until it has had as much | It frees the sender's nodes at once, which would close T33-3. But a pilot must still stay, so there would be two paths, and a service would wait to its limit for a sender that had died |
| Only pieces that feed a service wait, as before | An ordinary reader's loss would stay silent, since the sender's run has ended by then |
| The board answers roll calls for a piece that has ended | A porter that is paused asks nothing |
| Every broken connection is a loss | A client that is reset, connects again and finishes would fail its workflow |
| A loss requeues the workflow | Its scripts have completed, and a service that never listens would make it loop |

**Failing or only saying.** A reader that exits by itself has judged its own work, and its sender may simply have left before the receipt came. So that workflow completes, with the reason.
A service never gets to judge, so its workflow fails. One that was started again is let off: its clients' timeouts leave such debts, and its owner has accepted a loss of its state.

## Three more losses, found by reading

- A script that exits with an answer unread resets its connection. That reset overtook the bytes, since yamux drops what a stream has not yet given out. It now follows them.
- The far end closed its socket with up to megabytes unsent. The service's next answer then had the kernel reset the connection, and drop them. It now waits until they have gone.
- A connection that had waited 10 minutes for a listener was dropped, though its caller had gone. It now waits for as long as the reader runs.

## The price

- An ordinary piece now keeps its nodes for its bytes too, and through an outage any piece may keep them up to its limit. That widens T33-3.
- "May not have reached" can be said of bytes that did: the receipt was cut off, or an ordinary reader took them after the sender had left. A lost receipt and a lost byte look the same to the sender.
- A connection that breaks with over 64 kB waiting counts as let go, since a close would be hidden behind those.

## What is left

- **T45-1.** A service that writes and never reads is now reset, but only after 10 minutes. Until then it looks like one that answers first and reads later, and only a reset can tell it, which drops what it has not read.
- **T33-3.** Taking the nodes would fail the workflow, where its owner had agreed only to a requeue. Nothing was built.
- A porter that is killed within half a second of a close that it has not read, while the script runs on, leaves no debt.
- A service that Tutti has stopped is no completed script, so what it then sends to another is waited for, but not reported.

## Tests

`e2e/lastbytes_test.go`, `TestBridgeSaysThatAPilotsLimitCameBeforeItsLastBytesHadCrossed` on real Slurm, `internal/scripts/tunnel/connection_test.go`, and `lastbytes_test.go` in the parent, the fleet and the bridge.
F112's expected failure asked that Slurm keep the pilot past its limit. Those nodes are promised to others, so its replacement asks that the loss be reported.

Before the change, a workflow whose sender reached its limit with a line undelivered was `completed`. A tester, which is a model, then tried 13 healthy patterns, and cuts with either porter or both agents killed.
It found no silent loss and no false failure. It did not try Slurm, or T31-1.

## What the full checks showed

`TestBridgeNeedsNoPilotForAListenerThatIsLate` failed, as it had to: it asked that a pilot leave as soon as its bytes had reached the far porter, and the rule now keeps it until they are in the reader's socket.
That is the rule's price. A sender whose reader listens late keeps its nodes for up to 10 minutes, where the last release freed them at once. Its successor asks for every byte, and for the nodes within a minute of that.

We tried twice to keep the old test's other half, that the bytes outlive the pilot. Neither try passed, and neither is traced:

- When the waiting piece was cancelled at once, its nodes were free in 0.5 s, but the late listener got nothing in a minute. The bytes may not have crossed yet.
- When that piece had a limit of 15 s, its pilot was still there after about 45 s. Slurm's limits are whole minutes, which may be why.

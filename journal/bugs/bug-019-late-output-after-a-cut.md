# 19: output and exits came up to 2 minutes after a cut had healed

**Found by** the model that built steps, which left it as a limit in the manual. A job can time out though its tasks have ended.

**Cause.** TCP doubles its pauses. There were two cases: output that was backed up when the cut came, and kernels before 6.15.

**Fix, for the first.** The caller's word that it has room again was lost in the cut, and the node asks ever more seldom. So once the caller has read 32 KiB or more
and heard nothing for 0.5 s, it sends an empty message. That is sent again each second, and each copy tells of the room.

**The second.** An older kernel has no setting that bounds the pause. These were tried on plain sockets, with a cut of 29 s:

| attempt | late by | against it |
| --- | --- | --- |
| nothing | 25 s | |
| a heartbeat from the other end | 25 s | What arrives does not make TCP send again. |
| `TCP_USER_TIMEOUT`, always moved to 2 s ahead | 0.8 s | A pause of 6 s during the cut ended the connection. The fence freezes steps in just such cuts, so a delay would become a failure. |

**Fix, for the second.** A step's connection now moves to a new one after a cut. The caller has a quiet connection probed every 2 s, and takes two unanswered looks for a cut.
It then dials until it gets through, and shows a ticket that is made with the endpoint's key. Each end sends again what TCP had not delivered, with its offset.

That lies below TLS, so the first connection is what it always was, and an older endpoint just hangs up on the second. No old connection is dropped: each is closed for writing, and read to its end.
So a second cut in the middle of a move loses nothing. A reset still ends the step, as before.
Our first design had acknowledgements above TLS. It needed a window of its own for every step, and late ones would have reset a connection that had just been closed.

On real processes, with the newer kernels' setting refused and a cut of 30 s, a step ended 25 s after the heal before, and 1.3 s after it now.

**What is left.** A caller that is killed in a cut can dial nothing, so its tasks hear of that at TCP's pace.
That breaks no promise: the manual has always stated this delay on older kernels, and the end of the job still stops those tasks.

**Tests.** `TestOutputThatWasBackedUpInACutComesSoonAfterTheHeal`, `TestAnOlderKernelTriesAgainSoonAfterACut`, `TestAStreamLosesAndRepeatsNothingHoweverOftenItMoves`,
`TestALaneThatIsTurnedAwayCostsNothing`, `TestAResetStillEndsAStream`.

**Cost.** A few bytes after each burst of output, and a probe every 2 s on each quiet connection, where it was 15. Output is copied twice more, which took about 15% longer over loopback.

# 19: output and exits came up to 2 minutes after a cut had healed

**Found by** the model that built steps, which left it as a limit in the manual. A job can time out though its tasks have ended.

**Cause.** TCP doubles its pauses. There were two cases: output that was backed up when the cut came, and kernels before 6.15.

**Fix, for the first.** The caller's word that it has room again was lost in the cut, and the node asks ever more seldom. So once the caller has read 32 KiB or more
and heard nothing for 0.5 s, it sends an empty message. That is sent again each second, and each copy tells of the room.

**What remains.** An older kernel has no setting that bounds the pause. These were tried on plain sockets, with a cut of 29 s:

| attempt | late by | against it |
| --- | --- | --- |
| nothing | 25 s | |
| a heartbeat from the other end | 25 s | What arrives does not make TCP send again. |
| `TCP_USER_TIMEOUT`, always moved to 2 s ahead | 0.8 s | A pause of 6 s during the cut ended the connection. The fence freezes steps in just such cuts, so a delay would become a failure. |

A fix needs a stream that resumes on a new connection, with old and new nodes mixed. Each end must keep what is unacknowledged, outlast its own `Close`, and
survive a second cut in the middle of the change. It was not built.

**Tests.** `TestOutputThatWasBackedUpInACutComesSoonAfterTheHeal`. `TestAnOlderKernelTriesAgainSoonAfterACut` is expected to fail.

**Cost.** A few bytes after each burst of output.

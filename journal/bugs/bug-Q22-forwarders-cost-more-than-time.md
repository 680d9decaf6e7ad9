# Q22: a wide step failed with no fault, hung for five minutes, or was held up by one node

**Found by** a tester, which is a model.

**How it showed.** On 33 machines, a call that opened after about a second gave `stream reset`. After any reset, `srun` waited 302 s. One cut route stopped the output of five sound nodes, whose tasks then outlived a killed `srun`.

**Cause.** `ask` returned an answer though its timeout was already closing the stream. The test for a sound node was a launch of nothing, which a later change had supervisors ignore. A forwarded call stayed forwarded for its whole life.

**Fix.** An errand whose context has ended has failed. Soundness has an errand of its own. A forwarded call for tasks moves to a direct connection after a second, or after 512 kB. Until then both ends keep what they write. Each writes it all again, and skips what it has read, so the move needs no acknowledgements.

**What went wrong on the way.** We first meant to move only on a stall. But a node cannot tell a stalled forwarder from a cut, in which its tasks must run on. So it has to have the direct connection before its caller is killed. Doing without forwarders would have given up [their gain](../where-the-time-goes.md).

**Test.** Those in `step/move_test.go`, `TestANodeThatWouldRunAStepSaysSo` and `TestAStepWhoseCallHasMovedRunsOnceAndEndsWithItsNewConnection`.

**What it costs, and what stays.** A forwarded call takes one more round trip before the launch. A step that lasts makes a handshake with each machine after all, 2 ms apart. If a forwarder stalls and the caller is killed, both before the move, the tasks behind it run until the job ends or the stall does.

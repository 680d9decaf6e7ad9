# One workflow of 112 had only one piece's start recorded

**Found by** the bridges' benchmark, in a run during which the disk filled. Its record was not kept.

**What the benchmark counts.** Each piece adds its start time to a file, and the benchmark waits until both files have one. It reports a workflow if the two have different numbers
of starts. So both pieces did start in the end, and one of them had started once more.

**The likely cause.** A pilot whose `/tmp` is full comes to its gate, and fails only at the launch. Its partner has started by then, and is killed, and the workflow runs again. A tester's script with
one full node shows just that at 31ba74a: a piece that "did not start", attempt after attempt. Promise 1 allows a lone start that is killed within 30 s. A start whose line could not be written would look the same.

**What is not known** is how long that lone piece lived, since the record is gone. Nothing in the count suggests a piece that ran to its end alone.

**What has changed.** Such a node is now [avoided](bug-104-slurm-settings.md), so it costs its user one start and not every one. `TestNodeThatFailsALaunchAfterGoIsAvoided` shows that.

**Later.** The benchmark was run again with 112 workflows, at ffce759b, on four busy cores and a disk with room. All 112 started on both clusters within 5 s of T, the worst 2.5 s after it, and no piece
started more often than its partner. That fits the full disk, and does not prove it.

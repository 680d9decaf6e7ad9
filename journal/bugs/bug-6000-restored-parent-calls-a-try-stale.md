# 6000: a restored parent called a try stale, though its key had made a job

**Found by.** A model, which read that the client calls a drawn key fresh again after a stale answer. It was shown in the simulator, and not on real processes.

**How it showed.** After the backup a key is refused once, and then makes a workflow whose answer is lost. The restored parent has lost both, so it answered the repeat with "nothing was submitted", and its own count of refusals.
The client goes on from that as from a first try, and [a fresh key waits for no cluster](bug-T24-4-restored-parent-refuses-fresh-keys.md). So the workflow would run twice.

**Cause.** The parent checked whether its clusters had told of their keys only after the spec, the room on its disk and the count. Each of those refusals says that the key has made no job.

**Fix.** That check comes first.

**A wrong guess.** We first meant to have the client remember its doubt. That would leave the false answer, and the refusal for a full disk, to every other caller.

**Test.** `TestARestoredParentCallsNoTryStaleWhoseJobItMayHaveLost`.

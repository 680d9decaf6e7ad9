# Replacing a machine ran its job again beside the attempt on the old one

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** An agent's machine was replaced as the manual says, while the old one was still on with a job. The job started again within a second, and both attempts wrote to the same files.

**Cause.** An inventory that lacks a share was taken as proof that nothing of it is left. That holds only on the machine that had it.

**Fix.** An agent greets with its credential's generation, which a replacement raises, and each order to start is saved with that. A share that another machine's agent lacks is given up with its fence, as on a silent machine.
One that was already given up keeps its fence. The new machine's nodes are free at once.

To have the old agent stop its scripts when it is refused would not help if it is out of reach, which is the usual reason to replace it.

**Tests.** `TestWorkOnAMachineThatIsReplacedKeepsItsFence`, and on real processes `TestAJobDoesNotRunAgainBesideItsAttemptOnAMachineThatIsReplaced`.

**Cost.** Such a job waits up to 12 minutes, unless the old machine was declared dead first. A greeting and a window each have one more optional field.
For a credential that is copied to a second machine, see [bug 140](bug-140-up-beside-a-running-site.md).

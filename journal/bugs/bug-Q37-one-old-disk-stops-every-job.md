# Bug Q37: a cluster that had lost nothing stopped all its jobs "after a restore"

**Found by** a model tester.

**How it showed.** On a site that had once been restored, one replica came back from a power cut with its folder as the restore had made it. The other two disks were whole. Every running job was stopped, and the queue was held.
An edit of the site file did the same, if the one replica with the new file had led and was then down for two minutes.

**Cause.** A leader took a rise of 1,000 terms as proof that most disks had been lost. A folder at term 1 takes a term from the date, and outdated replicas win and resign about nine times a second. Either gives that rise.

**Fix.** [A loss is recorded](../recording-a-loss.md) with the vote that can cause it, and terms say nothing.

**What else the tests showed.** The old rule also began an epoch for a needless `--trust-disk` on one empty disk.

**Tests.** `TestOneDiskAsARestoreMadeItBeginsNoEpoch`, `TestOneEmptyDiskBeginsNoEpochEvenIfItIsTrusted` and `TestVotesOfEmptyDisksBeginOneEpochWheneverTheFirstLeaderDies` fail without the fix. The edit has no test of its own.

**Cost.** A number in each replica's state and in Raft's messages. It is zero, and so takes no bytes, until a loss.

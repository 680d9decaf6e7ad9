# A credential that names a cluster which a restore dropped can list no jobs

**Found by** a tester, which is a model, in reading [the fix](bug-139-restore-with-a-later-authority.md) that allows this restore. The last release refused it. It is still open.

**How it shows.** A cluster is added, a credential is issued, and then all is lost but `authority.pem` and an older backup. With that credential, `tutti queue` fails for good, since the cluster never answers. No answer is wrong.

**Cause.** A client only ever lengthens its list of clusters.

**Why it stays.** Every answer says how many clusters its replica knows, so a client could drop the rest. But a follower with an older site file says too few, and passes on the leader's answers. A client that believed it would leave
a real cluster's jobs out of a listing, which is a wrong answer in an ordinary rolling restart. A safe form needs the leader's own count in the answer, and new addresses if the cluster is added again. We did not build that. A new credential mends it.

**Test.** The last part of `TestAFolderWithOnlyALaterAuthorityIsRestored`, which is expected to fail.

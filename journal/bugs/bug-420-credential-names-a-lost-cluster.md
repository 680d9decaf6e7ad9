# A credential that named a cluster which a restore dropped could list no jobs

**Found by** a tester, which is a model, in reading [the fix](bug-139-restore-with-a-later-authority.md) that allows this restore. The last release refused it.

**How it showed.** A cluster is added, a credential is issued, and then all is lost but `authority.pem` and an older backup. With that credential, `tutti queue` failed for good, since the cluster never answered.

**Cause.** A client only ever lengthened its list of clusters.

**Fix.** Every answer of a restored site has the mark of its restore. A client whose credential has a lower one fetches that replica's directory, and drops its clusters from the first that the site lacks. It then knows
what a credential from just after the restore would. A cluster is known by its name and by the mark under which it was added, so one that is added again gets its new addresses. Calls to a dropped cluster end, or go to its
namesake, and a listing begins again. A call to a silent cluster asks the parent after a second, so that it hears of a restore at all.

| Option | Against it |
| --- | --- |
| Believe a lower `Tutti-Clusters` | A replica with an older site file says too few, so a listing would leave jobs out in an ordinary rolling restart |
| Keep the site's directory in a file beside the credential | The first command still fails, and all do where the folder cannot be written |

**An old authority.** `grow` with a copy of `authority.pem` from before a restore gave a new cluster no mark, so the data of a dropped cluster in its place would not have given way. The mark is now also taken from the parent's
first replica in the folder, and from the running parent. With neither at hand nothing can tell.

**Tests.** `TestAFolderWithOnlyALaterAuthorityIsRestored` and `TestAClusterThatAnOldAuthorityAddsBearsTheMarkOfTheRestore`.

**Cost.** One header, and one more request for each command whose credential is from before the last restore. `backup` still refuses such a credential if it has lost edits, and the folder's own is new.

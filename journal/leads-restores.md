# Leads on restores, edits of the site and reservations

Model testers saw or read each of these once, in the last release.

| Lead | What became of it |
| --- | --- |
| A cluster's restore forgets an extension | Gone: `TestARestoredClusterLearnsALongerLimitFromItsNodes` |
| An adopted job shows a limit that was lowered | [Fixed](bugs/bug-5300-adopted-job-shows-its-old-limit.md) |
| Lost jobs and arrays that are cancelled | [Fixed](bugs/bug-5301-lost-arrays-cannot-be-cancelled.md) |
| A rebuilt job with a range fails when it needs another start | True, and part of E7. The manual lists it |
| After a host's restore a completed guest is `failed`, and a cluster is named `unknown` | True by reading, and part of E7: the job says that its submission was lost, and nothing says where a forgotten piece ran. What that name does to `sacct` was not tried |
| Listings fail as revoked, after a restore drops a cluster and another takes its place | Did not repeat on real processes, in one try |
| After a restore of a cluster that has grown, a script waits for the fence | True by reading. The backup has only a digest of its machines. It is a wait of 12 minutes, and loses nothing |
| A new workflow waits behind 100,000 that were released | Not tried. It is neither a loss nor a wrong answer |
| A restarted piece on a removed node is at 127.0.0.1 | [Fixed](bugs/bug-5304-removed-node-has-no-address.md) |
| A prolog is told the GPUs from before an edit | [Fixed](bugs/bug-5305-prolog-is-told-old-gpus.md) |
| `exec` on a script from before an upgrade says that it is not running there | Not tried. It is a refusal with a poor reason |
| `down` does not stop scripts of formats 1 to 4 | No bug. They must have ended before the upgrade, and an agent names any that has not |
| A drain or a failed prolog should do what a window does in F163 | Gone, by that fix |
| `--for 1d --every 1d` has a gap or an overlap when clocks change | No bug. Each slot has the length and the time of day that were asked for |
| A daily 02:30 that is first made for the day of the skip stays at 03:30 | True by reading. The answer lists those times, and nothing is lost |

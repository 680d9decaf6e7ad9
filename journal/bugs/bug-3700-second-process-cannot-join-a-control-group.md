# Only a script's first process could join its control group

`cgroup.join` made the group and then moved the caller into it, and took any error of either step for a failure. That was right while only the launcher called it.
`tutti exec` and `ready` commands came later, and join the same group. For them `mkdir` fails, since the group exists. So under the package's units every `exec` would be refused, and a piece with
a `ready` command would lose either its prober or its launch, whichever came second.

No test saw it, because the tests' agents have no delegated group, and `packaging/live` had neither command. It was found by reading, while adding slices, and was not run before the fix.

`join` now takes a group that exists. `packaging/live FILE.deb slices` runs both commands on a kernel with cgroup v2.

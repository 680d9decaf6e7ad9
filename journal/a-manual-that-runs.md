# A manual that is led by tasks, and that runs

[Shortening the manual](a-shorter-manual.md) left it exact and hard to enter. No page began with what a reader wanted, and no example could be copied: they called `./model`,
`./store` and job 18000. Nothing ran them, so `tutti status`, a verb that does not exist, stood on the page about reservations.

## Keeping the pages true

| option | verdict |
| --- | --- |
| Copy each page's commands into a test | Not tried. The examples' tests are like that, and they pass whatever the page says. |
| Generate the pages from test scripts | Not tried. Every edit of a page would need a build step. |
| Mark the blocks to run, in hidden comments | Not tried. A block with no mark is skipped in silence. |
| Run every block of every page, unless the test names it with a reason | Taken. |

A block that names a file in its first comment is saved, an `sh` block is run, and a `text` block must have been printed. A reader needs the same three signs, so the pages have no markup for the test.
Ids, times, fingerprints and the user's name may differ, and other numbers may not. Lines may come in any order, since two pieces' output has none.
A block that only looks, such as `tutti partner list`, is repeated until it matches, because an offer reaches the other site a moment after it is acknowledged. No block that changes anything is repeated.

Pages that need Redis, PyTorch or jq are followed under build tags, so that `go test ./...` still needs only Go. A stand-in for PyTorch would have shown nothing about `torchrun`.

What failed: the partners' page hung as root. A guest is never root, and `nobody` could not write to the test's own `TMPDIR`. The workflow was held after five tries, with that reason in `tutti show`.

Each page gets a new site, so the test cannot see what one page does to the next. Three pages exported `TUTTI_DIR`, which would have sent a reader's later commands to the wrong site. They now use `--dir`.

Seven mistakes were planted in the pages, and each failed: a wrong result, a wrong flag, a wrong exit code, a block with no language, a failure before a block's last line, and a false verb and flag in prose.
The test took 56 s as `nobody` on two cores of a crowded machine.

## Paying for the words

Whole examples, an index and two new pages cost about 1,950 words, and the manual was to grow no longer. The pages had little left to tighten, so the room came from what only someone who changes
the code needs. It now stands beside that code: [the folders, parts and glossary](../internal/README.md), [the explorer's bits and the audit's allowances](../internal/lab/README.md),
and [the benchmarks' scripts](../benchmarks/README.md). That moved about 1,800 words and deleted few.

A bridge's steps are now four sentences. This was the full table:

| Step | In Slurm |
| --- | --- |
| rank | A job of the owner's that never starts shows their priority, and the time that the workflow has waited is added as its age. With `priority/basic`, the order is that of arrival. |
| quote | The part goes behind the running jobs, the reservations, and the planned starts of all higher jobs. Its turn comes once it has room beside all that those without a plan may need. |
| hold | It gets a reservation on named nodes, from the lead time before T. The workflow is `promised` 6 s later, when Slurm has saved that. |
| move | When jobs end early, an earlier reservation replaces it. A node that fails is replaced too. |
| gate | Each piece is submitted as its owner's own job, called a *pilot*. It starts a guard on each of its nodes, runs any [`prepare` command](../docs/jobs.md#preparing-each-node), and waits. Once all are ready, and Slurm has saved them, T is brought forward to 2 s from then, unless the start is fixed. |
| go and lease | The pilot runs the script as an agent would. When the lease or limit ends, or the workflow is cancelled, its guards give the script's tasks SIGTERM and then SIGKILL, even with the controller down. They are the job's step 0. |

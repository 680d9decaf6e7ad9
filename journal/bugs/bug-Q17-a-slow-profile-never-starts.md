# Q17: a piece with a slow login profile never started

**Found by** a tester, which is a model. It was what [the first fix](bug-Q17-a-script-begins-after-its-window.md) left.

**How it showed.** On Tutti's own nodes, a piece whose profile took over 4 s missed five starts, and its workflow was held.

**Cause.** The profile began at T, and no plan had any time for it.

**Fix.** It now [begins with the order](../a-launch-ahead-of-its-start.md), which gives it 2 s more if T is promised. A launcher that is still in it as the window closes says so, by a code.
The parent then gives the piece a `prepare` command that does nothing, so its cluster plans a lead, and T moves up once that has run. A node keeps what a slow profile gave a `prepare` command, for the script.

| option | why not |
| --- | --- |
| Let the profile go on after the miss, and keep its result | It would run on a node that is another job's. |
| A lead for every piece that has a profile | Every guest has one, and most take milliseconds. Each would hold its nodes a minute early. |
| Keep any profile's result, however quick | A script would no longer see what its `prepare` command had changed, or have the programs that its profile starts. |

**What failed on the way.** At first it took two misses. A part that keeps its place in the queue was compared with the new one by its size alone, and so kept its old lead. The first test did not count the misses.

**Tests.** `TestAPiecesSlowProfileRunsBeforeItsWindowOpens`, and those in `e2e/slowprofile_test.go`.

**What it costs, and what stays.** One missed start, in which partners run alone for 4 s, and then a lead of a minute in the plan. A `no_requeue` workflow has no second try, and needs a `prepare` command of its own (E91). A profile may take one minute.

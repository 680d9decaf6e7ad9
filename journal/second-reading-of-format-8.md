# A second reading of format 8's last changes

The reader is a model that wrote none of this code. It judged by reading, and ran nothing.

## Changes to tests and promises

These are the commits from 767dc822 to a553a748 that change an existing test or [the promises](../docs/promises.md). One changes the demo's judge, and none the audit or a workload.

| Commit | Verdict | Why |
| --- | --- | --- |
| 4849d0c6 | As strict | Every bound and exception of the promises is kept. The 130 s now plainly assume the default timeout, from which they come. Promise 2's first sentence no longer covers a node that one job runs on and another arms, but its next paragraph does |
| ea6fb428 | Stricter | It waits for the prolog's own reason, and not for any drain |
| 5501ddda | As strict | It still takes only a reset, which may now come during the connect |
| 03b6411e | Stricter, with one excuse | It adds a fixture, events and cursors. The count of listed jobs leaves out one line of the new fixture's, for D58-1. Since 6c4adb87 that line is the fixture's own, and a new test guards the fix |
| 7c953170 | As strict | A process is always older than the file that names it, so only strangers are left out, and a test shows that a live one is seen. Two tests of stage-ins no longer count a zombie, which runs nothing |
| da6609c8, db63a87c | Stricter | The expected failures of T51-7 and T51-5 became ordinary tests, each with its opposite case |
| 3ec0b652 | As strict | It wants the same three saves. The old order had the script exit before Slurm had ended the job, which is not the case that the test names |
| 52959f44 | As strict | Only the kind of socket changes |
| 79137b3b | Stricter | No row may be left, where two were |
| 25dff523 | Looser for F112, and justified | Its test asked that a pilot outlast its limit, on nodes that are promised to others. Two ordinary tests now ask that the loss be reported, so the bytes are still lost, but not in silence. The link's digest may change, since version 3 is not released |
| 53492542 | Stricter in all but two cases | See below |
| 511d9251 | As strict | A restore now leaves a script to the restored scheduler, so the test brings the site up. It wants the same save |
| b60bd2cc | Stricter | A paused receiver's late write and rename are really made, and must change nothing |
| 7c8767a8 | Stricter | T29-10's expected failure became an ordinary test, and a stale file must now be refused. One test went with the comparison that it tested |
| 81d2fe07 | Looser with `--web`, and justified | The demo no longer fails if its workflow is late or cancelled, since a visitor may cause either. It does not check that one did, but the audit still follows |
| 07bbb080 | **Rejected,** and undone in 16954a46 | See below. The old expected failure is back unchanged |
| a2b17afe | Stricter | A page loses its leave not to run an example |
| a553a748 | As strict | It adds expected failures for three seeds of E103's, and excuses no test that had passed |
| c648511f, 65b34893, 5b99a243, 15b4a052, b0482d21, 78e73797, 9953a3f4, 8d82eeef, 8d62b57a, efbd4be2, 48b62e1e, 454c349c, 0ff3464c | As strict | They add tests or follow a rename. The two examples on the new page about containers are not run |

In 53492542:

- T31-1's expected failure became an ordinary test. T33-2's has no new one, but an older test of the same scene now depends on the fix, and the parent's test bounds the delay.
- A test had forbidden the cancel of a waiting sender. That refusal was the bug T39-3, so the test rightly asks for the opposite.
- **Two cases were dropped, and the new design does not justify that.** No test now shows that a read renews a reader's 10 minutes, or that a sender leaves a connection which is still open and empty. Nor does one show that an outage is left out of those minutes, as the manual says.
  The first two have since been restored. Our first try at the second left the script's own socket open, and hung. The old code waited for such a socket too: the dropped case was an unfinished stream with no socket. The outage still has no test, nor has the end of that wait at the last read or the script's end. Another model read the two that were restored, and found them as strict.

07bbb080 turned T26-7's expected failure into a test that the first try of `ready` after the script's exit decides. A slow try that holds a lock looks the same, so it was killed, and its sound workflow failed.
That is [T22-2](bugs/bug-T22-2-second-try-kills-the-first.md) again, which the last release had fixed.

## Rows that may be beyond any system

A row is closed that way only if two cases that need opposite acts look the same, the window is as short as can be, and the owner can choose the other act. A cost is no reason.
A row that loses nothing, answers nothing wrongly and breaks no promise is no bug. **Only T26-7 passes.** [Its row stays](bugs/bug-T26-7-hung-try-hides-an-exit.md) all the same, since an earlier reader disagreed. A row that is agreed in part stays open.

| Row | Verdict | Why | What the manual says |
| --- | --- | --- | --- |
| T26-7 | Agreed: no bug | The workflow fails at `ready_limit`, as the manual says, with a true reason. A hung try also looks like a slow one that will pass. An earlier reader objected that the manual lets it fail at once, but it says so only of a service, and a service does | The limits have it, with `timeout` and a shorter `ready_limit` |
| F68 | In part | We agree with [the argument](slurms-last-rows.md) that a trap which saves looks like one which passes the signal on. But `scancel` and a wrapper are unbuilt costs, and an owner cannot have the script signalled after its tasks | The page on Slurm clusters names the setting that is needed, but not the loss, or what an owner can do |
| T38-3 | In part | A task that exits at SIGTERM looks like one that saves. An owner cannot ask that it be signalled last, and a guard's shield is unbuilt | That page states the limit, but gives no advice |
| T38-1 | In part | The second SIGTERM cannot be helped, and a trap can ignore it. The lost 5 s can be given back | That page states both, but gives no advice |
| E3 | In part | A paused machine looks dead, its kernel may wake the script first, and `no_requeue` is the other act. The window could be shorter: a timer on the boot clock would save up to 250 ms after a suspend, and a jump of the wall clock would reveal some clocks that stood still | The limits have it, with `no_requeue` and `TUTTI_ATTEMPT`. Only the promises mention a clock that stood still |
| E9 | In part | Folders that go back with every witness look like a power cut, and a lone replica's snapshot like a group of one. `tutti restore` is the other act. The last 2 s of ends are left only to save messages | The page on storage has a group of one. Only the README has a whole group, and says to avoid snapshots |
| E31 | In part | A world of one touches nothing of Tutti's, and so looks like a sound step. But an owner cannot ask that a step fail if no task joins | The pages on MPI and containers say what to pass on. Both now warn of the world of one |
| E6 | Not agreed | The daemon looks like one of `cron`'s, but a third act is safe for both: drain the node and hold the job whenever a watchdog dies with no control group, or run no script without one. Those only cost idle nodes | The page on jobs says to leave the marks alone, and the one on deploying how to get a control group. Neither names the filter |
| E7 | Not agreed | What only lost disks had cannot be recovered, but the window is the time since the last backup, and [a copy of the log](a-copy-of-the-log.md) would shorten it. A partner could keep a key as a cluster does | The limits say that such jobs are lost, and to take backups. Lost reservations and bills are not among them |

## What reading found in the rule for last bytes

None of these has been shown on a running site.

- **A service is let off though it never restarted.** `mayDoWithout` goes by the count of a run's changes, which also rises when it loses another node. Its workflow then completes with the reason, where the manual said that it fails. The manual was changed to match the code, so this is a narrower promise and no fix.
- **A sender that tries again can still fail its workflow.** A connection that breaks with over 64 kB waiting is marked as lost for good, though its script was reset, and sent everything again. [The design](last-bytes.md#the-price) admits that, and it is now the known issue E121.
- **A receipt can leave out a debt.** It lists only what the porter has marked, even if that has yet to take the script's last connection. So if the porter is held up for 1.5 s and the machine stays silent, the workflow completes with no reason. That is now part of E120.

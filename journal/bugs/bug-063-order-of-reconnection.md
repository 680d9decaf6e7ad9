# The order in which agents reconnected decided an outcome

**Found by** a tester, which is a model. A cluster's replicas were away over T. Six workflows ran and exited with 0, and some of them ran again.

**Cause.** The first report to arrive both stopped a run and fixed its verdict. Here it came from a node that only stood by, and whose lease had run out
18 s after the script's end. A special case could turn a loss back into a completion, but only at the moment when the script's report came, and only if every
other start was already known. Three such cases had grown up, each for one order of reports.

## The fix, which several bugs share

The first bad news now only stops the run. Each report adds to saved facts, and each fact is the earliest or the latest of its kind, so they merge in any order:
the work's own end, the first share that failed to start, the first that broke, the first that obeyed our kill, and the last start and end. A share that is
given up has a presumed end, which its agent's word replaces. The verdict is derived afresh from all that (`fleet/verdict.go`).

One rule, `jobspec.Cause`, serves a run's shares and a workflow's pieces, and a bridge gives it the same dates. The earliest end is the cause. What was done to a program
goes before an exit within 0.25 s of it. Our own kill gives way to what it answered, unless it took nodes from work that was still going on.

An end is dated by the watchdog when it settles the outcome, and not when the last process has gone. The scheduler converts that by the earliest of the
agent's readings, since a slow report can only make it look later.

Order also matters to what is done meanwhile. A piece that looks lost, while its script's agent is still unheard, would have had its partners killed before
word of its completion came. The parent now spares them for up to 20 s from the loss, which leaves them dead within the promised 30.

**Tests.** `TestNoOrderOfReportsChangesAnOutcomeOrAStart` plays 3,000 seeded histories under cuts, repeats, changes of leader and giving up, and compares each with what
happened first. `TestNoOrderOfReportsChangesAWorkflowsOutcomeOrCulprit` does so for the parent. Also `TestPartnersAreSparedWhileALostPiecesScriptMayHaveCompleted`
and, for stored rows, `TestARunThatWasDecidedInAnOlderFormatKeepsItsOutcome`.

**Cost.** New fields in reports and rows. A run's row is written at each share's end. A script that exits in the 0.25 s before one of its nodes is lost runs again.

**What did not work.** Saving every share's start would have added a write for each node of each job. It is saved only when its agent falls silent, which is when a new
leader could not hear it again. A start that is lost with both its leader and its machine is then like a report that never came.
Two tests had pinned the old answers, and one expected a script that failed a second before its node did to run again. They were changed in a commit of their own.

**Later.** Such a job is now held until it is heard of or settled: see [the two contracts](../two-contracts.md).

# E120 and Q23: what a piece sent as it was stopped could be lost in silence

**Found by** a model tester, in two forms. Neither needs a fault.

**How it showed.** A cache that flushed to a far store at its SIGTERM lost those bytes, and the workflow completed with no reason. And a model that saved to an ordinary far piece which it
needed had that piece stopped before the checkpoint had crossed.

**Cause.** The debts of a script that Tutti had stopped were dropped from its report. And a stopped script waited for its tunnels only if the workflow had a service, and a service only if it had `needs`.

**Fix.** A piece that spans sites waits for its tunnels if it needs any other, or has a service beside it. A stopped service reports what it owes, like a completed script.

**Fail, or only say.** Two services with no `needs` between them are stopped at the same moment, often with a connection open. Failing those would fail healthy workflows, so they complete
with the reason. A sender that needs its reader was promised the order, so its workflow fails.

**Tests.** `TestAWorkflowSaysThatAStoppedServicesLastBytesMayBeLost` and `TestAFarPieceThatAnotherNeedsIsStoppedOnlyOnceItHasThatOnesBytes`.

## What is still open

A sender on Slurm that is stopped neither waits nor reports. E120's other two cases and E121 remain too, and nothing was built for them. These designs were thought through:

- Asking the kernel with `sock_diag` whether the script holds its socket would end E121 for scripts on the porter's machine. By itself it would widen E120, since a close behind a backlog
  would be seen only at the next look. Tasks on a piece's other nodes use the same port, and their sockets cannot be seen at all.
- Marking every open connection would end E120, and fail every client that is reset and sends again.
- Both go only if something that outlives the porter holds copies of its sockets and listeners, and judges each when the porter dies. The watchdog could.

`TestKnownBytesAreLostInSilenceWithAPorterThatHadNotSeenTheirClose` and `TestKnownAWorkflowFailsForAConnectionWhoseResetItsScriptSaw` show them.

# Q21: `retry_on` repeated a workflow for the SIGTERM that Tutti had sent

**Found by** a tester, which is a model.

**How it showed.** One piece exited with 1. Its partner was stopped, and died with 143. With the manual's list, `[75, "128-255"]`, the workflow ran three more times.

**Cause.** Any piece with a failed outcome within 0.25 s of the first counted. A partner that is stopped for a failure has that outcome too, and is stopped within milliseconds.

**Fix.** Only a piece for which `jobspec.HasFailed` holds counts, as for an ordinary job. That leaves out one that was told to stop.
A failure that a cut or a node's fault puts in doubt was known by the words of its reason. It now has a field, `failed_in_doubt`, and so has an order that came too late.

**Test.** `TestTheExitOfAPieceThatWasToldToStopIsNotRetried`.

**What it costs, and what stays.** Nothing.

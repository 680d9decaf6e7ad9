# F91: a guest that had completed was shown as waiting

**Found by** a tester, which is a model. It kept its quota for as long as the home's piece ran.

**Cause.** An attempt that had ended was shown as none.

**Fix.** A guest whose pieces have come to their own end counts for nothing. It is `running`, with its runs' ends, as any workflow is whose other pieces go on. `completed` could be undone by a loss at home.

**Tests.** In `hosting/record_test.go`, `TestAPartingSparesAWorkflowWhoseGuestHasCompleted`.

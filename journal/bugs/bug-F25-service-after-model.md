# F25: a service that fails as its model hangs up fails the workflow

**Found by** a model tester.

**How it showed.** A model exited with 0. Its service saw the connection close, and exited with 1 within 3 ms. The workflow was often `failed`.

**Cause.** A process closes its connections before its exit can be seen, and two machines date the two exits. So the service can seem to have gone first.

**Fix.** A workflow whose service exits with an error, or dies of SIGPIPE, up to 0.25 s before the last completion is held, as an end with two readings. Any other signal is the service's own crash.

**Why it is not completed.** 49f69268 excused a failure up to 0.25 s before the last completion, and that was undone: it also excused [a service that crashed](bug-T5-4-crashed-service-excused.md), whose reader then exited with 0 on half its input. Sparing only signals would still have excused a crash with an exit code. The two orders give the same reports, and a false completion is the worse.

**Test.** `TestAServiceThatFailsAsItsModelHangsUpHasTheWorkflowHeld`. `TestKnownAServiceThatFailsAsItsModelHangsUpKeepsTheWorkflowFromCompleting` is expected to fail.

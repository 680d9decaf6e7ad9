# F25: service after model

**Found by** a model tester.

**How it showed.** A service that exited with 1 as its completed model hung up failed the workflow.

**Cause.** The dates of two machines were compared with no margin.

**Fix.** The failure is given 0.25 s, unless it was by SIGKILL. The cost is that a service which really fails first is excused, if all the others exit with 0 within that time.

**Test.** `TestAServiceMayFailAsItsModelHangsUp`.

# N1: a lower max_limit or max_grace failed queued guests

**Found by** a tester, which is a model. The host's own jobs were not touched.

**Cause.** Every order was checked against the present policy.

**Fix.** A guest keeps the times that it was taken with.

**Tests.** In `hosting/record_test.go`, `TestAnEditOfTheHostsSiteFileDisturbsNoGuest`.

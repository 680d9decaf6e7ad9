# F82: partner end killed a job that ran wholly at home

**Found by** a tester, which is a model. The job had only listed the partner as an alternative.

**Cause.** Every workflow that might use the cluster was cancelled.

**Fix.** One rule, `doWithout`, serves the end of a partnership and a host's dismissal. It rules the cluster out, and cancels only a workflow that is running there or has no other combination. Pieces that had completed there are saved in the workflow's row, since nobody will report them again.

**Tests.** In `hosting/record_test.go`, `TestAPartingSparesWhatCanDoWithoutThePartner`.

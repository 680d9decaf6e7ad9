# F93: a guest passed max_job_nodes by using two clusters

**Found by** a tester, which is a model. It ran on 4 nodes under a cap of 2.

**Cause.** Each part was checked alone.

**Fix.** A part is checked with the same workflow's parts on the host's other clusters, as it is taken or chosen.

**Tests.** In `hosting/record_test.go`, `TestTheCapOnOneJobCountsAllOfTheHostsClusters`.

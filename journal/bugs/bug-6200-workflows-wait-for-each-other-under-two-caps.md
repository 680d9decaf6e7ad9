# 6200: under two caps, an account's jobs waited for ever on idle clusters

**Found by.** A model, with random simulated loads that it wrote to try its fix of T19-16.

**How it showed.** With `max_nodes` on an account, and on its users or sub-accounts too, 81 of 2,000 loads of 12 jobs never ended. None of 1,000 did so under one cap. The explorer caps only users.

**Cause.** Workflows that wait for each other go by age, but each quota ordered only those that had reached it. On one cluster the older waited under its user's cap, behind that user's ordinary job.
Fair-share put that job behind the younger workflow under the account's cap, and the younger waited for the older on the other cluster.

**Fix.** While a quota goes by age, no workflow passes a job that goes before an older workflow under an earlier quota.

**What failed.** A first try counted only the workflows in the job's own earlier quotas. With three levels of caps, 2 of those loads still stuck, since the older one waited under another user's.

**Not chosen.** Putting ordinary jobs in order of age too would turn fair-share off for the whole account.

**Cost.** Meanwhile such a job goes ahead of a lighter user's workflow. We played 8 hours of Harrowgate at a tenth of its size on seeds 5301 to 5305, with caps of 120 nodes on each user and 160 on an account of half the users.
With this fix and T19-16's together, 95.5% of the nodes were busy (91.8–96.8), against 94.4% (92.0–96.9). But 1,001 workflows came due, against 1,158, and their wait ratio was 0.99–1.22, against 0.96–0.99. Neither fix acts on a site with no caps.

The commit "Let a job go first under two caps only once a workflow has passed it in vain" tried to lessen that. It gave the same figures with more state, and was undone.

**Tests.** `TestNoWorkflowsWaitForEachOtherUnderTwoCaps` and `TestAllWorkEndsUnderThreeLevelsOfCaps`. All of 15,000 random loads end.

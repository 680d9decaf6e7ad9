# Another site could take the ports of a cluster that `grow` had added

**Found by** the full test run. One test's `tutti up` failed with "address already in use", on two of its parent's three ports.

**Cause.** We first suspected a program outside the tests. But the block's [claim](../ports.md) pointed to the folder of another test, which grows its site by hand. `init`, `up` and `restore`
claim their ports, and `grow` did not. So between `grow` and the new replicas' start, the block looked free.

**Fix.** `grow` claims them before it lets them go.

**Test.** `TestGrowKeepsOtherSitesOffANewClustersPorts`.

**A second form** failed the next full run but one. A test deleted all of a stopped site but `authority.pem`, to restore it. The claim is checked against the site's credential, so it lapsed, and
another site took the block. It is now checked against the authority if there is no credential. `TestAClaimEndsWithItsSite` shows it.

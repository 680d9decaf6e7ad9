# 5404: two commands gave wrong reasons about guests

**Found by** model testers.

**How it showed.** `sacct -M coast/petrel` said that no cluster had that name. At the host, `tutti signal` said that a running guest was not running.

**Cause and fix.** Filters knew only the site's own clusters, and now take those that partners offer. A signal now gets the refusal that any other change to a guest does.

**Tests.** `TestReportsListAJobAtAPartner` and `TestAHostDoesNotCallAGuestNotRunningWhenAskedToSignalIt`.

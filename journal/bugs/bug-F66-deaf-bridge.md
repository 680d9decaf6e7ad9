# F66: a bridge killed healthy workflows after its own outage

**Found by** a tester, which is a model. With every replica paused for 135 s, or cut off past the node timeout, the bridge gave up pilots that had run on, and their workflows ran again.

**Cause.** A pilot's silence was counted from its last call, whether or not the bridge could have heard one.

**Fix.** `bridge/hearing.go` has a cluster's rules, with their times in `core`. A gap of over 15 s in which the leader did not run, or had neither the parent nor any pilot, starts the timeout afresh. After any gap pilots get 5 s to call. While Slurm and all pilots are silent, or most of three or more pilots, the bridge waits until their fence.

**Cost.** The partners of a piece on a cluster that has wholly died run on for up to 11 minutes, and not 2. That is after a joint start, so the 30 s for a lone piece are not touched.

A cluster's code could not be reused whole: it saves its record and goes by sessions, and pilots have none.

**Tests.** `TestABridgesOwnOutageIsNoSilenceOfItsPilots` and `TestAClusterThatStaysSilentIsGivenUpAtItsFence`.

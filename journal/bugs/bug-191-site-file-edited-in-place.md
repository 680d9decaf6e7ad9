# `up` took a site file that had been edited under a running site

**Found by** a model helper reading the code. The test reproduced it on real processes.

**How it showed.** With one replica stopped and a node deleted from the folder's `site.toml`, `up` saved a new roster and started that replica alone with it. Once it had led, no other could.

**Cause.** The file was compared with the folder's own, which was itself. Only added processes were noticed.

**Fix.** Any difference from the roster is refused, and the message names `restart`. An edit of policy alone cannot be seen, and does no such harm.

**Test.** `TestUpRefusesNodesThatWereEditedUnderARunningSite`.

**Cost.** None.

# A site file that left addresses out again split the site

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** A cluster was given other addresses, and a later file had none. Its restarted replica listened on its first port, and everything else dialled the second.

**Cause.** An address that the file leaves out comes from the credential. The authority had the latest, and each process the first.

**Fix.** `up` and `restart` give a process a new credential before they start it, if its own would lead to other addresses than the authority's. So an address that is left out stays as it last was.

**Left.** A process that is started by hand keeps its credential. On separate machines the file gives every address.

**Test.** `TestAnAddressStaysWhenTheSiteFileNoLongerGivesIt`.

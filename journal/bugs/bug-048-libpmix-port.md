# 48: libpmix's port was open to every account on a kernel without TCP MD5

**Found by** the model that built MPI's wire-up, which left it as a limit in the manual. A filter that fails that one socket option repeats it.

**Cause.** `libpmix` listens on loopback, and takes a caller's word for its user. Tutti shut strangers out by signing packets, and went on without if it could not, as in FIPS mode.

**Fix.** On such a kernel the server shuts the port, and puts a socket in the owner's private folder under the same descriptor. The library does not notice,
as long as it watches descriptors by their numbers, so `EVENT_NOEPOLL` is set for it. Signing stays the first choice, since it assumes less of a version that we have not tried.
Refusing PMIx there would have been simpler, and would have taken Open MPI from those sites.

**Test.** `TestRealMPIServerHasNoPortOnAKernelThatCannotSign`, on PMIx 4.2 and 5.0.

**Cost.** On such a kernel, PMIx 4 may take up to 2 s to notice a node's first rank.

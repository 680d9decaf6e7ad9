# An old credential could not submit to a cluster that was added again

**Found by** a tester, which is a model, on real processes, in reading [the fix to such credentials](bug-420-credential-names-a-lost-cluster.md).

**How it showed.** A restore dropped elm, oak took its addresses, and elm was added again. Each submission for elm was refused by oak.

**Cause.** The client took any answer to a change as the last word, since it may have had an effect. A refusal has none. Our test gave oak other ports.

**Fix.** A refusal from a dropped cluster's addresses goes on to its namesake. In writing this down we saw that oak would have accepted a window for all of elm. So the client now names the scheduler that it means in a header, and any other refuses the call.

**Cost.** That header.

**Test.** `TestAFolderWithOnlyALaterAuthorityIsRestored`, in which oak now has elm's addresses.

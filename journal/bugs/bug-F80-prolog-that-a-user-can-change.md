# F80: a prolog that a user could change ran as root

**Found by.** A model tester, at 1eb30806.

**How it showed.** It took an ACL on the file, or a link in an open folder in the middle of a chain.

**Cause.** The guard checked the given path and the final one, and took an ACL's mask for the rights of root's group.

**Fix.** It follows the path as the kernel does, checks all that it passes, and reads ACLs. The ACLs of NFS 4 are not read.

**Test.** `TestAProgramIsRefusedForALinkInTheMiddleOfItsChain` and `TestAProgramIsRefusedIfItsACLLetsAnotherUserWrite`.

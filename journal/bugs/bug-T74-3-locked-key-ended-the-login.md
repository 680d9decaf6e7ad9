# T74-3: a key with a passphrase ended every login through a jump host

**Found by** a tester, which is a model. It came from the fix of [Q33](bug-Q33-empty-passwords-and-planted-programs.md).

**How it showed.** The next key would have worked.

**Cause.** Any prompt killed `ssh`, though that for a passphrase is local.

**Fix.** That prompt only fails, and `ssh` goes on to the next key.

**Tests.** `TestSSHGoesOnPastAKeyThatIsLocked`.

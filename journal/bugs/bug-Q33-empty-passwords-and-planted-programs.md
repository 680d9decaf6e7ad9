# Q33: a jump host was sent empty passwords, and a login node ran any program

**Found by** a tester, and a reader of the code. Both are models.

**How it showed.** A jump host logged 24 failed passwords in 30 s. By reading, another user could plant the program in a shared `folder`, and a former leader went on logging in.

**Cause.** `ssh` does not pass `BatchMode` on to the one that it starts for a jump. With no terminal, that answers a prompt with nothing. The shell only tested that the program's file was there. The look for a receipt logged in again without end.

**Fix.** Tutti is its own `SSH_ASKPASS`. When any `ssh` asks, it writes the prompt as the failure, and kills them all. The pause after a refusal doubles up to 15 minutes, and ends when `ssh -O check` finds a shared connection.
The shell refuses a folder that another user owns or may write, and replaces a program whose SHA-256 is not its own. The folders above are trusted, as those above a home are. A look for a receipt waits for a connection that a scan has made.

**What failed on the way.** A file for `-F` reaches a `ProxyJump`, but not the `ssh` of a `ProxyCommand`. An askpass that only fails is taken for an empty answer. A script for it could not be run from a `noexec` folder, with the same result. We built none of those.

**Tests.** `TestNoSSHGoesOnAfterAPrompt`, `TestALoginNodeRunsOnlyTheBridgesOwnProgram`, `TestRefusedLoginsGrowRareUntilAConnectionIsShared` and `TestALookForAReceiptLogsInOnlyOnce`.

**Cost.** Each login reads the program once more. A renewed key is noticed up to 15 minutes late. Refused logins never cease, and their count is not saved: a replica makes at most 9 in its first half hour, and then 4 an hour.

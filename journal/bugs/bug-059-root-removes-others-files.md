# 59: root removed files that a job's owner could not

**Found by** a model that tested the nodes.

**How it showed.** A script moved a folder, with another account's private files in it, next to its own copy in `/tmp`. They were gone when the job ended.

**Cause.** The watchdog, or the agent after a killed watchdog, removed the script's folder and those in `/dev/shm` as root.

**Fix.** One thread takes the owner's file-system ids, drops its groups, removes the folders, and is thrown away. A folder that is
not the owner's is left alone, since anyone can make one with a matching name in `/dev/shm`.

A first idea was to use the rights of whoever owns the folder, which needs no look-up of the account. But the job's owner can put
another's group-writable folder under that name. A process of its own would have added a start of the program to the end of every job.

**The same mistake elsewhere.** None was found. Output files, the working folder, `TMPDIR` and the login shell are all touched after the change of user.

**Test.** `TestClearingUpRemovesOnlyWhatTheOwnerCould`.

**Cost.** One look-up of the account as a job ends. What its owner could not remove stays in `/tmp`.

# A stopped job's other nodes are reused while its script lives

**Found by** the developers, who are models, and had written it into the manual as a limit. It stays open, and nothing was changed.

The settled reading of promise 2 is that a node is free once nothing of the old job is on it, and Tutti will start nothing more of it there. Both halves keep to that: the process that stood by has
gone, and its key with it. What is left is a script that reaches its old nodes by its own means, such as `ssh`.

**A script on a silent machine.** Nobody can stop it before its fence, 12 minutes on. Its other nodes could be kept until then, but the manual promises that they are free within 30 s of giving up, and
one dead machine would idle a whole wide job's nodes. Both cannot hold. A shorter fence would freeze every job in a short outage of the schedulers.

**A hetjob's grace.** The other clusters could keep their nodes until the script's cluster says that it is dead. But each must free them within 30 s with no word from the parent or from any other
cluster, so that would close the 5 s only while all are in reach. It needs a new message between them, and I did not build it.

`TestNoNodeIsReusedWhileItsScriptMayLiveOnASilentMachine` is expected to fail.

# T70-6: queued pilots were cancelled while their nodes booted

**Found by** a tester, which is a model.

**How it showed.** With a boot of 200 s, each pilot was cancelled after 2 minutes, and the next woke another node.

**Cause.** A job that is `CONFIGURING` counted as running, with 2 minutes to come to its gate.

**Fix.** While it boots it also has the lead time, which covers `ResumeTimeout`, and its reason says so.

**Tests.** `TestAQueuedPilotIsLeftWhileItsNodesBoot`.

# T22-2: a second try of `ready` killed the first

**Found by.** A model tester, in trying a fix.

**How it showed.** A try that rightly waited under a lock was ended.

**Cause.** Since the fix of 5203, the failure of any try ended the others.

**Fix.** In 2c09d699 no failure counts while a try runs. That brought T26-7.

[The related entry](bug-5203-hung-try-of-ready.md) has the design and names its tests.

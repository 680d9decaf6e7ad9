# T21-4: a job started beside an epilog that the site file no longer had

**Found by** a model tester.

**How it showed.** The agent was restarted with that edit while one ran.

**Cause.** It took the debt for a mere note.

**Fix.** One that has begun is awaited, as an inherited prolog is.

**Test.** `TestAnEpilogIsAwaitedThoughTheSiteNoLongerHasOne`.

# F145: short lists of excluded nodes took gigabytes

**Found** by a model that tested under stress, with forty submissions of 400 bytes.

**Cause.** A range was expanded to a million names before they were counted against the limit of 1,024.

**Fix.** `hostlist.ExpandUpTo` takes the caller's limit, and never makes more names.

**Test:** `TestAHugeRangeToExcludeIsRefusedBeforeItIsExpanded`.

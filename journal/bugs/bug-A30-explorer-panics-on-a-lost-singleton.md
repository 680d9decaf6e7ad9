# Bug A30: the explorer's judge panicked on a lost singleton

**Found by** the explorer, with seed 20565265494722885.

**Cause.** A trace knows a singleton by its comment, since it has another job's name. A job that a restore has lost enters the history with no comment. So the record gave its runs to its namesake, which had fewer pieces. The scheduler was right.

**Fix.** The record knows a singleton by the number that its submission was answered with. No judge has changed.

**Still wrong.** A singleton whose answer was lost too is still taken for its namesake. No seed has shown that.

**Test.** `TestALostSingletonIsNotTakenForItsNamesake`.

# A live `sbatch` lost its note to another host, and a later command made no job

**Found by** a tester, which is a model, on real processes. The first command's output was blocked for over 10 s. It is a regression from [taking over a dead command's note](bug-007-second-sbatch-after-a-lost-answer.md).

**Cause.** The other host renamed the note, to leave it for any command. The first then removed it only under its old name.

**Fix.** A command that has its answer removes the note under both.

**Test.** `TestANoteThatAnotherHostTookForLeftGoesWithItsAnswer`.

**What is left.** Where locks do not reach between hosts, the second command takes the note itself, and warns that it is a repeat. To it, a command that has been stuck for 10 s looks like a dead one. `TestKnownACommandThatIsStuckOnAnotherHostSharesItsKey` is expected to fail.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).

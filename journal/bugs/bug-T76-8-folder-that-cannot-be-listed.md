# T76-8: a lost job whose folder had mode 711 was held

**Found by** a tester, which is a model.

**How it showed.** Its machine died, and it was held where it should have run again.

**Cause.** A look opens the folder, which needs the right to list it. Since [Q19's fix](bug-Q19-could-not-tell-was-taken-for-no.md) that refusal counted as unknown.

**Fix.** In such a folder a look asks for the receipt by name.

**Test.** `TestAFolderThatItsOwnerMayOnlyEnterHasNoReceipt`.

**What it costs, and what stays.** A receipt that is there, in a folder that cannot be listed, still holds its job.

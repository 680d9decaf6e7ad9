# F116: the first job to use a GPU left its machine unable to confine

**Found by.** A model tester, at 1eb30806.

**How it showed.** Where the driver makes its files on first use, only the first job's own appeared. Later launches counted one GPU of four, and failed. A stand-in played the driver.

**Cause.** The filter on devices forbade making the other GPUs' files, as well as opening them.

**Fix.** It forbids only reading and writing. The filter goes by a device's numbers, so a new file opens nothing.

**Test.** `TestASliceMayMakeTheFilesOfGPUsThatItCannotOpen`.

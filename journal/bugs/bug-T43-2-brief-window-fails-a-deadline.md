# T43-2: a window that was removed at once failed a staging workflow

A model tester found it in the attempt to fix [T37-9](bug-T37-9-promised-on-drained-nodes.md), which we undid. That entry has the cause and the test.

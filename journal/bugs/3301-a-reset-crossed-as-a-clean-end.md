# A reset crossed a tunnel as a clean end

Found by reading, and then shown on real processes. Linux reports a reset to only the first call on the socket. While the tunnel was writing to a script,
that could be the write, and the read then found an end of file, which it passed on. The far script could take a part for the whole.

The writer now notes the reset for the reader. The reader waits for it only if the socket is no longer connected: waiting always would hold back
a half-close behind a write that the script is slow to read.

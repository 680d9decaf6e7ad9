// A library to preload, which pauses a process before it removes a file, as a busy machine can.
#include <fcntl.h>
#include <unistd.h>

int unlink(const char *path) {
	usleep(300000);
	return unlinkat(AT_FDCWD, path, 0);
}

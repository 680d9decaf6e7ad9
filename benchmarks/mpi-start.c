// Prints when it has been wired up, in microseconds. With -DPMI2 it has no MPI library, and asks
// of its launcher only what one would: it publishes an address, and reads its neighbour's.
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#ifdef PMI2
#include <slurm/pmi2.h>
#else
#include <mpi.h>
#endif

static void say(int size) {
	struct timeval now;
	gettimeofday(&now, NULL);
	printf("ready %ld%06ld %d\n", now.tv_sec, now.tv_usec, size);
}

int main(int argc, char **argv) {
	int size;
#ifdef PMI2
	int spawned, rank, program, length;
	char key[32], address[256], theirs[256], expected[256];
	if (PMI2_Init(&spawned, &size, &rank, &program)) return 1;
	sprintf(key, "address%d", rank);
	sprintf(address, "%0200d", rank);
	if (PMI2_KVS_Put(key, address) || PMI2_KVS_Fence()) return 1;
	sprintf(key, "address%d", (rank + size / 2) % size);
	sprintf(expected, "%0200d", (rank + size / 2) % size);
	if (PMI2_KVS_Get(NULL, PMI2_ID_NULL, key, theirs, sizeof theirs, &length) || strcmp(theirs, expected)) return 1;
	say(size);
	return PMI2_Finalize();
#else
	MPI_Init(&argc, &argv);
	MPI_Comm_size(MPI_COMM_WORLD, &size);
	say(size);
	return MPI_Finalize();
#endif
}

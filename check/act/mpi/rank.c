// One rank of an MPI program that runs for argv[1] seconds. Ten times a second, all ranks agree on whether their time is up.
// It prints its rank and the size of its world, if every sum was right.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
	int rank, size, sums[2] = {0, 0};
	MPI_Init(&argc, &argv);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	MPI_Comm_size(MPI_COMM_WORLD, &size);
	double end = MPI_Wtime() + atof(argv[1]);
	while (sums[1] == 0) {
		usleep(100000);
		int mine[2] = {rank, MPI_Wtime() >= end}, done = 0;
		MPI_Request request;
		MPI_Iallreduce(mine, sums, 2, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
		// A blocking call would spin for as long as another rank's machine is away.
		for (MPI_Test(&request, &done, MPI_STATUS_IGNORE); !done; MPI_Test(&request, &done, MPI_STATUS_IGNORE)) {
			usleep(5000);
		}
		if (sums[0] != size * (size - 1) / 2) {
			MPI_Abort(MPI_COMM_WORLD, 9);
		}
	}
	// MPICH 4.0 on TCP hangs in MPI_Finalize if one rank is done with another before that has begun. So every pair talks, and then all rest.
	MPI_Alltoall(calloc(size, 1), 1, MPI_CHAR, calloc(size, 1), 1, MPI_CHAR, MPI_COMM_WORLD);
	usleep(200000);
	printf("%d %d\n", rank, size);
	return MPI_Finalize();
}

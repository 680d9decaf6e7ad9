// An MPI program that says where each rank is. An argument makes the last rank misbehave.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t stopped;
static void stop(int number) { stopped = number; }

int main(int argc, char **argv) {
	const char *act = argc > 1 ? argv[1] : "";
	int rank, size, sum, neighbours, *program, has_program;
	MPI_Comm node;
	MPI_Init(&argc, &argv);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	MPI_Comm_size(MPI_COMM_WORLD, &size);
	MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &program, &has_program);
	MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
	MPI_Comm_size(node, &neighbours);

	if (rank == size - 1 && !strcmp(act, "abort")) MPI_Abort(MPI_COMM_WORLD, 7);
	if (rank == size - 1 && !strcmp(act, "crash")) raise(SIGKILL);
	if (rank == size - 1 && !strcmp(act, "quit")) _exit(0);
	if (!strcmp(act, "abort") || !strcmp(act, "crash") || !strcmp(act, "quit")) sleep(600);
	if (!strcmp(act, "wait")) {
		signal(SIGTERM, stop);
		MPI_Barrier(MPI_COMM_WORLD);
		if (rank == 0) fclose(fopen("waiting", "w"));
		while (!stopped && access("go", F_OK)) usleep(20000);
	}

	MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
	printf("%d/%d sum=%d program=%d on %s with %d\n", rank, size, sum, has_program ? *program : -1, getenv("TUTTI_NODE"), neighbours);
	fflush(stdout);
	return MPI_Finalize();
}

// A toy coupled model: two rings of cells, air and sea, that share one MPI world.
//
// Heat spreads round each ring, and passes between the rings through their first ranks.
// No heat is made or lost, so the two mean temperatures must meet half way.
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { AIR, SEA, STEPS = 200 };

static double mean(double value, MPI_Comm ring) {
	int size;
	MPI_Comm_size(ring, &size);
	MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, ring);
	return value / size;
}

// spread returns a cell's temperature after it has traded heat with its two neighbours.
static double spread(double own, MPI_Comm ring) {
	int rank, size;
	MPI_Comm_rank(ring, &rank);
	MPI_Comm_size(ring, &size);
	int before = (rank + size - 1) % size, after = (rank + 1) % size;
	double left, right;
	MPI_Sendrecv(&own, 1, MPI_DOUBLE, after, 0, &left, 1, MPI_DOUBLE, before, 0, ring, MPI_STATUS_IGNORE);
	MPI_Sendrecv(&own, 1, MPI_DOUBLE, before, 0, &right, 1, MPI_DOUBLE, after, 0, ring, MPI_STATUS_IGNORE);
	return own + 0.25 * (left + right - 2 * own);
}

int main(int argc, char **argv) {
	MPI_Init(&argc, &argv);
	int world_rank, world_size, *program, has_program;
	MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
	MPI_Comm_size(MPI_COMM_WORLD, &world_size);
	MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &program, &has_program);
	int model = has_program && *program > 0 ? SEA : AIR;

	int rank, size;
	MPI_Comm ring;
	MPI_Comm_split(MPI_COMM_WORLD, model, world_rank, &ring);
	MPI_Comm_rank(ring, &rank);
	MPI_Comm_size(ring, &size);
	if (size == world_size) {
		if (rank == 0) fputs("Start this as two programs: srun ./coupled : ./coupled\n", stderr);
		MPI_Finalize();
		return 2;
	}
	// The sea's ranks follow the air's.
	int partner = model == AIR ? size : 0;

	double own = (model == AIR ? 300 : 280) + 2 * rank - (size - 1);
	for (int step = 0; step < STEPS; step++) {
		double ours = mean(own, ring), theirs;
		if (rank == 0) MPI_Sendrecv(&ours, 1, MPI_DOUBLE, partner, 0, &theirs, 1, MPI_DOUBLE, partner, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
		MPI_Bcast(&theirs, 1, MPI_DOUBLE, 0, ring);
		own = spread(own, ring) + 0.05 * (theirs - ours);
	}

	double end = mean(own, ring);
	if (rank == 0) {
		const char *cluster = getenv("TUTTI_CLUSTER");
		printf("%s: %d of %d ranks, on %s, ends at %.3f K\n", model == AIR ? "air" : "sea", size, world_size, cluster ? cluster : "this machine", end);
	}
	MPI_Finalize();
	return fabs(end - 290) > 1e-3;
}

// A PMI-2 client that uses what MPICH's relatives do, and says who its neighbours are.
#include <slurm/pmi2.h>
#include <stdio.h>
#include <stdlib.h>

#define MUST(call) if ((call) != PMI2_SUCCESS) return fprintf(stderr, "failed: %s\n", #call), 1

int main(void) {
	int spawned, size, rank, program, length, found, place, places;
	char job[64], key[64], value[64], next[64], leader[64], left[64], right[64], mapping[256];
	MUST(PMI2_Init(&spawned, &size, &rank, &program));
	MUST(PMI2_Job_GetId(job, sizeof job));
	MUST(PMI2_Info_GetJobAttr("PMI_process_mapping", mapping, sizeof mapping, &found));

	sprintf(key, "key%d", rank);
	sprintf(value, "v;%d", rank);
	MUST(PMI2_KVS_Put(key, value));
	MUST(PMI2_KVS_Fence());
	sprintf(key, "key%d", (rank + 1) % size);
	MUST(PMI2_KVS_Get(job, PMI2_ID_NULL, key, next, sizeof next, &length));

	if (atoi(getenv("SLURM_LOCALID")) == 0) MUST(PMI2_Info_PutNodeAttr("leader", value));
	MUST(PMI2_Info_GetNodeAttr("leader", leader, sizeof leader, &found, 1));
	MUST(PMIX_Ring(value, &place, &places, left, right, sizeof left));

	printf("%d/%d program=%d next=%s leader=%s ring=%s<%d<%s %s\n", rank, size, program, next, leader, left, place, right, mapping);
	return PMI2_Finalize();
}

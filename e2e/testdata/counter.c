// A rank of Open MPI's mpirun that counts SIGUSR1 until SIGUSR2.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static void note(const char *stem, int number) {
	char name[64];
	snprintf(name, sizeof name, "%s%s", stem, getenv("OMPI_COMM_WORLD_RANK"));
	FILE *file = fopen(name, "w");
	fprintf(file, "%d\n", number);
	fclose(file);
}

int main(void) {
	sigset_t both;
	sigemptyset(&both);
	sigaddset(&both, SIGUSR1);
	sigaddset(&both, SIGUSR2);
	sigprocmask(SIG_BLOCK, &both, NULL);
	note("ready", 0);
	int count = 0;
	for (int number; (number = sigwaitinfo(&both, NULL)) != SIGUSR2;) count += number == SIGUSR1;
	note("count", count);
}

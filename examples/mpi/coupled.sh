#!/bin/bash
# One MPI program on two of Harrowgate's clusters. With MPICH or Open MPI installed:
#
#   mpicc -o coupled examples/mpi/coupled.c
#   tutti submit --wait examples/mpi/coupled.sh
#
# Both models end at 290 K, and say so in slurm-ID.out.
#SBATCH --job-name=coupled --time=5
#SBATCH --clusters=basalt --nodes=2 --ntasks-per-node=2
#SBATCH hetjob
#SBATCH --clusters=corvid --nodes=1 --ntasks-per-node=2 --gpus-per-task=1
srun ./coupled : ./coupled

"""Run tasks with Dask-jobqueue's SLURMCluster, while leaders die under sbatch and scancel."""

import os
import time

from dask_jobqueue import SLURMCluster
from distributed import Client
from harness import ask

# Dask serves HTTP even without a dashboard, by default on every interface.
LOOPBACK = "127.0.0.1"


def square(n: int) -> tuple[int, str]:
    time.sleep(0.2)
    return n * n, os.environ["SLURM_JOB_ID"]


def main() -> None:
    cluster = SLURMCluster(
        queue="ash",
        cores=1,
        memory="1GB",
        walltime="00:10:00",
        log_directory=".",
        local_directory=".",
        scheduler_options={"host": LOOPBACK, "dashboard": False, "dashboard_address": f"{LOOPBACK}:0"},
        worker_extra_args=["--host", LOOPBACK, "--no-dashboard", "--dashboard-address", f"{LOOPBACK}:0"],
    )
    with cluster, Client(cluster) as client:
        cluster.scale(jobs=1)
        client.wait_for_workers(1, timeout=120)
        under_way = client.map(square, range(30))
        ask("kill the leader")
        cluster.scale(jobs=2)
        client.wait_for_workers(2, timeout=120)
        assert [n for n, _ in client.gather(under_way)] == [n * n for n in range(30)]

        ask("kill the leader")
        workers = client.scheduler_info()["workers"]
        jobs = {client.submit(square, 1, workers=[worker], pure=False).result()[1] for worker in workers}
        assert jobs == {job.job_id for job in cluster.workers.values()}, jobs
        ask("kill the leader")
    print("ran in", *sorted(jobs))


if __name__ == "__main__":
    main()

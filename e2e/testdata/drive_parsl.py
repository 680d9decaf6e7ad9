"""Run tasks with Parsl's SlurmProvider, while leaders die under sbatch, sacct and scancel."""

import parsl
from harness import ask, eventually
from parsl.config import Config
from parsl.executors import HighThroughputExecutor
from parsl.jobs.states import JobState
from parsl.providers import SlurmProvider


@parsl.python_app
def square(n: int) -> tuple[int, str]:
    import os
    import time

    time.sleep(0.2)
    return n * n, os.environ["SLURM_JOB_ID"]


def main() -> None:
    provider = SlurmProvider(
        partition="ash", cores_per_node=2, mem_per_node=1, walltime="00:10:00", init_blocks=1, max_blocks=3
    )
    executor = HighThroughputExecutor(address="127.0.0.1", provider=provider, max_workers_per_node=1)

    def states() -> list[JobState]:
        return [status.state for status in provider.status(list(provider.resources))]

    with parsl.load(Config(executors=[executor], strategy="none", usage_tracking=0)):
        assert square(2).result()[0] == 4
        under_way = [square(n) for n in range(30)]
        ask("kill the leader")
        assert len(executor.scale_out_facade(1)) == 1
        eventually("both blocks to run", lambda: states() == [JobState.RUNNING] * 2)
        ask("kill the leader")
        assert states() == [JobState.RUNNING] * 2
        assert [task.result()[0] for task in under_way] == [n * n for n in range(30)]

        eventually("both blocks to connect", lambda: len(executor.connected_managers()) == 2)
        jobs = {task.result()[1] for task in [square(n) for n in range(10)]}
        assert jobs == set(provider.resources), jobs

        # Parsl would call this job completed if it were missing from the listing.
        failing = provider.submit("exit 3", 1)
        eventually("a job to end", lambda: provider.status([failing])[0].terminal)
        assert provider.resources.pop(failing)["status"].state == JobState.FAILED
        ask("kill the leader")
    print("ran in", *sorted(jobs))


if __name__ == "__main__":
    main()

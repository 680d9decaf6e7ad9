"""Has submitit checkpoint and resume a job, and the tasks of an array."""

import time

import submitit


class Counter(submitit.helpers.Checkpointable):
    def __init__(self):
        self.count, self.runs = 0, 0

    def __call__(self, until):
        self.runs += 1
        while self.count < until:
            time.sleep(1)
            self.count += 1
        return self.count, self.runs


executor = submitit.AutoExecutor(folder="logs", cluster="slurm", slurm_max_num_timeout=9)
executor.update_parameters(timeout_min=1, slurm_partition="ash", slurm_signal_delay_s=52)
jobs = [executor.submit(Counter(), 12)] + executor.map_array(Counter(), [11, 12])
for job, until in zip(jobs, [12, 11, 12]):
    count, runs = job.result()
    assert count == until and runs >= 2, (job.job_id, count, runs)

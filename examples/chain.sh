#!/bin/bash
# A long run as a chain of short segments. Warned of its limit, each saves its state and requeues the job.
#
#   tutti submit -M basalt --grace 1m examples/chain.sh 3600
#
#SBATCH --job-name=chain --time=10:00 --signal=B:USR1@60 --open-mode=append
steps=${1:?give the number of steps} state=chain-$SLURM_JOB_ID.state
step=0 sum=0
[ -e "$state" ] && read -r step sum < "$state"
echo "segment $((${SLURM_RESTART_COUNT:-0} + 1)) begins after step $step"

# The traps only take note, so that no step is saved half done. TERM comes with a cancel, or another's requeue.
trap 'told=warned' USR1
trap 'told=stopped' TERM
while [ "$step" -lt "$steps" ] && [ -z "$told" ]; do
	sleep 1
	step=$((step + 1)) sum=$((sum + step))
done
echo "$step $sum" > "$state.new" && mv "$state.new" "$state" || exit

if [ "$step" -eq "$steps" ]; then
	echo "the sum is $sum"
elif [ "$told" = warned ]; then
	tutti requeue
else
	exit 1
fi

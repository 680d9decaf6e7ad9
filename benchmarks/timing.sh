# shellcheck shell=bash
# What the benchmarks of commands share.

# repeat RUNS NAME COMMAND... prints the median and the slowest run, in ms.
repeat() {
  local began run times=()
  for ((run = 0; run < $1; run++)); do
    began=${EPOCHREALTIME/./}
    "${@:3}" >/dev/null
    times+=($((${EPOCHREALTIME/./} - began)))
  done
  printf '%s\n' "${times[@]}" | sort -n |
    awk -v name="$2" -v middle=$(($1 / 2 + 1)) 'NR == middle { m = $1 } END { printf "%s %.1f/%.1f, ", name, m / 1000, $1 / 1000 }'
}

# crowd JOBS FUNCTION has 16 clients share JOBS calls of FUNCTION CLIENT N, and prints their rate.
crowd() {
  local began client clients=() job each=$((($1 + 15) / 16))
  began=${EPOCHREALTIME/./}
  for client in {1..16}; do
    for ((job = 1; job <= each; job++)); do "$2" "$client" "$job" >/dev/null; done &
    clients+=($!)
  done
  for client in "${clients[@]}"; do wait "$client"; done
  echo "16 clients submit $((16 * each * 1000000 / (${EPOCHREALTIME/./} - began))) a second"
}

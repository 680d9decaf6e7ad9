# shellcheck shell=bash disable=SC2034 # The scripts that source this use its variables.
# What the benchmarks that play loads share. They need jq.
#
# TUTTI is the program to measure, and GEN the one that writes the traces. SEED picks the
# traces, and OUT keeps the reports.

tutti=${TUTTI:-tutti}
gen=${GEN:-$tutti}
seed=${SEED:-1}
out=${OUT:-$(mktemp -d)}
[[ -v OUT ]] || trap 'rm -r "$out"' EXIT
mkdir -p "$out"

# merge TRACE puts the sorted lines of standard input into a trace, each at its time.
merge() { LC_ALL=C sort -sm -t: -k2,2n -o "$1" - "$1"; }

# These go before a jq program. Spread gives a latency's p50/p99/max in ms.
definitions='
  def ms: if . == null then "never" else (. * 10000 | round) / 10 end;
  def spread: [.p50, .p99, .max] | map(ms) | join("/");'

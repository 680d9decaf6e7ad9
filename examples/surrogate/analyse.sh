#!/bin/sh
# Post-processing: reads what the workflow's database saved, and writes report.txt.
set -e
socket=$(mktemp -d)/redis
redis-server --port 0 --unixsocket "$socket" --dbfilename results.rdb --save '' &
until redis-cli -e -s "$socket" ping 2>/dev/null; do kill -0 $!; sleep 0.1; done
redis-cli -s "$socket" lrange temperatures 0 -1 | awk 'END { printf "%d steps, settled at %.1f K\n", NR, $1 }' >report.txt

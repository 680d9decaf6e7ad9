#!/bin/sh
# An interactive job. It ends with the code that its owner sends, or fails if they vanish or never come.
PATH=/usr/bin:/bin
pipe=PIPE
[ "$TUTTI_ROLE" ] || TUTTI_ROLE=stand-in exec sh "$0"
trap 'rm -f "$pipe"; exit 143' TERM
mkfifo -m 600 "$pipe" || exit
(sleep 30 && echo 1 >"$pipe") &
exec <"$pipe"
kill $!
rm "$pipe"
read -r code
exit "${code:-1}"

#!/bin/sh
# Redis stays in the foreground. It saves results.rdb when Tutti stops it, which is before any dependent job starts.
# Its settings come on standard input, where other users cannot see the password.
rm -f results.rdb
exec redis-server - <<END
bind $TUTTI_HOST_DB
port $TUTTI_PORT_DB
requirepass $TUTTI_RENDEZVOUS
dbfilename results.rdb
save 3600 1
END

package slurmlocal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// Accounting is a setting that also gives a cluster on loopback a slurmdbd and a MariaDB of its own.
const Accounting = "AccountingStorageType=accounting_storage/slurmdbd"

func (c *Cluster) startAccounting(ctx context.Context) error {
	port := freePorts(1)
	// A server that starts removes all temporary tables in its folder for those, even another's.
	database := []string{"--no-defaults", "--datadir=" + c.path("database"), "--tmpdir=" + c.dir, "--innodb-log-file-size=8M", "--innodb-flush-method=nosync"}
	if output, err := exec.CommandContext(ctx, "mariadb-install-db", append(database, "--skip-test-db")...).CombinedOutput(); err != nil {
		return fmt.Errorf("on Debian, install slurmdbd and mariadb-server: %w: %s", err, output)
	}
	// Only root can reach its socket. It has no port, and so needs no password.
	socket := c.path("database/socket")
	conf, err := os.ReadFile(c.Conf)
	err = errors.Join(err,
		os.WriteFile(c.Conf, fmt.Appendf(conf, "AccountingStorageHost=127.0.0.1\nAccountingStoragePort=%d\nAccountingStoragePass=%s\n", port, c.path("munge")), 0o644),
		os.WriteFile(c.path("slurmdbd.conf"), fmt.Appendf(nil, `AuthInfo=socket=%s
DbdHost=localhost
DbdAddr=127.0.0.1
DbdPort=%d
CommunicationParameters=NoInAddrAny
PidFile=%s
StorageType=accounting_storage/mysql
StorageHost=localhost
StorageUser=root
`, c.path("munge"), port, c.path("slurmdbd.pid")), 0o600),
		// With MariaDB 11's client library, a slurmdbd that has to make its database then fails every query.
		os.WriteFile(c.path("init.sql"), []byte("CREATE DATABASE IF NOT EXISTS slurm_acct_db;\n"), 0o600),
		c.spawn("mariadbd", nil, "mariadbd", append(database, "--init-file="+c.path("init.sql"), "--user=root", "--skip-networking", "--socket="+socket)...))
	if err == nil {
		err = await(ctx, func() bool { _, err := os.Stat(socket); return err == nil })
	}
	if err == nil {
		err = c.spawn("slurmdbd", []string{"env", "MYSQL_UNIX_PORT=" + socket}, "slurmdbd", "-D")
	}
	if err != nil {
		return err
	}
	return await(ctx, func() bool {
		_, err := c.Run("sacctmgr", "--immediate", "add", "cluster", c.Name)
		return err == nil
	})
}

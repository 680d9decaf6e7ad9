// Package e2e tests Tutti from outside: real processes, sockets, disks and
// scripts, driven through the client and the command line.
package e2e

// Package tutti is the root of the module. The program is in cmd/tutti, and the
// Go client is in client.
package tutti

//go:generate go tool -modfile=tools/go.mod buf generate

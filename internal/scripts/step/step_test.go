package step

import (
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestShapes(t *testing.T) {
	for want, shape := range map[string]Shape{
		"[1 1 1 1] of [0 1 2 3], 0 required, CPUs [1 1 1 1]": {},
		"[2 2 1 1] of [0 1 2 3], 0 required, CPUs [6 6 3 3]": {Tasks: 6, CPUsPerTask: 3},
		"[1 1] of [0 1 2 3], 0 required, CPUs [0 0]":         {Tasks: 2, Overlap: true},
		"[3 2] of [0 1 2 3], 0 required, CPUs [3 2]":         {Tasks: 5, PerNode: 4},
		"[2 2 2] of [1 2 3], 0 required, CPUs [2 2 2]":       {MinNodes: 2, MaxNodes: 9, PerNode: 2, Relative: 1},
		"[1 1] of [3 1 2], 1 required, CPUs [1 1]":           {MinNodes: 2, MaxNodes: 2, Include: []string{"d"}, Exclude: []string{"a"}},
		"[1] of [1 3], 0 required, CPUs [1]":                 {Tasks: 1, Include: []string{"b", "d"}},
		"needs 5 of the job's nodes":                         {MinNodes: 5, MaxNodes: 5},
		"can have only 0":                                    {Relative: 4},
		"9 tasks do not fit":                                 {Tasks: 9, PerNode: 2},
		"over the limit":                                     {PerNode: 1 << 19},
		`"e" is not one of`:                                  {Include: []string{"a", "e"}},
	} {
		claim, counts, err := shape.claim([]string{"a", "b", "c", "d"})
		got := fmt.Sprintf("%v of %v, %d required, CPUs %v %v", counts, claim.GetCandidates(), claim.GetRequired(), claim.GetCpus(), err)
		if !strings.Contains(got, want) {
			t.Errorf("%+v gives %s, want %s", shape, got, want)
		}
	}
}

func TestAnEndpointOpensOnlyToItsKey(t *testing.T) {
	lock := func(key string) *tls.Config {
		config, err := Lock(key)
		if err != nil {
			t.Fatal(err)
		}
		return config
	}
	endpoint, err := tls.Listen("tcp", "127.0.0.1:0", lock("right"))
	if err != nil {
		t.Fatal(err)
	}
	defer endpoint.Close()
	go func() {
		for conn, err := endpoint.Accept(); err == nil; conn, err = endpoint.Accept() {
			fmt.Fprint(conn, "in")
			conn.Close()
		}
	}()
	careless, keyless := lock("wrong"), lock("wrong")
	careless.VerifyConnection, keyless.VerifyConnection, keyless.Certificates = nil, nil, nil
	for name, config := range map[string]*tls.Config{"right": lock("right"), "wrong": lock("wrong"), "careless": careless, "keyless": keyless} {
		var heard []byte
		conn, err := tls.Dial("tcp", endpoint.Addr().String(), config)
		if err == nil {
			heard, _ = io.ReadAll(conn)
			conn.Close()
		} else if name == "wrong" && !strings.Contains(err.Error(), "not part of this job") {
			t.Errorf("a caller took a stranger for its node: %v", err)
		}
		if (string(heard) == "in") != (name == "right") || name == "wrong" && err == nil {
			t.Errorf("the %s caller heard %q, with %v", name, heard, err)
		}
	}
}

func TestAnAllocatorsAddressHidesItsMark(t *testing.T) {
	if name := Allocator("secret").Name; strings.Contains(name, "secret") || name == Allocator("other").Name {
		t.Errorf("the address is %q", name)
	}
}

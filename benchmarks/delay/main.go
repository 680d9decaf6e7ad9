// Delay forwards TCP connections on one machine as if they crossed a network.
//
//	delay ROUND_TRIP,LISTEN,TARGET...
package main

import (
	"bytes"
	"log"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	for _, arg := range os.Args[1:] {
		words := strings.Split(arg, ",")
		roundTrip, err := time.ParseDuration(words[0])
		if err != nil || len(words) != 3 {
			log.Fatalf("%q is not like 2ms,127.0.0.2:7400,127.0.0.1:7400", arg)
		}
		listener, err := net.Listen("tcp", words[1])
		if err != nil {
			log.Fatal(err)
		}
		go forward(listener, words[2], roundTrip/2)
	}
	select {}
}

func forward(listener net.Listener, target string, delay time.Duration) {
	for {
		near, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		far, err := net.Dial("tcp", target)
		if err != nil {
			near.Close()
			continue
		}
		go carry(near, far, delay)
		go carry(far, near, delay)
	}
}

type parcel struct {
	data []byte
	due  time.Time
}

func carry(from, to net.Conn, delay time.Duration) {
	parcels := make(chan parcel, 4096)
	defer close(parcels)
	go func() {
		defer to.Close()
		for p := range parcels {
			// Go's own timers may be a millisecond late.
			for time.Now().Before(p.due) {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(p.due)))), nil) // An interrupted sleep goes on.
			}
			_, _ = to.Write(p.data) // The other direction notices a closed connection.
		}
	}()
	buffer := make([]byte, 64<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		parcels <- parcel{bytes.Clone(buffer[:n]), time.Now().Add(delay)}
	}
}

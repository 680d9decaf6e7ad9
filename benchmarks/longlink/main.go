// Longlink gives one machine a distant link, and times plain TCP on it. It needs root, in a network namespace of its own.
//
//	longlink delay ROUND_TRIP    makes the device "long", which sends each packet back after half that time, with its addresses swapped
//	longlink time BYTES          sends so much over eight connections by way of that, and prints the seconds
//
// Unlike a proxy, it leaves TCP's windows and slow start as they would be.
package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// What is sent to far arrives at the address that the caller gives the device.
const far, streams = "10.9.0.2", 8

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	switch {
	case len(os.Args) == 3 && os.Args[1] == "delay":
		delay(must(time.ParseDuration(os.Args[2])) / 2)
	case len(os.Args) == 3 && os.Args[1] == "time":
		timeStreams(must(strconv.Atoi(os.Args[2])))
	default:
		log.Fatal("usage: longlink delay ROUND_TRIP | longlink time BYTES")
	}
}

func delay(each time.Duration) {
	device, request := must(unix.Open("/dev/net/tun", unix.O_RDWR, 0)), must(unix.NewIfreq("long"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(0, unix.IoctlIfreq(device, unix.TUNSETIFF, request))
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 1<<16)
	go func() {
		for p := range packets {
			time.Sleep(time.Until(p.due))
			_, _ = unix.Write(device, p.data) // TCP sends it again.
		}
	}()
	for buffer := make([]byte, 1<<16); ; {
		data := bytes.Clone(buffer[:must(unix.Read(device, buffer))])
		if data[0]>>4 == 4 {
			copy(data[12:16], buffer[16:20])
			copy(data[16:20], buffer[12:16])
			packets <- packet{data, time.Now().Add(each)}
		}
	}
}

func timeStreams(size int) {
	listener := must(net.Listen("tcp", ":0"))
	var ends sync.WaitGroup
	began := time.Now()
	for range streams {
		ends.Go(func() {
			conn := must(listener.Accept())
			defer conn.Close()
			must(io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, make([]byte, 256<<10)))
		})
		ends.Go(func() {
			conn, data := must(net.Dial("tcp", net.JoinHostPort(far, fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)))), make([]byte, 256<<10)
			for left := size / streams; left > 0; {
				left -= must(conn.Write(data[:min(left, len(data))]))
			}
			must(0, conn.(*net.TCPConn).CloseWrite())
			must(io.ReadAll(conn))
		})
	}
	ends.Wait()
	fmt.Printf("%.3f\n", time.Since(began).Seconds())
}

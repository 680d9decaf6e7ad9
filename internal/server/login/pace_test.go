package login

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-yamux/v5"
)

// carry moves bytes one way at some rate, after some delay. Like ssh, it queues megabytes.
func carry(to, from net.Conn, bitsPerSecond int, delay time.Duration) {
	type parcel struct {
		data []byte
		due  time.Time
	}
	parcels := make(chan parcel, 4096)
	go func() {
		defer close(parcels)
		for buffer, free := make([]byte, 64<<10), time.Now(); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			free = time.Now().Add(max(0, time.Until(free)) + time.Duration(8*n)*time.Second/time.Duration(bitsPerSecond))
			parcels <- parcel{bytes.Clone(buffer[:n]), free.Add(delay)}
		}
	}()
	for p := range parcels {
		time.Sleep(time.Until(p.due))
		_, _ = to.Write(p.data) // The test is over.
	}
}

func TestCopiesDelayNoCallAndFillMostOfTheLink(t *testing.T) {
	t.Parallel()
	const lasts = 30 * time.Second
	for _, link := range []struct {
		rate      int
		roundTrip time.Duration
		share     float64
	}{{1e6, 600 * time.Millisecond, 0.25}, {1e6, 30 * time.Millisecond, 0.8}, {8e6, 30 * time.Millisecond, 0.8}, {100e6, 100 * time.Millisecond, 0.6}} {
		synctest.Test(t, func(t *testing.T) {
			near, nearWire := net.Pipe()
			far, farWire := net.Pipe()
			go carry(farWire, nearWire, link.rate, link.roundTrip/2)
			go carry(nearWire, farWire, link.rate, link.roundTrip/2)
			sender, _ := yamux.Client(near, sessionConfig(), nil)
			receiver, _ := yamux.Server(far, sessionConfig(), nil)
			var arrived atomic.Int64
			go func() {
				for stream, err := receiver.AcceptStream(); err == nil; stream, err = receiver.AcceptStream() {
					go func() {
						defer stream.Close()
						n, _ := io.Copy(io.Discard, stream)
						arrived.Add(n)
					}()
				}
			}()
			p, began := newPacer(sender), time.Now()
			for range 9 {
				stream, err := sender.OpenStream(t.Context())
				check(t, err)
				go func() {
					for paced, block := p.pace(stream), make([]byte, 32<<10); !sender.IsClosed(); {
						_, _ = paced.Write(block)
					}
				}()
			}
			var slowest time.Duration
			for ; time.Since(began) < lasts; time.Sleep(170 * time.Millisecond) {
				asked := time.Now()
				p.flush()
				slowest = max(slowest, time.Since(asked))
			}
			took := time.Since(began)
			sender.Close()
			receiver.Close()
			time.Sleep(time.Hour)
			share := 8 * float64(arrived.Load()) / took.Seconds() / float64(link.rate)
			if t.Logf("%+v: a call takes up to %v, and copies get %.2f", link, slowest, share); slowest > link.roundTrip+batchTime*3/2 || share < link.share {
				t.Fail()
			}
		})
	}
}

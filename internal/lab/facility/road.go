package facility

import (
	"bytes"
	"net"
	"sync/atomic"
	"time"
)

// A Road is the only way from one real site to another's parent, and takes some time.
type Road struct {
	// Addresses has one for each that it leads to.
	Addresses []string
	// Cut loses, in silence, all that a connection carries from when it is set.
	Cut atomic.Bool

	delay     time.Duration
	listeners []net.Listener
}

// NewRoad opens one, with a delay each way.
func NewRoad(to []string, delay time.Duration) (*Road, error) {
	r := &Road{delay: delay}
	for _, address := range to {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			r.Close()
			return nil, err
		}
		r.Addresses, r.listeners = append(r.Addresses, listener.Addr().String()), append(r.listeners, listener)
		go r.serve(listener, address)
	}
	return r, nil
}

// Close takes no more connections. The others end with either site.
func (r *Road) Close() {
	for _, listener := range r.listeners {
		listener.Close()
	}
}

func (r *Road) serve(listener net.Listener, address string) {
	for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
		if far, err := net.Dial("tcp", address); err != nil {
			near.Close()
		} else {
			go r.carry(near, far)
			go r.carry(far, near)
		}
	}
}

func (r *Road) carry(from, to net.Conn) {
	type parcel struct {
		data []byte
		due  time.Time
	}
	parcels := make(chan parcel, 1024)
	defer close(parcels)
	go func() {
		defer to.Close()
		lost := false
		for p := range parcels {
			time.Sleep(time.Until(p.due))
			lost = lost || r.Cut.Load()
			if !lost {
				_, _ = to.Write(p.data) // The reader finds out too.
			}
		}
	}()
	buffer := make([]byte, 64<<10)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		parcels <- parcel{bytes.Clone(buffer[:n]), time.Now().Add(r.delay)}
	}
}

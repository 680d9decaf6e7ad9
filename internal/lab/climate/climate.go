// Package climate is the pair of programs in examples/climate.toml: a toy
// atmosphere and ocean that exchange heat over TCP. They know nothing of Tutti
// but the environment that every piece gets.
package climate

import (
	"fmt"
	"io"
	"net"
	"time"
)

const (
	months = 36
	// monthLength paces the model, which would otherwise end in a blink.
	monthLength = 80 * time.Millisecond
)

// A body is one side of the model. Temperatures are in degrees Celsius.
type body struct {
	name        string
	temperature float64
	// inertia is the heat that warms it by one degree.
	inertia float64
	// forcing gives the heat that it gains from outside in a month.
	forcing func(temperature float64) float64
}

// Atmosphere runs the first piece, which waits for each ocean to call.
func Atmosphere(getenv func(string) string, out io.Writer) error {
	radiation := func(temperature float64) float64 { return 0.5 * (20 - temperature) }
	return run(body{"atmosphere", 14, 4, radiation}, meeting.accept, getenv, out)
}

// Ocean runs any other piece.
func Ocean(getenv func(string) string, out io.Writer) error {
	return run(body{"ocean", 8, 30, func(float64) float64 { return 0 }}, meeting.dial, getenv, out)
}

func run(b body, connect func(meeting) ([]net.Conn, error), getenv func(string) string, out io.Writer) error {
	m, err := meetingFrom(getenv)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%s: running on %s at T%+.3f s\n", b.name, getenv("TUTTI_CLUSTER"), time.Since(m.start).Seconds())
	partners, err := connect(m)
	if err != nil {
		return fmt.Errorf("the %s did not find its partner: %w", b.name, err)
	}
	for _, conn := range partners {
		defer conn.Close()
	}
	fmt.Fprintf(out, "%s: met its partner at %s\n", b.name, m.address)
	for month := 1; month <= months; month++ {
		time.Sleep(monthLength)
		other, err := swap(partners, b.temperature)
		if err != nil {
			return fmt.Errorf("the %s lost its partner in month %d: %w", b.name, month, err)
		}
		if month%12 == 0 {
			fmt.Fprintf(out, "%s: year %d, %.2f C here and %.2f C there\n", b.name, month/12, b.temperature, other)
		}
		b.temperature += (other - b.temperature + b.forcing(b.temperature)) / b.inertia
	}
	return nil
}

// swap sends one temperature and returns the mean of the partners'.
func swap(partners []net.Conn, ours float64) (mean float64, _ error) {
	for _, conn := range partners {
		if err := conn.SetDeadline(time.Now().Add(patience)); err != nil {
			return 0, err
		}
		if _, err := fmt.Fprintln(conn, ours); err != nil {
			return 0, err
		}
		var theirs float64
		if _, err := fmt.Fscanln(conn, &theirs); err != nil {
			return 0, err
		}
		mean += theirs / float64(len(partners))
	}
	return mean, nil
}

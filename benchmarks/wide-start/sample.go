package main

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"math"
	"net"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

const samplePeriod = 20 * time.Millisecond

// A reading has one machine's counters, in seconds or bytes since its boot.
type reading struct {
	Host string
	// At is by the machine's own clock, which is Ahead of the submitter's, give or take half of RoundTrip.
	At, Ahead, RoundTrip    float64
	Busy, Disk, Stolen, All float64
	Sent                    uint64
}

func now() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

func serveClock(args []string) error {
	conn, err := net.ListenPacket("udp", args[0])
	for err == nil {
		var caller net.Addr
		if _, caller, err = conn.ReadFrom(make([]byte, 1)); err == nil {
			_, err = conn.WriteTo(binary.BigEndian.AppendUint64(nil, math.Float64bits(now())), caller)
		}
	}
	return err
}

// compareClock goes by the quickest of several questions.
func (r *reading) compareClock(address string) error {
	r.RoundTrip = math.Inf(1)
	for range 10 {
		conn, err := net.Dial("udp", address)
		if err != nil {
			return err
		}
		asked, answer := now(), make([]byte, 8)
		_ = conn.SetDeadline(time.Now().Add(time.Second)) // A lost packet costs only this question.
		_, _ = conn.Write([]byte{0})
		_, err = conn.Read(answer)
		if took := now() - asked; err == nil && took < r.RoundTrip {
			r.RoundTrip, r.Ahead = took, asked+took/2-math.Float64frombits(binary.BigEndian.Uint64(answer))
		}
		conn.Close()
	}
	return nil
}

func sample(args []string) error {
	var r reading
	machine, err := procfs.NewDefaultFS()
	r.Host, _ = os.Hostname()
	out := json.NewEncoder(os.Stdout)
	for i := 0; err == nil; i++ {
		if i%1000 == 0 {
			err = r.compareClock(args[0])
		}
		stat, statErr := machine.Stat()
		devices, devicesErr := machine.NetDev()
		delete(devices, "lo")
		cpu := stat.CPUTotal
		r.At, r.Busy, r.Disk, r.Stolen = now(), cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Iowait, cpu.Steal
		r.All, r.Sent = r.Busy+r.Disk+r.Stolen+cpu.Idle, devices.Total().TxBytes
		err = cmp.Or(err, statErr, devicesErr, out.Encode(r))
		time.Sleep(samplePeriod)
	}
	return err
}

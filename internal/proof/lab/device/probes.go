package device

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// A probe is one numbered datagram. It names its sender itself, so that the
// record owes nothing to the product's idea of who has which address.
type probe struct {
	from string
	flow uint32
	seq  uint64
	sent record.Time
	// late means that the sender stood still since the one before.
	late bool
}

const probeHeader = 4 + 8 + 8 + 1 + 1

func (p probe) appendTo(b []byte, size int) []byte {
	b = binary.BigEndian.AppendUint32(b, p.flow)
	b = binary.BigEndian.AppendUint64(b, p.seq)
	b = binary.BigEndian.AppendUint64(b, uint64(p.sent))
	b, _ = binary.Append(b, binary.BigEndian, p.late) // a bool always encodes
	b = append(append(b, byte(len(p.from))), p.from...)
	return append(b, make([]byte, max(size-len(b), 0))...)
}

func parseProbe(b []byte) (probe, bool) {
	if len(b) < probeHeader || len(b) < probeHeader+int(b[probeHeader-1]) {
		return probe{}, false
	}
	return probe{
		flow: binary.BigEndian.Uint32(b),
		seq:  binary.BigEndian.Uint64(b[4:]),
		sent: record.Time(binary.BigEndian.Uint64(b[12:])),
		late: b[20] != 0,
		from: string(b[probeHeader:][:b[probeHeader-1]]),
	}, true
}

func (t *traffic) hearProbes() {
	for buffer := make([]byte, scenario.MaxProbeSize); ; {
		n, _, err := t.probes.ReadFrom(buffer)
		if err != nil {
			return
		}
		now := record.Now()
		if p, ok := parseProbe(buffer[:n]); ok {
			t.recorder.probe(record.Heard, p.from, p, now)
			t.lastSender.Store(&p.from)
		}
	}
}

// sendProbes goes round the flow's receivers at an even pace.
func (t *traffic) sendProbes(ctx context.Context, f scenario.Flow) {
	var (
		id     = rand.Uint32()
		pace   = f.Every / time.Duration(len(f.To))
		slack  = max(f.Every/4, 100*time.Millisecond)
		last   = make([]record.Time, len(f.To))
		offset = rand.IntN(len(f.To))
		due    = time.Now().Add(rand.N(pace + 1))
		packet []byte
	)
	for n := 0; wait.Until(ctx, due) == nil; n++ {
		if due = due.Add(pace); time.Since(due) > slack {
			due = time.Now() // don't make up for a pause with a burst
		}
		i := (n + offset) % len(f.To)
		addr, known := t.resolve(f.To[i])
		if !known {
			continue
		}
		p := probe{from: t.recorder.device, flow: id, seq: uint64(n / len(f.To)), sent: record.Now()}
		p.late = p.sent.Sub(last[i]) > f.Every+slack
		packet = p.appendTo(packet[:0], int(f.Size))
		t.recorder.probe(record.Sent, f.To[i], p, p.sent)
		last[i] = p.sent
		_, _ = t.probes.WriteTo(packet, net.UDPAddrFromAddrPort(netip.AddrPortFrom(addr, record.ProbePort))) // it shows as lost
	}
}

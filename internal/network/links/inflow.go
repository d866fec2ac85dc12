package links

import (
	"io"
	"sync/atomic"

	"qmesh/internal/base/wire"
)

// A long message fills a thin uplink, so that checks are lost. Each heardBytes of it show that its sender is there all the same.
const heardBytes = 1 << 10

// An inflow counts what is read from a link's stream.
type inflow struct {
	stream io.Reader
	bytes  atomic.Uint64
	// midway is true from the start of a message to its end.
	midway atomic.Bool
	// heard is called for each heardBytes that come.
	heard func()
}

func (in *inflow) Read(p []byte) (int, error) {
	n, err := in.stream.Read(p)
	total := in.bytes.Add(uint64(n))
	if total/heardBytes > (total-uint64(n))/heardBytes {
		in.heard()
	}
	return n, err
}

// Arriving returns how many bytes the link from a peer has brought, and whether a message has come only in part.
func (m *Mesh) Arriving(from wire.Key) (bytes uint64, midway bool) {
	if l := m.link(from); l != nil {
		return l.inflow.bytes.Load(), l.inflow.midway.Load()
	}
	return 0, false
}

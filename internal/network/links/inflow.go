package links

import (
	"io"
	"sync/atomic"

	"qmesh/internal/base/wire"
)

// An inflow counts what is read from a link's stream.
type inflow struct {
	stream io.Reader
	bytes  atomic.Uint64
	// midway is true from the start of a message to its end.
	midway atomic.Bool
}

func (in *inflow) Read(p []byte) (int, error) {
	n, err := in.stream.Read(p)
	in.bytes.Add(uint64(n))
	return n, err
}

// Arriving returns how many bytes the link from a peer has brought, and whether a message has come only in part.
func (m *Mesh) Arriving(from wire.Key) (bytes uint64, midway bool) {
	if l := m.link(from); l != nil {
		return l.inflow.bytes.Load(), l.inflow.midway.Load()
	}
	return 0, false
}

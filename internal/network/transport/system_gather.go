package transport

import (
	"errors"
	"net"
	"net/netip"

	"qmesh/internal/base/batch"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/udp"
)

// serveTunnels is readUDP for a socket that only tunnels' packets come to. All that wait there make one batch.
func serveTunnels(conn *udp.Conn, each func(*worker, datagram)) {
	batch.Serve(func() batch.Read {
		gatherer, w := udp.NewGatherer(conn, largeBuffer), new(worker)
		var runs []datagram
		return func() (rest func(), ok bool) {
			messages, err := gatherer.Gather()
			runs = runs[:0]
			for _, m := range messages {
				if d := datagramOf(m); len(runs) == 0 || !runs[len(runs)-1].absorb(d) {
					runs = append(runs, d)
				}
			}
			for _, run := range runs {
				each(w, run)
			}
			return w.hand(), !errors.Is(err, net.ErrClosed)
		}
	})
}

// absorb joins the datagram that lies just behind d to it, if the kernel could have done so.
func (d *datagram) absorb(next datagram) bool {
	if next.from != d.from || next.at != d.at || next.tos != d.tos {
		return false
	}
	open := d.segment > 0 && len(d.data)%d.segment == 0 && len(d.data)+len(next.data) <= largeBuffer
	fits := next.segment == d.segment || next.segment == len(next.data) && len(next.data) < d.segment
	if open && fits {
		d.data = d.data[:len(d.data)+len(next.data)]
	}
	return open && fits
}

// A Batcher is a Receiver that lets another package's Socket read tunnels' packets as the system's does, with no queue between.
type Batcher interface {
	NewTunnelBatch() TunnelBatch
}

// A TunnelBatch belongs to one worker of batch.Serve.
type TunnelBatch struct {
	receiver receiver
	worker   *worker
}

// NewTunnelBatch implements Batcher.
func (r receiver) NewTunnelBatch() TunnelBatch { return TunnelBatch{r, new(worker)} }

// Add is Receive, but keeps data until the work that Hand returns is done.
func (b TunnelBatch) Add(data []byte, segment int, from netip.AddrPort) {
	b.receiver.receiveAs(b.worker, packet.Run{Data: data, Segment: segment, From: packet.Remote{Addr: from}})
}

// Hand does what a batch.Read does with the packets so far.
func (b TunnelBatch) Hand() (rest func()) { return b.worker.hand() }

// ForTunnels reports whether only tunnels' packets come to one of the Conns.
func (s *Sorter) ForTunnels(conn int) bool {
	return len(s.Conns) > 1 && conn%queues == int(packet.DataLane)
}

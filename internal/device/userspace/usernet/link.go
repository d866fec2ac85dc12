package usernet

import (
	"net/netip"
	"os"
	"slices"
	"sync"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/offload"
)

const (
	// queued is the number of frames that may wait for Read.
	queued = 4096
	// frameSize is the most that TCP hands over at once. That many packets also fit one write to a UDP socket.
	frameSize = 60_000
)

// A link is a layer's interface. Like a network card it takes TCP in frames of dozens of packets, since gVisor's
// cost for a frame is much the same as for a packet: see journal/slow-paths.md.
type link struct {
	*channel.Endpoint
	stack *Stack
}

func (s *Stack) newLink() *link { return &link{channel.New(0, uint32(s.cfg.MTU), ""), s} }

func (*link) SupportedGSO() stack.SupportedGSO { return stack.HostGSOSupported }
func (*link) GSOMaxSize() uint32               { return frameSize }

func (l *link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	for _, packet := range packets.AsSlice() {
		f := newFrame(packet)
		l.stack.repeater.sent(f)
		l.stack.post(f)
	}
	return packets.Len(), nil
}

// A frame is an IP packet, or a run of TCP segments under one header. It has one owner, since
// even reading a header may change a PacketBuffer. Whoever else needs it takes a clone, which shares only its bytes.
type frame struct {
	*stack.PacketBuffer
	// Of its segments, those from first up to end are to be sent.
	first, end int
}

func newFrame(packet *stack.PacketBuffer) frame {
	f := frame{packet.Clone(), 0, 1}
	if size := int(packet.GSOOptions.MSS); size > 0 {
		f.end = max(1, (packet.Data().Size()+size-1)/size)
	}
	return f
}

// An outbox holds the frames that wait for Read.
type outbox struct {
	mu     sync.Mutex
	frames []frame
	// last is set once the stack is closing. The resets that it then sends are never repeated, so none is dropped.
	last bool
}

func (o *outbox) empty() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.frames) == 0
}

// post takes over a frame, and drops it if too many wait.
func (s *Stack) post(f frame) {
	o := &s.outbox
	o.mu.Lock()
	if len(o.frames) < queued || o.last {
		o.frames = append(o.frames, f)
	} else {
		f.DecRef()
	}
	o.mu.Unlock()
	s.Wake()
}

// take removes the oldest frame, unless it has more than room packets.
func (o *outbox) take(room int) (f frame, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.frames) == 0 || o.frames[0].end-o.frames[0].first > room {
		return f, false
	}
	f, o.frames[0], o.frames = o.frames[0], frame{}, o.frames[1:]
	return f, true
}

// A reader cuts frames into packets.
type reader struct {
	flat     []byte
	splitter offload.Splitter
	// left is how many more of its packets are wanted.
	left int
}

func (r *reader) start(f frame) {
	defer f.DecRef()
	r.flat = slices.Grow(r.flat[:0], offload.HeaderSize+f.Size())[:offload.HeaderSize]
	for _, part := range f.AsSlices() {
		r.flat = append(r.flat, part...)
	}
	offload.Describe(r.flat, f.GSOOptions.NeedsCsum, int(f.GSOOptions.MSS))
	r.splitter.Reset(r.flat)
	for range f.first {
		r.splitter.Next(nil)
	}
	r.left = f.end - f.first
}

// Read waits for packets that the stack sends, or for Wake. Calls must not overlap.
func (s *Stack) Read(bufs [][]byte, sizes []int, offset int) (n int, err error) {
	for r := &s.reader; n < len(bufs); {
		if r.left > 0 && r.splitter.More() {
			sizes[n] = r.splitter.Next(bufs[n][offset:])
			n, r.left = n+1, r.left-1
			continue
		}
		room := len(bufs) - n
		if n == 0 {
			room = frameSize
		}
		f, ok := s.outbox.take(room)
		if !ok {
			break
		}
		r.start(f)
	}
	if n > 0 {
		return n, nil
	}
	select {
	case <-s.wake:
		return 0, nil
	case <-s.closed:
		if !s.outbox.empty() {
			return 0, nil
		}
		return 0, os.ErrClosed
	}
}

// Wake makes Read return.
func (s *Stack) Wake() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Write hands the stack the first of some IPv4 packets that the gate has passed, and those that it can join to it. It returns how many.
// offset is at least offload.HeaderSize.
func (s *Stack) Write(bufs [][]byte, offset int) (int, error) {
	b, err := s.ready(false)
	if err != nil {
		return 0, err
	}
	h, l := header.IPv4(bufs[0][offset:]), b.own
	if netip.AddrFrom4(h.DestinationAddress().As4()) != b.self {
		if body, ok := ippacket.Payload(h, uint8(header.ICMPv4ProtocolNumber), 1); ok && header.ICMPv4(body).Type() != header.ICMPv4Echo {
			return 1, nil
		}
		if b, err = s.ready(true); err != nil {
			return 0, err
		}
		l = b.subnets
	}
	var room [offload.MaxJoined][]byte
	parts := offload.Join(room[:0], bufs, offset, false)
	parts[0] = h
	s.repeater.heard(h)
	l.makeWay(h)
	packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: gather(parts)})
	l.link.InjectInbound(ipv4.ProtocolNumber, packet)
	packet.DecRef()
	return len(parts), nil
}

// gVisor rounds a block up to a power of two, and copies the whole of the block that holds the IP header. So the
// headers get a small block of their own, and the rest lies in blocks that leave little unused.
const headBlock, bodyBlock = 128, 16 << 10

// gather copies the parts that offload.Join has made of some packets.
func gather(parts [][]byte) (packet buffer.Buffer) {
	left := 0
	for _, part := range parts {
		left += len(part)
	}
	head := buffer.NewView(min(left, headBlock))
	block, summedFrom, sum, joined := head, header.IPv4MinimumSize, uint16(0), len(parts) > 1
	for _, part := range parts {
		for len(part) > 0 {
			if block == nil {
				block = buffer.NewView(min(left, bodyBlock))
			}
			n, _ := block.Write(part[:min(len(part), block.AvailableSize())]) // neither this nor Append ever fails
			if part, left = part[n:], left-n; left > 0 && !block.Full() {
				continue
			}
			if joined {
				sum = offload.Sum(block.AsSlice()[summedFrom:], sum)
			}
			_ = packet.Append(block)
			block, summedFrom = nil, 0
		}
	}
	if joined { // Join has left the pseudo-header's sum in the checksum's place
		header.TCP(head.AsSlice()[header.IPv4MinimumSize:]).SetChecksum(^sum)
	}
	return packet
}

// BatchSize is the most packets that are worth a Read.
func (s *Stack) BatchSize() int {
	return frameSize/(s.cfg.MTU-header.IPv4MinimumSize-header.TCPHeaderMaximumSize) + 1
}

package shaper

import (
	"container/heap"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/ippacket"
)

const ms = time.Millisecond

// A modem is one FIFO in simulated time, with a line behind it.
type modem struct {
	rate        Rate
	rtt, buffer time.Duration
	// bucket is the bytes that pass at once after a pause, as where a provider limits a faster line.
	bucket int
	// noise is added to each packet's way out. Packets stay in order.
	noise func(*modem) time.Duration

	now, busy, lastArrival time.Duration
	events                 events
	serial                 int
	random                 *rand.Rand
	flows                  map[uint16]bool
}

func newModem(rate Rate, rtt time.Duration) *modem {
	return &modem{rate: rate, rtt: rtt, buffer: max(300*ms, rtt, rate.timeFor(64<<10)), now: time.Second, random: rand.New(rand.NewPCG(1, 2)), flows: map[uint16]bool{}}
}

// slotted is a radio's noise: each 100 ms has its own delay, of under so many milliseconds.
func slotted(seed uint64, milliseconds int) func(*modem) time.Duration {
	return func(m *modem) time.Duration {
		return time.Duration(rand.New(rand.NewPCG(seed, uint64(m.now/(100*ms)))).IntN(milliseconds)) * ms
	}
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any     { last := (*e)[len(*e)-1]; *e = (*e)[:len(*e)-1]; return last }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (m *modem) after(d time.Duration, do func()) {
	m.serial++
	heap.Push(&m.events, event{m.now + d, m.serial, do})
}

func (m *modem) every(gap time.Duration, do func()) {
	m.after(gap, func() { do(); m.every(gap, do) })
}

func (m *modem) run(length time.Duration) {
	end := m.now + length
	for len(m.events) > 0 && m.events[0].at <= end {
		e := heap.Pop(&m.events).(event)
		m.now = e.at
		e.do()
	}
	m.now = end
}

// A parcel is a packet, and what its arrival does.
type parcel struct {
	ip     []byte
	arrive func()
}

// A sender is a device, or the modem itself for traffic outside the tunnel.
type sender interface{ send(parcel) }

func (m *modem) send(p parcel) {
	if m.busy-m.now+m.rate.timeFor(len(p.ip)) > m.buffer {
		return
	}
	m.busy = max(m.busy, m.now-m.rate.timeFor(m.bucket)) + m.rate.timeFor(len(p.ip)+Overhead)
	at := max(m.busy, m.now) + m.rtt/2
	if m.noise != nil {
		at += m.noise(m)
	}
	m.lastArrival = max(m.lastArrival, at)
	m.after(m.lastArrival-m.now, p.arrive)
}

// newFlow returns a packet that shares its queue with no other flow's.
func (m *modem) newFlow(proto uint8, size int) []byte {
	buf, body := ippacket.New(tcpip.AddrFrom4([4]byte{1}), tcpip.AddrFrom4([4]byte{2}), proto, size-20)
	ip := buf[ippacket.Headroom:]
	for port := uint16(0); m.flows[hashFlow(ip)]; port++ {
		binary.BigEndian.PutUint16(body, port)
	}
	m.flows[hashFlow(ip)] = true
	return ip
}

// A device has one tunnel through a modem.
type device struct {
	m      *modem
	shaper *Shaper[parcel]
	tunnel Tunnel[parcel]
	far    Meter
	wakeAt time.Duration
	probes int
	room   [64]parcel
}

func (m *modem) device(uplink Rate) *device { return &device{m: m, shaper: New[parcel](uplink)} }

func (d *device) send(p parcel) {
	if !d.tunnel.Limited() && d.shaper.uplink == 0 {
		d.transmit(p)
	} else if d.shaper.Enqueue(d.m.now, &d.tunnel, p.ip, p) {
		d.release()
	}
}

func (d *device) release() {
	r := d.shaper.Dequeue(d.m.now, d.room[:])
	for _, p := range r.Parcels {
		d.transmit(p)
	}
	if d.wakeAt = max(r.Next, d.m.now+ms); r.Next != pace.Never {
		d.m.after(d.wakeAt-d.m.now, func() {
			if d.m.now == d.wakeAt {
				d.release()
			}
		})
	}
}

func (d *device) transmit(p parcel) {
	m, size := d.m, len(p.ip)+Overhead
	if before, probe := d.tunnel.Sending(m.now, 1, size, p.ip[9] == policy.TCP); probe {
		d.probes++
		e := Echo{Sent: m.now, SentBytes: before}
		m.send(parcel{make([]byte, 60), func() {
			if received, ok := d.far.Answer(); ok {
				e.Arrived, e.ArrivedBytes = time.Hour+m.now+m.now/10_000, received // the peer's clock is off, and fast
				m.after(m.rtt/2, func() { d.shaper.Observe(m.now, time.Unix(0, int64(m.now)), wire.Key{}, &d.tunnel, e) })
			}
		}})
	}
	m.send(parcel{p.ip, func() { d.far.Received(size); p.arrive() }})
}

// An upload is a TCP sender that follows CUBIC, with data until it is stopped.
type upload struct {
	m       *modem
	by      sender
	ip      []byte
	stopped bool
	// Packets are numbered. It ignores losses up to recovery.
	sent, acked, recovery, arrived int
	window, lastMax, reno          float64
	lossAt, ackAt                  time.Duration
}

func (m *modem) upload(by sender) *upload {
	u := &upload{m: m, by: by, ip: m.newFlow(policy.TCP, 1280), window: 10, ackAt: m.now}
	u.fill()
	m.every(200*ms, func() {
		if m.now-u.ackAt > time.Second+m.rtt+m.buffer {
			u.acked, u.ackAt = u.sent, m.now
			u.lose()
			u.fill()
		}
	})
	return u
}

func (u *upload) fill() {
	for !u.stopped && float64(u.sent-u.acked) < u.window {
		u.sent++
		number := u.sent
		u.by.send(parcel{u.ip, func() {
			u.arrived++
			u.m.after(u.m.rtt/2, func() { u.ack(number) })
		}})
	}
}

func (u *upload) lose() {
	u.lastMax, u.window, u.lossAt, u.recovery = u.window, max(0.7*u.window, 2), u.m.now, u.sent
	u.reno = u.window
}

func (u *upload) ack(number int) {
	switch {
	case number <= u.recovery:
	case number > u.acked+1:
		u.lose()
	case u.lastMax == 0:
		u.window++
	default:
		u.reno += 0.53 / u.window
		cubic := u.lastMax + 0.4*math.Pow((u.m.now-u.lossAt).Seconds()-math.Cbrt(0.75*u.lastMax), 3)
		u.window += min(max(max(cubic, u.reno)-u.window, 0)/u.window, 0.5)
	}
	u.acked, u.ackAt = max(u.acked, number), u.m.now
	u.fill()
}

// A stream is UDP at a steady rate.
type stream struct {
	sent int
	// waits holds how long each packet that arrived was queued.
	waits []time.Duration
}

func (m *modem) stream(by sender, size int, gap time.Duration) *stream {
	s, ip := new(stream), m.newFlow(policy.UDP, size)
	m.every(gap, func() {
		sent := m.now
		s.sent++
		by.send(parcel{ip, func() { s.waits = append(s.waits, m.now-sent-m.rtt/2) }})
	})
	return s
}

func (m *modem) call(by sender) *stream { return m.stream(by, 100, 20*ms) }

func (s *stream) p99() time.Duration {
	return slices.Sorted(slices.Values(s.waits))[len(s.waits)*99/100].Round(ms)
}

// measure runs for a time, and returns the call's p99 wait, the part of the link that each upload got, and their sum.
func (m *modem) measure(length time.Duration, call *stream, uploads ...*upload) (p99 time.Duration, shares []float64, sum float64) {
	call.waits, call.sent = nil, 0
	for _, u := range uploads {
		u.arrived = 0
	}
	m.run(length)
	for _, u := range uploads {
		share := math.Round(100*float64(rateOf(uint64(u.arrived*fullPacket), length)/m.rate)) / 100
		shares, sum = append(shares, share), sum+share
	}
	return call.p99(), shares, sum
}

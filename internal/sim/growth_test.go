package sim

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"qmesh/internal/chain"
	"qmesh/internal/chain/chaintest"
	"qmesh/internal/clock"
	"qmesh/internal/replica"
	"qmesh/internal/replica/liar"
	"qmesh/internal/seal"
	"qmesh/internal/secret"
	"qmesh/internal/store"
	"qmesh/internal/wire"
)

// BenchmarkGrowth simulates what one removal costs as an organisation of sites
// of 70 grows. One gateway and one of its devices are real replicas, with the
// whole roster and Ed25519. The other vouchers are a script that agrees with
// them. Bytes are payloads, without the transport's framing or repeats.
//
// The cut-off time is arithmetic, not a measurement: three checks of the order
// in a row, one wide-area hop, and the first voucher's copies leaving its uplink.
func BenchmarkGrowth(b *testing.B) {
	const (
		siteSize = 70
		oneWay   = 50 * time.Millisecond
		uplink   = 10e6 // bits a second
	)
	for _, members := range []int{1_000, 10_000, 100_000} {
		b.Run(fmt.Sprint(members), func(b *testing.B) {
			sites := members / siteSize
			s := newSite(b, sites, siteSize)
			var order meter
			removals := 0
			for b.Loop() {
				removals++
				s.remove(fmt.Sprint("clinic-", 2+removals%(sites-1), "-device-", 1+removals/(sites-1)), &order)
			}
			each := func(total int) float64 { return float64(total) / float64(removals) }
			milliseconds := func(d time.Duration) float64 { return each(int(d.Microseconds())) / 1000 }
			fanOut := each(order.in) * 8 * float64(sites-1) / uplink * 1000
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(milliseconds(order.busy), "order-cpu-ms")
			b.ReportMetric(3*milliseconds(order.busy)+fanOut+float64(oneWay.Milliseconds()), "modelled-cutoff-ms")
			b.ReportMetric(each(s.device.in), "device-in-B")
			b.ReportMetric(milliseconds(s.device.busy), "device-cpu-ms")
			b.ReportMetric(each(s.gateway.in), "voucher-in-B")
			b.ReportMetric(each(s.gateway.out), "voucher-wan-out-B")
			b.ReportMetric(milliseconds(s.gateway.busy), "voucher-cpu-ms")
		})
	}
}

type meter struct {
	in, out int
	busy    time.Duration
}

type metered struct {
	meter
	*replica.Replica
	key  wire.Key
	disk *store.Memory
}

// A site is two real replicas, and the script of everyone else.
type site struct {
	b               *testing.B
	org             *chaintest.Org
	gateway, device *metered
	others          map[wire.Key]wire.Signer
	now             clock.Time
	queue           []func()
}

func newSite(b *testing.B, sites, size int) *site {
	all := chaintest.Clinics(sites, size)
	s := &site{b: b, others: map[wire.Key]wire.Signer{}, now: clock.Time{Boot: time.Second}}
	const perEntry = 20_000
	first := min(len(all), perEntry)
	s.org = chaintest.New(chaintest.Spec{Admins: 9, Devices: all[:first]})
	for ; first < len(all); first += perEntry {
		s.org.Append(s.org.Add(all[first:min(len(all), first+perEntry)]...))
	}
	for _, d := range filter(all[1:], func(d chaintest.Device) bool { return d.Voucher }) {
		s.others[s.org.Key(d.Name)] = s.org.Signer(d.Name)
	}
	open := func(name string) *metered {
		key, m := chaintest.Key(0, name), &metered{disk: &store.Memory{}}
		m.key = key.Public()
		m.disk.Write(s.org.Disk(m.key, s.org.History()))
		m.Replica = must(replica.Open(replica.Config{Scope: s.org.Scope, Self: key, Exchange: key.Exchange(), Disk: m.disk, Rand: rand.Reader}, s.now))
		return m
	}
	s.gateway, s.device = open(all[0].Name), open(all[1].Name)
	s.call(s.gateway, func() { s.gateway.LinkUp(s.now, s.device.key) })
	s.call(s.device, func() { s.device.LinkUp(s.now, s.gateway.key) })
	s.settle()
	s.gateway.meter, s.device.meter = meter{}, meter{}
	return s
}

// remove plays the order, the entry, its seal, the secret and the receipt.
func (s *site) remove(name string, order *meter) {
	o, c := s.org, s.org.Remove(name)
	c.Secret = new(must(secret.Wrap(o.Scope, secret.Secret(c.ID()), []wire.Key{s.gateway.key})))
	entry := chaintest.Child(o.Head, c)
	for i, b := range []chain.Bundle{
		{Orders: []chain.Order{o.Order(c.Remove, o.Quorum(entry)...)}}, {Records: []chain.Record{o.Vote(entry.Entry, o.Quorum(entry)...)}},
	} {
		data, before := b.Encode(), s.device.meter
		s.gateway.in += len(data)
		s.call(s.gateway, func() { must(s.gateway.Import(s.now, data)) })
		if s.flush(); i == 0 {
			order.in, order.busy = order.in+s.device.in-before.in, order.busy+s.device.busy-before.busy
		}
	}
	s.settle()
	o.Head = entry
	if l := s.device.Ledger(); l.Head().Hash != entry.Hash {
		s.b.Fatalf("the device is at %v", l.Head().Ref())
	}
}

func (s *site) flush() {
	for ; len(s.queue) > 0; s.queue = s.queue[1:] {
		s.queue[0]()
	}
}

func (s *site) settle() {
	for range 60 {
		s.now.Boot += 50 * time.Millisecond
		for _, m := range []*metered{s.gateway, s.device} {
			s.call(m, func() { m.Tick(s.now) })
		}
		s.flush()
	}
}

func (s *site) call(m *metered, do func()) {
	began := time.Now()
	do()
	e := m.Drain()
	m.busy += time.Since(began)
	if m.disk.Write(e.Writes); len(e.Writes) > 0 {
		s.queue = append(s.queue, func() { s.call(m, func() { m.Synced(s.now, e.Seq) }) })
	}
	for _, u := range e.Urgent {
		if m == s.gateway {
			s.deliver(s.device, m.key, u.Body)
		}
	}
	for _, send := range e.Sends {
		switch send.To {
		case s.gateway.key:
			s.deliver(s.gateway, m.key, send.Body)
		case s.device.key:
			s.deliver(s.device, m.key, send.Body)
		default:
			m.out += len(send.Body)
			s.agree(m, s.others[send.To], send.Body)
		}
	}
}

func (s *site) deliver(to *metered, from wire.Key, body []byte) {
	s.queue = append(s.queue, func() {
		to.in += len(body)
		s.call(to, func() { _ = to.Receive(s.now, from, body) })
	})
}

// agree answers as a voucher in step would: an echo for an echo, and a commit for a commit.
func (s *site) agree(m *metered, voucher wire.Signer, body []byte) {
	_, payload, _ := replica.Unframe(body)
	message, err := wire.Decode[replica.VoucherMessage](payload)
	if err != nil || message.Seal == nil {
		replies, _ := liar.New(s.org.Scope, voucher).Reply(m.key, body)
		for _, reply := range replies {
			s.deliver(m, voucher.Public(), reply)
		}
		return
	}
	r := *message.Seal
	r.Answer, r.Poll = r.Poll, nil
	for phase, vote := range map[chain.Phase]**seal.Vote{chain.Echo: &r.Echo, chain.Commit: &r.Commit} {
		if *vote != nil {
			*vote = &seal.Vote{Ballot: (*vote).Ballot, Sig: must(voucher.Sign((*vote).Ballot.Message(s.org.Scope, phase)))}
		}
	}
	s.deliver(m, voucher.Public(), replica.VoucherMessage{Seal: &r}.Frame())
}

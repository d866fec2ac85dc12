package replica_test

import (
	"fmt"
	"testing"
	"time"

	"qmesh/internal/chain/chaintest"
	"qmesh/internal/replica"
	"qmesh/internal/wire"
)

// moraine is a mesh at the co-op's size, with real signatures.
func moraine(b *testing.B) *mesh {
	return &mesh{TB: b, org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: chaintest.Clinics(140, 70)}), now: time.Hour}
}

func (d *device) logBytes() (n int) {
	for kind, bytes := range d.received {
		if kind != replica.KindVoucher {
			n += bytes
		}
	}
	return n
}

// BenchmarkCatchUp times both ends of a catch-up, with no network and no disk.
func BenchmarkCatchUp(b *testing.B) {
	for _, behind := range []int{5_000, 50_000} {
		b.Run(fmt.Sprint("behind=", behind), func(b *testing.B) {
			m := moraine(b)
			old := m.org.Disk(m.org.Key(laptop(1, 1)), m.org.Checkpoint())
			m.org.Fill(behind, 20)
			g := m.startOn(laptop(1, 2), m.org.Disk(m.org.Key(laptop(1, 2)), m.org.Checkpoint()))
			for b.Loop() {
				b.StopTimer()
				m.now += time.Minute // so that the peer's rate limit plays no part
				d, start := m.startOn(laptop(1, 1), old), m.now
				b.StartTimer()
				m.link(d, g)
				m.await("it catches up", time.Second, d.atHead)
				b.ReportMetric(float64(d.Stats().Verified), "entries-verified")
				b.ReportMetric(float64(d.logBytes()), "bytes")
				b.ReportMetric(float64((m.now-start)/hop), "hops")
				d.crash()
				m.devices = m.devices[:1]
			}
		})
	}
}

// BenchmarkOrder times what a device does between an order's arrival and passing it on.
func BenchmarkOrder(b *testing.B) {
	m := moraine(b)
	d, from := m.start(laptop(1, 1)), m.org.Key(gateway(1))
	disk := d.disk.Backup()
	body := replica.Frame(replica.KindUrgent, wire.Encode(m.order(laptop(2, 1))))
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			d.disk = disk.Backup()
			d.boot()
			b.StartTimer()
			if err := d.Receive(d.time(), from, body); err != nil || len(d.Drain().Urgent) != 1 {
				b.Fatal("the order was not passed on: ", err)
			}
		}
	})
	b.Run("copy", func(b *testing.B) {
		for b.Loop() {
			_ = d.Receive(d.time(), from, body) // replayed
			d.Drain()
		}
	})
}

// BenchmarkRemovalTraffic counts what a non-voucher receives of one removal that
// five admins sign in turn, and the hops from the seal to the last device.
func BenchmarkRemovalTraffic(b *testing.B) {
	for b.Loop() {
		m := newMesh(b, 140, 30)
		gateways, laptops := m.clinics(4, 30)
		for _, d := range laptops {
			clear(d.received)
		}
		messages := 0
		m.tamper = func(_, to *device, body []byte) []byte {
			if !to.view.IsVoucher(to.key) && kindOf(body) != replica.KindVoucher && kindOf(body) != replica.KindDigest {
				messages++
			}
			return body
		}
		m.removeByVotes(laptop(9, 1), laptops[0], gateways[3])
		start, total := m.now, 0
		m.await("all accept the removal", time.Minute, every((*device).atHead, m.devices...))
		b.ReportMetric(float64((m.now-start)/hop), "hops")
		m.run(time.Second, nil)
		for _, d := range laptops {
			total += d.logBytes()
		}
		b.ReportMetric(float64(total/len(laptops)), "bytes/device")
		b.ReportMetric(float64(messages)/float64(len(laptops)), "messages/device")
	}
}

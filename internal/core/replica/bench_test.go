package replica_test

import (
	"fmt"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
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

// BenchmarkTenTimes has 1,400 clinics of 70, enrolled one at a time, with no network and no disk.
// Every voucher seals in format 2, and 150 do in format 3.
func BenchmarkTenTimes(b *testing.B) {
	for _, format := range []uint64{2, 3} {
		b.Run(fmt.Sprint("format=", format), func(b *testing.B) {
			m := &mesh{TB: b, org: chaintest.Grown(format, 1400, 70), now: time.Hour}
			source := m.startOn(laptop(1, 2), m.org.Disk(m.org.Key(laptop(1, 2)), m.org.Checkpoint()))
			b.Run("join", func(b *testing.B) { // times both ends
				for b.Loop() {
					m.now += time.Hour // so that the peer's rate limit plays no part
					d, start := m.empty(laptop(1, 1)), m.now
					m.link(d, source)
					m.await("it joins", time.Minute, d.atHead)
					b.ReportMetric(float64(d.Stats().Verified), "entries-verified")
					b.ReportMetric(float64(d.logBytes())/1e6, "MB")
					b.ReportMetric(float64((m.now-start)/hop/2), "round-trips")
					d.crash()
					m.devices = m.devices[:1]
					m.run(time.Second, nil) // its last pull must not be answered to its successor
				}
			})
			b.Run("removal", func(b *testing.B) { // times one device taking the sealed entry
				for b.Loop() {
					b.StopTimer()
					r := m.org.Append(m.org.Remove(laptop(int(m.org.Head.Header.Position%1400)+1, 3)))
					b.ReportMetric(float64(len(wire.Encode(r))), "bytes")
					b.StartTimer()
					source.take(chain.Bundle{Records: []chain.Record{r}})
				}
			})
		})
	}
}

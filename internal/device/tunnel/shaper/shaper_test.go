package shaper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/network/packet"
)

const second = time.Second

func TestACallStaysClearBesideAnUpload(t *testing.T) {
	for _, c := range []struct {
		rate, given Rate
		rtt, p99    time.Duration
	}{
		{10 * Mbit, 10 * Mbit, 40 * ms, 5 * ms}, {10 * Mbit, 0, 2 * ms, 25 * ms}, {10 * Mbit, 0, 40 * ms, 25 * ms},
		{50 * Mbit, 0, 40 * ms, 25 * ms}, {2 * Mbit, 0, 40 * ms, 50 * ms}, {10 * Mbit, 0, 600 * ms, 100 * ms},
	} {
		m := newModem(c.rate, c.rtt)
		d := m.device(c.given)
		call, upload := m.call(d), m.upload(d)
		m.run(10 * second)
		if p99, _, share := m.measure(20*second, call, upload); p99 > c.p99 || share < 0.9 {
			t.Errorf("%+v: the call waited %v, and the upload got %.2f of the link", c, p99, share)
		}
	}
}

func TestACallStaysClearOnAThinLinkThatLetsBurstsThrough(t *testing.T) {
	for seed := range uint64(8) {
		m := newModem(Mbit, 30*ms)
		m.bucket, m.noise = 4<<10, slotted(seed, 6)
		d := m.device(0)
		call, upload := m.call(d), m.upload(d)
		m.run(5 * second)
		if p99, _, share := m.measure(30*second, call, upload); p99 > 65*ms || share < 0.88 {
			t.Errorf("seed %d: the call waited %v, and the upload got %.2f of the link", seed, p99, share)
		}
	}
}

// The first fade comes in slow start, before any rate is learnt.
func TestAFarLinkIsRegainedAfterAFade(t *testing.T) {
	for _, start := range []time.Duration{3400 * ms, 6 * second, 8 * second, 11 * second} {
		fade := func(m *modem, by sender) (*stream, *upload, float64) {
			m.after(start, func() { m.rate /= 20 })
			m.after(start+10*second, func() { m.rate *= 20 })
			call, upload := m.call(by), m.upload(by)
			_, _, share := m.measure(40*second, call, upload)
			return call, upload, share
		}
		bare, m := newModem(10*Mbit, 600*ms), newModem(10*Mbit, 600*ms)
		_, _, unshaped := fade(bare, bare)
		call, upload, share := fade(m, m.device(0))
		if share < 0.9*unshaped {
			t.Errorf("from %v: the upload got %.2f of the link, and %.2f with no shaper", start, share, unshaped)
		}
		m.run(retryEvery)
		if p99, _, share := m.measure(20*second, call, upload); p99 > 100*ms || share < 0.9 {
			t.Errorf("from %v: afterwards the call waited %v, and the upload got %.2f of the link", start, p99, share)
		}
	}
}

func TestDevicesBehindOneModemShareIt(t *testing.T) {
	m := newModem(10*Mbit, 40*ms)
	var uploads []*upload
	for range 5 {
		uploads = append(uploads, m.upload(m.device(0)))
		m.run(3 * second)
	}
	m.run(2 * retryEvery)
	if p99, shares, sum := m.measure(30*second, m.call(m.device(0)), uploads...); p99 > 50*ms || sum < 0.9 || slices.Min(shares) < 0.15 {
		t.Errorf("the call waited %v, and the uploads got %v", p99, shares)
	}
}

func TestTheRateFollowsTheLink(t *testing.T) {
	m := newModem(10*Mbit, 40*ms)
	d := m.device(0)
	call, upload := m.call(d), m.upload(d)
	for _, rate := range []Rate{10 * Mbit, 2 * Mbit, 20 * Mbit} {
		m.rate = rate
		m.run(6 * second)
		if p99, _, share := m.measure(10*second, call, upload); p99 > 50*ms || share < 0.9 {
			t.Errorf("at %v: the call waited %v, and the upload got %.2f of the link", rate, p99, share)
		}
	}
}

func TestALaterUploadStartsAtTheLearntRate(t *testing.T) {
	for _, c := range []struct {
		pause, rtt time.Duration
		faster     Rate
		p99        time.Duration
		share      float64
	}{
		{5 * time.Minute, 40 * ms, 1, 25 * ms, 0.9}, {5 * time.Minute, 40 * ms, 10, second, 0.85},
		{5 * time.Minute, 10 * ms, 10, second, 0.94}, {recalledFor, 40 * ms, 10, second, 0.94},
	} {
		m := newModem(10*Mbit, 40*ms)
		d := m.device(0)
		first := m.upload(d)
		m.run(10 * second)
		first.stopped = true
		m.run(c.pause)
		d.tunnel, m.rate, m.rtt = Tunnel[parcel]{}, c.faster*m.rate, c.rtt
		if p99, _, share := m.measure(10*second, m.call(d), m.upload(d)); p99 > c.p99 || share < c.share {
			t.Errorf("%+v: the call waited %v, and the upload got %.2f of the link", c, p99, share)
		}
	}
}

func TestShortUploadsOutgrowARecalledRate(t *testing.T) {
	m := newModem(10*Mbit, 10*ms)
	d := m.device(0)
	first := m.upload(d)
	m.run(10 * second)
	first.stopped = true
	m.run(5 * time.Minute)
	m.rate *= 10
	var share float64
	for range 10 {
		short := m.upload(d)
		_, _, share = m.measure(300*ms, m.call(d), short)
		short.stopped = true
		m.run(4 * second)
	}
	if share < 0.5 {
		t.Errorf("the tenth upload got %.2f of the link", share)
	}
}

func TestJitterDoesNotStarveAnUpload(t *testing.T) {
	for name, noise := range map[string]func(*modem) time.Duration{
		"each packet": func(m *modem) time.Duration { return time.Duration(m.random.Int64N(int64(60 * ms))) },
		"each 100 ms": func(m *modem) time.Duration {
			slot := int(m.now / (100 * ms))
			return time.Duration(slot*slot*37%83) * ms
		},
		"stalls":          func(m *modem) time.Duration { return max(200*ms-m.now%second, 0) },
		"a new satellite": func(m *modem) time.Duration { return time.Duration(int(m.now.Seconds())/15%2*40) * ms },
	} {
		m := newModem(10*Mbit, 20*ms)
		m.noise = noise
		d := m.device(0)
		if _, _, share := m.measure(90*second, m.call(d), m.upload(d)); share < 0.7 {
			t.Errorf("%s: the upload got %.2f of the link", name, share)
		}
	}
}

// The first spike comes in slow start, when probes are far apart.
func TestJitterFromTheStartIsNotTakenForASlowLink(t *testing.T) {
	for seed := range uint64(6) {
		m := newModem(5*Mbit, 560*ms)
		m.noise = slotted(seed, 120)
		d := m.device(0)
		call, upload := m.call(d), m.upload(d)
		m.run(10 * second)
		if _, _, share := m.measure(30*second, call, upload); share < 0.8 {
			t.Errorf("seed %d: the upload got %.2f of the link", seed, share)
		}
	}
}

// A second CUBIC flow with no tunnel gets a fifth here.
func TestTrafficOutsideTheTunnelDoesNotStarveAnUpload(t *testing.T) {
	m := newModem(10*Mbit, 40*ms)
	d, rival := m.device(0), m.upload(m)
	m.run(10 * second)
	call, upload := m.call(d), m.upload(d)
	if _, _, share := m.measure(2*time.Minute, call, upload); share < 0.15 {
		t.Errorf("the upload got %.2f of the link", share)
	}
	rival.stopped = true
	m.run(retryEvery + 5*second)
	if p99, _, share := m.measure(10*second, call, upload); p99 > 25*ms || share < 0.9 {
		t.Errorf("once the rival had gone, the call waited %v and the upload got %.2f of the link", p99, share)
	}
}

// With no shaper, the upload keeps about 0.8 and 0.9 here by starving the rival.
func TestAnUploadHoldsItsGroundAgainstALaterRival(t *testing.T) {
	for name, c := range map[string]struct {
		lasts time.Duration
		least float64
		times int
	}{"steady": {time.Minute, 0.5, 1}, "in bursts": {2 * second, 0.65, 7}} {
		m := newModem(10*Mbit, 30*ms)
		for i := range c.times {
			m.after(time.Duration(i+1)*5*second, func() {
				rival := m.upload(m)
				m.after(c.lasts, func() { rival.stopped = true })
			})
		}
		d := m.device(0)
		if _, _, share := m.measure(40*second, m.call(d), m.upload(d)); share < c.least {
			t.Errorf("%s: the upload got %.2f of the link", name, share)
		}
	}
}

func TestAVideoCallIsNotHeldBackForAnothersQueue(t *testing.T) {
	m := newModem(10*Mbit, 40*ms)
	d := m.device(0)
	video := m.stream(d, 1200, 5*ms)
	m.run(second)
	m.upload(m)
	m.run(retryEvery)
	if p99, _, _ := m.measure(time.Minute, video); p99 > m.buffer+ms {
		t.Errorf("the video waited %v, and the modem holds only %v", p99, m.buffer)
	}
}

func TestAFloodLosesOnlyItsOwnPackets(t *testing.T) {
	m := newModem(10*Mbit, 40*ms)
	d := m.device(0)
	call, flood := m.call(d), m.stream(d, 1280, (40*Mbit).timeFor(fullPacket))
	m.run(2 * second)
	if p99, _, _ := m.measure(10*second, call); p99 > 25*ms || len(call.waits) < call.sent-1 || flood.p99() > second {
		t.Errorf("%d of the call's %d packets came, within %v, and the flood's within %v", len(call.waits), call.sent, p99, flood.p99())
	}
}

func TestNothingIsHeldOrProbedWithoutNeed(t *testing.T) {
	m := newModem(200*Mbit, 10*ms)
	talking, uploading := m.device(0), m.device(0)
	m.call(talking)
	m.upload(uploading)
	m.every(10*ms, func() {
		if uploading.tunnel.Limited() {
			t.Fatal("a fast link is shaped")
		}
	})
	if m.run(3 * second); talking.probes > 0 || uploading.probes > int(3*second/probeGap)+1 {
		t.Errorf("a call drew %d probes, and an upload %d", talking.probes, uploading.probes)
	}
}

func TestASlowPeerDoesNotSlowTheOthers(t *testing.T) {
	m, s := newModem(0, 0), New[string](10*Mbit)
	tunnels, ip := map[string]*Tunnel[string]{"slow": {}, "one": {}, "other": {}}, m.newFlow(policy.UDP, 1280)
	tunnels["slow"].autorate.rate = Mbit / 2
	sent := map[string]int{}
	for now := ms; now <= second; now += ms {
		for name, tunnel := range tunnels {
			s.Enqueue(now, tunnel, ip, name)
		}
		for _, name := range s.Dequeue(now, make([]string, 8)).Parcels {
			sent[name]++
		}
	}
	if sent["slow"] < 44 || sent["slow"] > 48 || min(sent["one"], sent["other"]) < 420 {
		t.Errorf("of about 890 packets, they sent %v", sent)
	}
}

func TestAFlowThatReadsECNIsMarkedAndLosesNothing(t *testing.T) {
	m, s, tunnel := newModem(0, 0), New[[]byte](10*Mbit), new(Tunnel[[]byte])
	ip := m.newFlow(policy.TCP, 1280)
	ip[1] = byte(packet.ECT0)
	for range 250 {
		own := slices.Clone(ip)
		s.Enqueue(0, tunnel, own, own)
	}
	marks := map[packet.TOS]int{}
	for now := ms; now < second; now += ms {
		for _, ip := range s.Dequeue(now, make([][]byte, 8)).Parcels {
			marks[ippacket.TOS(ip)]++
		}
	}
	if marks[packet.CE] == 0 || marks[packet.CE]+marks[packet.ECT0] != 250 {
		t.Errorf("the packets left as %v", marks)
	}
}

func TestTheBacklogIsBounded(t *testing.T) {
	m, s, tunnel := newModem(0, 0), New[string](Mbit), new(Tunnel[string])
	s.Enqueue(0, tunnel, m.newFlow(policy.UDP, 100), "call")
	flood := m.newFlow(policy.UDP, 1280)
	for range 3 * maxBacklog / fullPacket {
		s.Enqueue(0, tunnel, flood, "flood")
	}
	if r := s.Dequeue(0, make([]string, 1)); tunnel.queue.backlog > maxBacklog || r.Dropped < 2*maxBacklog/fullPacket || r.Parcels[0] != "call" {
		t.Errorf("%d bytes wait, after %+v", tunnel.queue.backlog, r)
	}
}

func TestReadingAnUplink(t *testing.T) {
	for text, want := range map[string]string{
		"10mbit": "10mbit", "512 Kbps": "0.512mbit", "2.5Mbit/s": "2.5mbit", "1gbit": "1000mbit", "auto": "auto", "OFF": "off",
		"": "", "10": "", "10MB": "", "10MBps": "", "0mbit": "", "-1mbit": "", "1.2.3mbit": "", "1kbit": "", "10gbit": "",
	} {
		var u Uplink
		err := u.UnmarshalText([]byte(text))
		if got, _ := u.MarshalText(); (err != nil) != (want == "") || err == nil && string(got) != want {
			t.Error(fmt.Sprintf("%q reads as %s:", text, got), err)
		}
	}
}

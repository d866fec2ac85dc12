package simnet_test

import (
	"testing"
	"time"

	"qmesh/internal/proof/sim/simnet"
)

func TestAProcessorWorksInTurnAndDropsPastItsQueue(t *testing.T) {
	n, a, b := pair(simnet.Uplink{}, simnet.Uplink{})
	b.Processor = simnet.Processor{Packet: 10 * ms, Queue: 5}
	var worked time.Duration
	n.OnWork = func(_ *simnet.Host, _ any, cost time.Duration) { worked += cost }
	for i := range 20 {
		a.Send(b.Endpoint(simnet.Port), i, 4)
	}
	b.WakeAt(15 * ms)
	if n.Run(20 * ms); b.woken != 1 || b.Backlog() == 0 {
		t.Errorf("the timer rang %d times with %d packets waiting, and should pass them", b.woken, b.Backlog())
	}
	if n.Run(time.Second); len(b.got) != 6 || b.got[5].Body != 5 || b.last != 50*ms || worked != 60*ms {
		t.Errorf("got %d packets, the last at %v, for %v of work", len(b.got), b.last, worked)
	}
}

func TestTCPLosesNothingToAFullQueue(t *testing.T) {
	n, a, b := pair(simnet.Uplink{Delay: ms}, simnet.Uplink{})
	b.Processor = simnet.Processor{Packet: 10 * ms, Handshake: time.Second, Queue: 2}
	a.onOpen = []any{0, 1, 2, 3, 4, 5, 6, 7}
	a.Dial(b.Endpoint(simnet.Port))
	if n.Run(time.Second); len(b.got) > 0 {
		t.Error("the handshake took no time")
	}
	if n.Run(time.Minute); len(b.got) != 8 || b.got[7].Body != 7 {
		t.Errorf("got %v", b.got)
	}
}

func TestAStalledConnectionEndsInTime(t *testing.T) {
	n, a, b := pair(simnet.Uplink{Delay: ms}, simnet.Uplink{})
	a.Unacked = 10 * time.Second
	c := a.Dial(b.Endpoint(simnet.Port))
	n.Run(time.Minute)
	n.Cut([]*simnet.Host{a.Host}, []*simnet.Host{b.Host})
	c.Send("ping", 4)
	if n.Run(70*time.Second - ms); a.closed != 0 {
		t.Error("it ended early")
	}
	if n.Run(70 * time.Second); a.closed != 1 {
		t.Error("it has not ended")
	}
}

func TestANATRemembersDatagramsBrieflyAndDialsForLonger(t *testing.T) {
	n, a, b := pair(simnet.Uplink{NAT: simnet.Easy}, simnet.Uplink{})
	for range 3 {
		a.Send(b.Endpoint(simnet.Port), "ping", 4)
		a.Dial(b.Endpoint(443)).Close()
	}
	for _, c := range []struct {
		at   time.Duration
		want int
	}{{time.Second, 2}, {time.Minute, 1}, {3 * time.Minute, 0}} {
		if n.Run(c.at); a.Site().Entries() != c.want {
			t.Errorf("%d entries at %v, want %d", a.Site().Entries(), c.at, c.want)
		}
	}
}

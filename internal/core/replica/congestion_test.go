package replica_test

import (
	"testing"
	"time"

	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
)

func TestCongestedHubsAreAskedOneAtATime(t *testing.T) {
	m := newMesh(t, 4, 1)
	behind := m.start(gateway(4))
	m.org.Fill(2, 0)
	hubs := []*device{m.start(gateway(1)), m.start(gateway(2)), m.start(gateway(3))}
	behind.Survey(behind.time(), lease.Surroundings{Congested: true})
	pulls := 0
	m.tamper = func(from, to *device, body []byte) []byte {
		if from == behind && kindOf(body) == replica.KindPull {
			pulls++
		}
		if to == behind && kindOf(body) == replica.KindAnswer {
			return nil
		}
		return body
	}
	m.link(behind, hubs...)
	if m.run(10*time.Second, behind.atHead); pulls != 1 {
		t.Errorf("it sent %d pulls in 10 s", pulls)
	}
	m.tamper = nil
	m.await("it turns to another hub", 5*time.Second, behind.atHead)
}

package session_test

import (
	"fmt"
	"testing"
	"time"

	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/session"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

// serverOf starts a server and its clients.
func serverOf(t *testing.T, count int) (server *Node, clients []*Node) {
	names := []string{"server"}
	for i := range count {
		names = append(names, fmt.Sprint("client", i))
	}
	w := NewWorld(t, names...)
	for _, name := range names[1:] {
		clients = append(clients, w.Up(name))
	}
	return w.Up("server"), clients
}

// Whoever asked for a session renews it: sooner if it sends, and later if it only receives.
func TestSessionsThatBeganTogetherAreRenewedApart(t *testing.T) {
	for _, asker := range []string{"the clients", "the server"} {
		SimulateCase(t, asker, func(t *testing.T) {
			server, clients := serverOf(t, 60)
			for _, client := range clients {
				if asker == "the server" {
					server.SendTo(client)
					time.Sleep(5 * time.Millisecond)
				} else {
					client.SendTo(server)
				}
			}
			time.Sleep(time.Second)
			made, most := server.Stats().Handshakes, uint64(0)
			for range wg.RejectAfterTime/time.Second - 5 {
				before := server.Stats().Handshakes
				for _, client := range clients {
					client.SendTo(server)
				}
				time.Sleep(time.Second)
				most = max(most, server.Stats().Handshakes-before)
			}
			if renewed := server.Stats().Handshakes - made; renewed != 60 || most > 10 {
				t.Errorf("%d of 60 were renewed, and %d in one second", renewed, most)
			}
		})
	}
}

func TestAServerWithNoRoomForAHandshakeInvitesAClientWhoseSessionItLost(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		server, clients := serverOf(t, session.MaxInvited+1)
		last, lost := clients[session.MaxInvited], envelope.Check{Session: 1}.Encode()
		server.World.SetLoss(func(from, to *Node, _ []byte) bool { return from != last && to != last })
		for _, client := range clients {
			server.TakeEnvelope(client.Member.Key, lost)
			time.Sleep(time.Millisecond)
		}
		if time.Sleep(5 * server.World.Delay); server.Stats().Handshakes != 1 {
			t.Error("the last has no session")
		}
	})
}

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

// restart gives clients sessions with a server that then restarts.
func restart(server *Node, clients []*Node) *Node {
	for _, client := range clients {
		Stream(client, server)
	}
	time.Sleep(20 * time.Second)
	server.Close()
	return server.World.Up("server")
}

// With no room the server invites its client, and otherwise it starts the handshake.
func TestEachLostMessageAfterARestartCostsOnePacketOfAFlow(t *testing.T) {
	for _, room := range []bool{true, false} {
		for lost := range 4 {
			SimulateCase(t, fmt.Sprintf("room %v, message %d", room, lost), func(t *testing.T) {
				server, clients := serverOf(t, session.MaxUnanswered+1)
				client, others := clients[0], clients[1:]
				server, seen := restart(server, clients[:1]), 0
				server.World.SetLoss(func(from, to *Node, body []byte) bool {
					if isData := wg.KindOf(body) == wg.Transport && len(body) > wg.Overhead; isData || from != client && to != client {
						return !isData
					}
					seen++
					return seen-1 == lost
				})
				for _, other := range others {
					if !room {
						server.SendTo(other)
					}
				}
				time.Sleep(time.Millisecond)
				for range 3 {
					client.SendTo(server)
					time.Sleep(500 * time.Millisecond)
				}
				if server.Got(client) == 0 {
					t.Error("three packets were lost")
				}
			})
		}
	}
}

func TestAnInvitedClientsCheckStartsNoSecondHandshake(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		server, clients := serverOf(t, session.MaxUnanswered+1)
		client, initiations := clients[0], 0
		server.World.SetLoss(func(_, to *Node, body []byte) bool {
			if m, _ := envelope.Decode(body); to == client {
				if _, initiates := m.(envelope.Initiation); initiates {
					initiations++
				}
			}
			return true
		})
		for _, other := range clients[1:] {
			server.SendTo(other)
		}
		time.Sleep(time.Millisecond)
		server.Sessions().Recall(client.Member.Key)
		time.Sleep(time.Second)
		server.TakeEnvelope(client.Member.Key, envelope.Check{Session: 1}.Encode())
		if time.Sleep(time.Second); initiations > 0 {
			t.Errorf("the server sent %d initiations", initiations)
		}
	})
}

func TestOneMembersRepeatsCrowdOutNoOthersInitiation(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		server, clients := serverOf(t, 2)
		sent := map[*Node][]byte{}
		server.World.SetLoss(func(from, _ *Node, body []byte) bool { sent[from] = body; return true })
		for _, client := range clients {
			client.SendTo(server)
		}
		time.Sleep(time.Millisecond)
		server.World.SetLoss(nil)
		server.Sessions().Peer(clients[0].Member)
		server.Sessions().WhileLocked(clients[0].Member.Key, func() { // which holds up the workers
			for range 2 * session.QueuedControl {
				server.TakeEnvelope(clients[0].Member.Key, sent[clients[0]])
			}
			server.TakeEnvelope(clients[1].Member.Key, sent[clients[1]])
		})
		if time.Sleep(5 * server.World.Delay); server.Got(clients[1]) != 1 {
			t.Error("the other's handshake was dropped")
		}
	})
}

// Its peer would take a keepalive for proof that its data arrives, which a relay that withholds data could then fake.
func TestAForgedPacketDrawsNoKeepaliveOnASessionInUse(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		server, clients := serverOf(t, 1)
		Stream(server, clients[0])
		Stream(clients[0], server)
		time.Sleep(2 * wg.KeepaliveTimeout)
		before := clients[0].Acks.Load()
		server.Sessions().Recall(clients[0].Member.Key)
		if time.Sleep(time.Second); clients[0].Acks.Load() != before {
			t.Error("it drew one")
		}
	})
}

func TestAPacketThatARestartLostArrivesOnTheNewSession(t *testing.T) {
	for _, room := range []bool{true, false} {
		SimulateCase(t, fmt.Sprint("room ", room), func(t *testing.T) {
			server, clients := serverOf(t, session.MaxUnanswered+1)
			client, others := clients[0], clients[1:]
			server = restart(server, clients[:1])
			server.World.SetLoss(func(from, to *Node, _ []byte) bool { return from != client && to != client })
			for _, other := range others {
				if !room {
					server.SendTo(other)
				}
			}
			time.Sleep(time.Second)
			client.SendTo(server)
			if time.Sleep(time.Second); server.Got(client) != 1 {
				t.Errorf("it arrived %d times", server.Got(client))
			}
		})
	}
}

func TestAPacketFromBeforeARestartDoesNotArriveAgain(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "server", "client")
		server, client := w.Up("server"), w.Up("client")
		Passes(client, server)
		time.Sleep(time.Second)
		w.SetLoss(func(from, _ *Node, _ []byte) bool { return from == server })
		if !Passes(client, server) {
			t.Fatal("it never arrived")
		}
		server.Close()
		w.SetLoss(nil)
		server = w.Up("server")
		time.Sleep(time.Millisecond)
		if !Passes(server, client) || server.Got(client) != 0 {
			t.Errorf("the new run got %d packets", server.Got(client))
		}
	})
}

func TestARecalledClientLeavesRepeatsToItsCrowdedServer(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		server, clients := serverOf(t, 1)
		client := clients[0]
		server = restart(server, clients)
		client.PeersTurn.Store(int64(time.Second))
		server.World.SetLoss(Everything)
		before := server.World.Envelopes.Load()
		client.TakeEnvelope(server.Member.Key, envelope.Check{Life: 1}.Encode())
		for range 6 {
			client.SendTo(server)
			time.Sleep(500 * time.Millisecond)
		}
		if sent := server.World.Envelopes.Load() - before; sent != 1 {
			t.Errorf("it sent %d envelopes, where its initiation is enough", sent)
		}
	})
}

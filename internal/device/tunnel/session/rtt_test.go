package session_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	. "qmesh/internal/device/tunnel/tunneltest"
)

// Tunnels open for 30 s, a fifth faster than one shared processor can carry their packets.
func TestOverloadOnlyDelaysOpening(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		const devices, span, packetsPerPair = 40, 30 * time.Second, 5
		var names []string
		for i := range devices {
			names = append(names, fmt.Sprint("n", i))
		}
		w := NewWorld(t, names...)
		w.Delay = time.Millisecond
		var nodes []*Node
		var pairs [][2]*Node
		for i, name := range names {
			nodes = append(nodes, w.Up(name))
			for j := range i {
				pairs = append(pairs, [2]*Node{nodes[[]int{i, j}[(i+j)%2]], nodes[[]int{j, i}[(i+j)%2]]})
			}
		}
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
		gap := span / time.Duration(len(pairs))
		w.Cost = gap * 6 / 5 / packetsPerPair
		initiations := countInitiations(w)
		for _, pair := range pairs {
			pair[0].SendTo(pair[1])
			time.Sleep(gap)
		}
		time.Sleep(time.Minute)
		lost := 0
		for _, pair := range pairs {
			lost += 1 - pair[1].Got(pair[0])
		}
		if lost != 0 || int(initiations.Load()) > len(pairs)*101/100 {
			t.Errorf("%d of %d first packets lost, after %d initiations and %d notes", lost, len(pairs), initiations.Load(), w.Envelopes.Load())
		}
	})
}

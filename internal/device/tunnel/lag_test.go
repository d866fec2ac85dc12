package tunnel

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// Tunnels open for 30 s, a fifth faster than one shared processor can carry their packets.
func TestOverloadOnlyDelaysOpening(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const devices, span, packetsPerPair = 40, 30 * time.Second, 5
		var names []string
		for i := range devices {
			names = append(names, fmt.Sprint("n", i))
		}
		w := newWorld(t, names...)
		w.delay = time.Millisecond
		var nodes []*node
		var pairs [][2]*node
		for i, name := range names {
			nodes = append(nodes, w.up(name))
			for j := range i {
				pairs = append(pairs, [2]*node{nodes[[]int{i, j}[(i+j)%2]], nodes[[]int{j, i}[(i+j)%2]]})
			}
		}
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
		gap := span / time.Duration(len(pairs))
		w.cost = gap * 6 / 5 / packetsPerPair
		initiations := w.countInitiations()
		for _, pair := range pairs {
			pair[0].send(pair[1])
			time.Sleep(gap)
		}
		time.Sleep(time.Minute)
		lost := 0
		for _, pair := range pairs {
			lost += 1 - pair[1].got(pair[0])
		}
		if lost != 0 || int(initiations.Load()) > len(pairs)*101/100 {
			t.Errorf("%d of %d first packets lost, after %d initiations and %d notes", lost, len(pairs), initiations.Load(), w.notes.Load())
		}
	})
}

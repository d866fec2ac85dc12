package tunnel_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/shaper"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

// An ordeal is an upload over a lossy line, whose ends close their gates, restart and rekey at random.
type ordeal struct {
	*upload
	dice   *rand.Rand
	sender tunnel.Config
	// The line loses perThousand of all its packets. senderShut and receiverShut say whose gate is closed.
	perThousand              atomic.Int32
	senderShut, receiverShut atomic.Bool
	// stopped lists the segments that were sent into a closed gate.
	stopped []uint32
}

func newOrdeal(t *testing.T, seed uint64) *ordeal {
	o := &ordeal{dice: rand.New(rand.NewPCG(seed, 0))}
	o.sender.Uplink.Rate = []shaper.Rate{0, 3 * shaper.Mbit}[o.dice.IntN(2)]
	o.upload = newUpload(t, o.sender)
	line, record := rand.New(rand.NewPCG(seed, 1)), o.b.Host.Written
	o.w.SetLoss(func(from, to *Node, body []byte) bool {
		if from.Member.Name == "a" && len(body) > segmentSize && o.senderShut.Load() {
			t.Error("a segment or its parity left through a closed gate")
		}
		return o.loses(from, to, body) || line.Int32N(1000) < o.perThousand.Load()
	})
	o.b.Host.SetWritten(func() {
		if len(o.b.Host.Writing()) > segmentSize {
			if record(); o.receiverShut.Load() {
				t.Error("a segment came in through a closed gate")
			}
		}
	})
	return o
}

// shut closes one end's gate for a moment, by a bar or a lapse, while the upload goes on.
func (o *ordeal) shut(judge, peer *Node, isShut *atomic.Bool) {
	synctest.Wait()
	open, first := *judge.View(), o.sent
	judge.Quietly([]func(*view.View){Bar(peer), LeaseUntil(1)}[o.dice.IntN(2)])
	isShut.Store(true)
	o.send(1 + o.dice.IntN(20))
	o.pause()
	for ; judge == o.a && first < o.sent; first++ {
		o.stopped = append(o.stopped, first)
	}
	synctest.Wait()
	isShut.Store(false)
	judge.Quietly(func(v *view.View) { *v = open })
}

// pause is often shorter than a block of parity is open, and often longer than a repeat takes.
func (o *ordeal) pause() {
	time.Sleep(time.Duration(o.dice.Int64N(1<<o.dice.IntN(11))) * time.Millisecond)
}

func (o *ordeal) step() {
	switch o.dice.IntN(12) {
	case 0, 1:
		o.shut(o.a, o.b, &o.senderShut)
	case 2, 3:
		o.shut(o.b, o.a, &o.receiverShut)
	case 4:
		o.perThousand.Store([]int32{0, 10, 50}[o.dice.IntN(3)])
	case 5:
		time.Sleep(wg.RekeyAfterTime * time.Duration(o.dice.IntN(3)) / 2)
	case 6:
		written := o.b.Host.Written
		o.b.Close()
		synctest.Wait()
		o.b = o.w.Up("b")
		o.b.Host.SetWritten(written)
	default:
		o.pause()
	}
	o.send(o.dice.IntN(60))
	o.losing.Store(o.dice.Int32N(6))
	o.send(1 + o.dice.IntN(10))
}

func TestRepairKeepsToTheGateWhateverHappens(t *testing.T) {
	var repeats, parity uint64
	for seed := range uint64(40) {
		SimulateCase(t, fmt.Sprint(seed), func(t *testing.T) {
			o := newOrdeal(t, seed)
			for range 25 {
				o.step()
			}
			o.perThousand.Store(0)
			for range 5 { // for a session, and for the losses that are owed
				o.send(10)
				time.Sleep(2 * time.Second)
			}
			before := len(o.settled())
			o.send(30)
			got := o.settled()
			if last := got[before:]; len(last) != 30 || !slices.IsSorted(last) {
				t.Errorf("of the last 30 segments these came: %v", last)
			}
			if slices.ContainsFunc(o.stopped, func(segment uint32) bool { return slices.Contains(got, segment) }) {
				t.Error("a segment that the gate stopped came later")
			}
			if slices.Sort(got); len(slices.Compact(got)) != len(got) {
				t.Error("a segment came twice")
			}
			repeats, parity = repeats+o.a.Stats().Repeated, parity+o.a.Stats().Parity
		})
	}
	if repeats == 0 || parity == 0 {
		t.Errorf("the seeds drew %d repeats and %d messages of parity", repeats, parity)
	}
}

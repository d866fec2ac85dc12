package desk

import (
	"bytes"
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/people/desk/wallet"
)

func TestADeskReadsOnlyTheNewsOfAQueueAndForgetsWhatItsDeviceHas(t *testing.T) {
	org := chaintest.Paired(8, 5, chaintest.HomeLAN)
	changes := append(org.Chores(64), org.Remove("clinic-1-device-4"))
	snapshot := func(n int) chain.Bundle {
		device := org.Ledger()
		if _, err := device.Add(org.Queue(changes[:n]...)); err != nil {
			t.Fatal(err)
		}
		b, err := chain.DecodeBundle(device.Snapshot().Encode())
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	read := func(last *chain.Ledger, b chain.Bundle) *chain.Ledger {
		l, err := follow(last, b)
		if err != nil || !bytes.Equal(l.Snapshot().Encode(), b.Encode()) {
			t.Fatal("the desk's ledger is not the device's: ", err)
		}
		return l
	}
	chores := read(nil, snapshot(64))
	theft := read(chores, snapshot(65))
	if theft.Nodes()[63].Roster != chores.Nodes()[63].Roster {
		t.Error("the queue was applied again")
	}
	restored := read(theft, snapshot(10))
	org.Append(changes[0])
	changes = changes[1:]
	read(restored, snapshot(10))
}

// BenchmarkTheftAtARunningDesk times the way from a snapshot with a new removal to its card, behind 1,000 changes among 9,800 devices. The target is 1 s.
func BenchmarkTheftAtARunningDesk(b *testing.B) {
	r, org := newRoom(b), chaintest.Paired(140, 70, chaintest.HomeLAN)
	queue, device := org.Queue(append(org.Chores(1000), org.Remove("clinic-9-device-9"))...), org.Ledger()
	_, err := device.Add(chain.Bundle{Log: queue.Log, Records: queue.Records[:1000]})
	r.must(err)
	before, err := follow(nil, device.Snapshot())
	r.must(err)
	_, err = device.Add(queue)
	r.must(err)
	key, record, err := wallet.NewKey(org.Scope.Log, wallet.Lock{Secret: make([]byte, 32)})
	r.must(err)
	for b.Loop() {
		snapshot, err := chain.DecodeBundle(device.Snapshot().Encode())
		r.must(err)
		l, err := follow(before, snapshot)
		r.must(err)
		if table, err := wallet.LayRemovals(l, wallet.Admin{Key: key.Public, Record: record}, nil); err != nil || table.Cards[0].Approve == nil {
			b.Fatal("no theft is on offer: ", err)
		}
	}
}

package desk

import (
	"bytes"
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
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

package directory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
)

// exchange has each directory do what is due, and hands over what it sends.
func exchange(t *testing.T, all []*Directory, now time.Duration) {
	for _, d := range all {
		d.At(now, d.view)
		d.Review()
		d.Sweep(func(wire.Key) bool { return false })
		d.Chores(now)
		d.Flush()
		messages := d.Out.Messages
		d.Out.Messages = nil
		for _, m := range messages {
			to := all[slices.IndexFunc(all, func(o *Directory) bool { return o.cfg.Key == m.To })]
			receive := to.ReceiveRecords
			if m.Channel == packet.Lookups {
				receive = to.ReceiveLookup
			}
			if err := receive(d.cfg.Key, m.Body); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// A laptop follows a border, which follows the new voucher. Only one of the three was there before the reseat.
func TestAPassedOverHubsRecordSpreadsFromAnyDevice(t *testing.T) {
	var c roster.Change
	var keys []wire.Key
	for i := range byte(4) {
		key := wire.KeyFromSeed([32]byte{i}).Public()
		keys, c.Add = append(keys, key), append(c.Add, roster.Member{Key: key, Tunnel: wire.TunnelKey(key), Name: fmt.Sprint("d", i), Networks: []string{"net"}})
	}
	c.AddVouchers = keys[:1]
	members, _ := roster.Empty().Apply(c)
	hub := keys[3]
	for veteran := range 3 {
		var all []*Directory
		for i, key := range keys[:3] {
			cfg := Config{Key: key, Rand: rand.New(rand.NewPCG(1, 1)), Verify: func(wire.Claim) bool { return true }}
			all = append(all, New(cfg, nil, 0, &view.View{Self: key, Roster: members, PassedOver: map[wire.Key]struct{}{hub: {}}}))
			all[i].SetLinks(Links{Sources: keys[max(0, i-1):i]})
		}
		*all[veteran].entry(hub) = entry{record: &record{Location: Location{Key: hub, Seq: 1, Open: true}}, open: true, wasHub: true}
		for second := range 10 {
			exchange(t, all, time.Duration(second)*time.Second)
		}
		for i, d := range all {
			d.cfg.Saved = d.Out.Save
			if !slices.Contains(New(d.cfg, nil, 0, d.view).FormerHubs(), hub) {
				t.Errorf("after a restart, device %d does not know the hub that device %d knew", i, veteran)
			}
		}
	}
}

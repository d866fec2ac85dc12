package directory_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"qmesh/internal/directory"
	"qmesh/internal/roster"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

func TestAnInvitationNamesTheOnlyVoucherOnPort443(t *testing.T) {
	t.Parallel()
	const vouchers, invited = 12, 3
	keyOf := func(i int) wire.Key { return wire.KeyFromSeed([32]byte{byte(i)}).Public() }
	change := roster.Change{AddAdmins: []roster.Admin{{Key: keyOf(99), Name: "admin1"}}}
	for i := range vouchers + 1 {
		change.Add = append(change.Add, roster.Member{Key: keyOf(i), Tunnel: wire.TunnelKey(keyOf(i)), Name: fmt.Sprint("device", i), Networks: []string{fmt.Sprint("site", i)}})
		if i < vouchers {
			change.AddVouchers = append(change.AddVouchers, keyOf(i))
		}
	}
	members, problems := roster.Empty().Apply(change)
	if len(problems) > 0 {
		t.Fatal(problems)
	}
	for only := range vouchers {
		cfg := directory.Config{Key: keyOf(vouchers), Rand: rand.New(rand.NewPCG(1, 1))}
		for i := range vouchers {
			cfg.Hints = append(cfg.Hints, directory.Hint{Key: keyOf(i), Addrs: []string{fmt.Sprintf("192.0.2.%d:41820", i+1)}})
		}
		cfg.Hints[only].Addrs = append(cfg.Hints[only].Addrs, "tcp://gateway.example:443")
		d := directory.New(cfg, nil, 0, &view.View{Self: cfg.Key, Roster: members})
		hints := d.Hints(directory.Location{}, invited)
		if len(hints) != invited || hints[0].Key != keyOf(only) || hints[1].Key == keyOf(only) || hints[2].Key == keyOf(only) {
			t.Errorf("with port 443 at voucher %d, the invitation has %v", only, hints)
		}
	}
}

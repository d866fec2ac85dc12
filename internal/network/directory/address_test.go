package directory_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
)

func TestAnInvitationNamesTheOnlyVoucherOnEachWay(t *testing.T) {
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
	for only := range vouchers {
		for usual, rare := range map[string]string{"192.0.2.%d:41820": "[2001:db8::1]:41820", "[2001:db8::%d]:41820": "192.0.2.1:41820"} {
			cfg := directory.Config{Key: keyOf(vouchers), Rand: rand.New(rand.NewPCG(1, 1))}
			for i := range vouchers {
				cfg.Hints = append(cfg.Hints, directory.Hint{Key: keyOf(i), Addrs: []string{fmt.Sprintf(usual, i+1)}})
			}
			cfg.Hints[only].Addrs = append(cfg.Hints[only].Addrs, rare)
			hints := directory.New(cfg, nil, 0, &view.View{Self: cfg.Key, Roster: members}).Hints(directory.Location{}, invited)
			if len(hints) != invited || hints[0].Key != keyOf(only) && hints[1].Key != keyOf(only) {
				t.Errorf("with %s at voucher %d, the invitation has %v", rare, only, hints)
			}
		}
	}
}

func FuzzParseEndpoint(f *testing.F) {
	for _, text := range []string{"192.0.2.1:41820", "tcp://gw.example.org:443", "[fe80::1%eth0]:1", "[fe80::1%\x1bc]:1", "[fe80::1%" + strings.Repeat("x", 300) + "]:1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		e, err := directory.ParseEndpoint(text)
		if unprintable := func(r rune) bool { return !unicode.IsPrint(r) }; err == nil && (e.Port == 0 || len(e.Host) > 253 || strings.ContainsFunc(e.Host, unprintable)) {
			t.Errorf("it took %q", text)
		}
	})
}

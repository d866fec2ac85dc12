package desk

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/api"
	"qmesh/internal/people/desk/wallet"
)

// gateways is a daemon at which all but some answer.
type gateways struct {
	Device
	silent []wire.Key
}

func (g gateways) Answering(_ context.Context, keys []wire.Key) ([]wire.Key, error) {
	return lists.Without(keys, g.silent), nil
}

func TestThePageRemovesAGatewayOnlyIfTheOthersAnswer(t *testing.T) {
	r := newRoom(t)
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(3, 2)})
	key, record, err := wallet.NewKey(org.Scope.Log, wallet.Lock{Secret: make([]byte, 32)})
	r.must(err)
	l := org.Ledger()
	table, err := wallet.Lay(l, key.Public, record, []wallet.Report{{Device: org.Key("clinic-1-gateway")}})
	r.must(err)
	for silent, offered := range map[string]bool{"clinic-1-gateway": true, "clinic-2-gateway": false} {
		synctest.Test(t, func(t *testing.T) {
			d := &Desk{cfg: Config{Device: gateways{silent: []wire.Key{org.Key(silent)}}}}
			shown := func() card {
				c := card{Card: table.Cards[0]}
				d.annotate(&c, l, false)
				return c
			}
			if shown().Approve != nil {
				t.Error("it is on offer before anyone has answered")
			}
			synctest.Wait()
			if c := shown(); (c.Approve != nil) != offered || strings.Contains(strings.Join(c.Warnings, " "), "--stolen") == offered {
				t.Errorf("with %s silent the card offers %v, and warns %q", silent, c.Approve, c.Warnings)
			}
		})
	}
}

func TestADeskThatReachesOnlyItsOwnGatewayIsCutOff(t *testing.T) {
	for clinics, cutOff := range map[int]bool{1: false, 3: true} {
		org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(clinics, 2)})
		gateway := org.Key("clinic-1-gateway")
		status := api.Status{Key: org.Key("clinic-1-device-1"), Members: 2 * clinics, Links: []api.Link{{Key: gateway, Voucher: true}}}
		far := lists.Without(org.Head.Roster.Authority().Vouchers, []wire.Key{gateway})
		for silent := range len(far) + 1 {
			d := &Desk{cfg: Config{Device: gateways{silent: far[:silent]}}}
			if alone, err := d.silence(status, org.Ledger())(t.Context()); alone != (cutOff && silent == len(far)) || err != nil {
				t.Errorf("with %d of %d other clinics silent, alone is %t: %v", silent, len(far), alone, err)
			}
		}
	}
}

func TestADeskIsCutOffThoughEverySiteSharesItsNetwork(t *testing.T) {
	devices := chaintest.Clinics(3, 2)
	for i := range devices {
		devices[i].Networks = []string{"clinic-1"}
	}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: devices})
	gateway := org.Key("clinic-1-gateway")
	status := api.Status{Key: org.Key("clinic-1-device-1"), Members: 6, Links: []api.Link{{Key: gateway, Voucher: true, Path: "lan 192.168.1.2:41820"}}}
	far := lists.Without(org.Head.Roster.Authority().Vouchers, []wire.Key{gateway})
	for silent := range len(far) + 1 {
		d := &Desk{cfg: Config{Device: gateways{silent: far[:silent]}}}
		if alone, err := d.silence(status, org.Ledger())(t.Context()); alone != (silent == len(far)) || err != nil {
			t.Errorf("with %d of %d other sites silent, alone is %t: %v", silent, len(far), alone, err)
		}
	}
}

// Only the site's own two vouchers answer, and the desk has a link to one.
func TestADeskDoesNotTakeItsSitesSecondVoucherForAnotherSite(t *testing.T) {
	oneNetwork := chaintest.Clinics(3, 2)
	for i := range oneNetwork {
		oneNetwork[i].Networks = []string{"clinic-1"}
	}
	for name, devices := range map[string][]chaintest.Device{"one network": oneNetwork, "a network each": chaintest.Clinics(3, 2)} {
		org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: devices})
		status := api.Status{
			Key: org.Key("clinic-1-device-1"), Members: 6, NearbyVouchers: []wire.Key{org.Key("clinic-1-gateway"), org.Key("clinic-2-gateway")},
			Links: []api.Link{{Key: org.Key("clinic-1-gateway"), Voucher: true, Path: "lan 192.168.1.2:41820"}},
		}
		for cutOff, silent := range map[bool][]wire.Key{true: {org.Key("clinic-3-gateway")}, false: nil} {
			d := &Desk{cfg: Config{Device: gateways{silent: silent}}}
			if alone, err := d.silence(status, org.Ledger())(t.Context()); alone != cutOff || err != nil {
				t.Errorf("with %s and %d silent, alone is %t: %v", name, len(silent), alone, err)
			}
		}
	}
}

// vetting is a daemon whose checks find the same of the change "id".
type vetting struct {
	Device
	found Findings
}

func (v vetting) Vet(context.Context, *chain.Ledger) (map[string]Findings, error) {
	return map[string]Findings{"id": v.found}, nil
}

func TestACardShowsWhatItsChecksWarnOf(t *testing.T) {
	l := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 2)}).Ledger()
	synctest.Test(t, func(t *testing.T) {
		d := &Desk{cfg: Config{Device: vetting{found: Findings{Warnings: []string{"a laptop will lapse"}}}}}
		var c card
		for range 2 {
			c = card{Card: wallet.Card{ID: "id", Approve: &wallet.Tap{}, Vetted: true, Routine: true}}
			d.annotate(&c, l, false)
			synctest.Wait()
		}
		if c.Approve == nil || c.Routine || !slices.Equal(c.Warnings, []string{"a laptop will lapse"}) {
			t.Errorf("the card is %+v", c)
		}
	})
}

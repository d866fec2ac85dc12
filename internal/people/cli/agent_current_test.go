package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
)

// A returningDevice has heard a request, and gets what else it missed only by asking the voucher.
type returningDevice struct {
	ledgerService
	request  delegation.Request
	missed   chain.Bundle
	cutOff   bool
	slow     bool
	status   api.Status
	unproven bool
	approved bool
	// rejectedAfter is how many times the request is shown, or 0 if it stays open.
	rejectedAfter, shown int
}

func (d *returningDevice) Status(context.Context) (api.Status, error) { return d.status, nil }

func (d *returningDevice) Requests(context.Context) (api.Requests, error) {
	if d.shown++; d.rejectedAfter > 0 && d.shown > d.rejectedAfter {
		return api.Requests{}, nil
	}
	return api.Requests{Open: []delegation.Request{d.request}}, nil
}

func (d *returningDevice) Request(context.Context, delegation.Request) error {
	d.approved = true
	return nil
}

func (d *returningDevice) Answering(_ context.Context, keys []wire.Key) ([]wire.Key, error) {
	if !d.cutOff && !d.unproven {
		return keys, nil
	}
	return nil, nil
}

func (d *returningDevice) Level(_ context.Context, keys []wire.Key) (_ []wire.Key, err error) {
	if d.cutOff || d.slow {
		return nil, nil
	}
	if !d.missed.Empty() {
		_, err = d.Add(d.missed)
	}
	return keys, err
}

// agent returns an admin's, which has known of the request for a while.
func (d *returningDevice) agent(t *testing.T, admin string) *agent {
	keyFile := filepath.Join(t.TempDir(), admin)
	needed(t, adminkey.Write(keyFile, admin, chaintest.Key(1, admin)))
	s, err := newApp(Env{Stdout: io.Discard, Stderr: io.Discard}).sit(t.Context(), d, keyFile)
	needed(t, err)
	heard := map[wire.Hash]time.Time{d.request.Tally.Change: time.Now().Add(-2 * settleFor)}
	return &agent{sitting: s, delegates: true, currency: currency{heard: heard}}
}

func TestAnAgentApprovesOnlyFromACurrentView(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	org.Append(org.Change(chaintest.Delegate(9, time.Now().Add(time.Hour))))
	hire := roster.Change{Base: 1, Add: []roster.Member{chaintest.Device{Name: "new", Networks: []string{"clinic-1"}, Tags: []string{"staff"}}.Member(1)}}
	hire = chaintest.Warrant(org.Head.Roster, hire, 0, time.Now())

	other := signer.Admin{Key: org.Admins[0], Record: &signer.Record{}, Rand: rand.Reader}.Begin(org.Ledger())
	item, err := other.Prepare(signer.Proposal{Change: roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}}})
	needed(t, errors.Join(err, other.Approve(item)))
	revocation, err := other.Sign(signer.Options{})
	needed(t, err)

	beside := api.Status{Key: org.Key("clinic-1-gateway"), Links: []api.Link{{Key: hire.Add[0].Key}}}
	for name, d := range map[string]*returningDevice{
		"is the only voucher, beside the newcomer": {cutOff: true, status: beside},
		"missed nothing": {}, "missed a revocation": {missed: revocation.Bundle}, "is cut off": {cutOff: true}, "is slow": {slow: true},
		"hears only a restored voucher": {unproven: true},
	} {
		d.Ledger, d.request = org.Ledger(), delegation.Request{Change: &hire, Tally: chain.Tally{Change: hire.ID()}}
		troubles := d.agent(t, chaintest.AdminName(1)).round(t.Context(), true)
		if d.approved != (name == "missed nothing" || d.status.Links != nil) {
			t.Errorf("an agent that %s approved: %v, and said %v", name, d.approved, troubles)
		}
	}
}

func TestAnAgentKeepsNothingThatItSignedForARequestWhichWasRejectedMeanwhile(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 3)})
	org.Append(org.Change(chaintest.Delegate(9, time.Now().Add(time.Hour))))
	hire := roster.Change{Base: 1, Add: []roster.Member{chaintest.Device{Name: "new", Networks: []string{"clinic-1"}, Tags: []string{"staff"}}.Member(1)}}
	hire = chaintest.Warrant(org.Head.Roster, hire, 0, time.Now())
	for rejectedAfter, lands := range []bool{true, false} {
		d := &returningDevice{rejectedAfter: rejectedAfter, request: delegation.Request{Change: &hire, Tally: chain.Tally{Change: hire.ID()}}}
		d.Ledger = org.Ledger()
		g := d.agent(t, chaintest.AdminName(0))
		troubles := append(g.round(t.Context(), true), g.round(t.Context(), false)...)
		if voted := len(d.Nodes()) > 0 || d.Head().Hash != org.Head.Hash; voted != lands || d.approved != lands {
			t.Errorf("rejected is %t, voted is %t, approved is %t, and it said %v", !lands, voted, d.approved, troubles)
		}
	}
}

func TestAgentsCastNoVoteForADelegateWhileTheVoucherIsUnproven(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: append(chaintest.Clinics(1, 3),
		chaintest.Device{Name: "stolen", Networks: []string{"clinic-1"}, Tags: []string{"staff"}})})
	org.Append(org.Change(chaintest.Delegate(9, time.Now().Add(time.Hour))))
	theft := roster.Change{Base: 1, Remove: []wire.Key{org.Key("stolen")}, Secret: &secret.Envelope{Commitment: secret.Secret{1}.Commitment()}}
	theft = chaintest.Warrant(org.Head.Roster, theft, 0, time.Now())
	d := &returningDevice{unproven: true, slow: true, request: delegation.Request{Change: &theft, Tally: chain.Tally{Change: theft.ID()}}}
	d.Ledger = org.Ledger()
	g := d.agent(t, chaintest.AdminName(0))
	voted := func() bool { return len(d.Nodes()) > 0 || d.Head().Hash != org.Head.Hash }
	for range 2 {
		if troubles := g.round(t.Context(), true); !d.Barred(org.Key("stolen")) || voted() {
			t.Fatalf("barred is %t, voted is %t, and it said %v", d.Barred(org.Key("stolen")), voted(), troubles)
		}
	}
	d.unproven, g.currency.unanswered = false, time.Now().Add(-levelFor)
	if troubles := g.round(t.Context(), true); !voted() {
		t.Errorf("it does not vote once the voucher answers, and said %v", troubles)
	}
}

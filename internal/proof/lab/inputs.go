package lab

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// withHead calls f with a device's local API and its accepted entry.
func (n *node) withHead(ctx context.Context, f func(api.Service, *chain.Ledger) error) error {
	return connected(n.state(), func(service api.Service) error {
		ledger, err := device.Ledger(ctx, service)
		if err != nil {
			return err
		}
		return f(service, ledger)
	})
}

// doubleSign has an admin propose rival entries for one slot, one at each of two
// devices. The real tool would refuse, so this signs with the bare key.
func (l *Lab) doubleSign(ctx context.Context, admin string, places []*node) error {
	if l.options.Index != 0 {
		return nil
	}
	if len(places) != 2 {
		return errors.New("double-sign takes two devices")
	}
	l.note(record.Event{Kind: record.Faulted, Fault: &record.Fault{
		Effect: record.DoubleSigned, Verb: string(scenario.DoubleSign), On: []string{admin}, To: []string{places[0].Name, places[1].Name},
	}})
	var parent *chain.Node
	for _, n := range places {
		err := n.withHead(ctx, func(service api.Service, ledger *chain.Ledger) error {
			if parent == nil {
				parent = ledger.Head()
			}
			tag := roster.MemberEdit{Key: l.DeviceKey(n.Name).Public(), Tag: []string{"rival"}}
			rival := chaintest.Child(parent, roster.Change{Base: parent.Header.Position, Edit: []roster.MemberEdit{tag}})
			vote := l.org.Vote(rival.Entry, chaintest.Key(l.Plan.Seed, admin))
			_, err := service.Import(ctx, chain.Bundle{Log: l.org.Scope.Log, Records: []chain.Record{vote}}.Encode())
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	return nil
}

// offerBadInput hands a device things that it must refuse. Most would remove a
// key that nobody has, so that the key shows in the device's state if one is taken.
func (l *Lab) offerBadInput(ctx context.Context, n *node) error {
	return n.withHead(ctx, func(service api.Service, ledger *chain.Ledger) error {
		bait := chaintest.Key(l.Plan.Seed, rand.Text()).Public()
		for _, input := range l.badInputs(ledger, bait) {
			outcome, refusal := service.Import(ctx, input.data)
			after, err := service.Export(ctx, api.Signing)
			if err != nil {
				return err
			}
			offer := record.Offer{What: input.what, Refusal: string(wire.Reason(refusal)), Changed: outcome.Taken > 0 || bytes.Contains(after, bait[:])}
			if refusal == nil && outcome.Known > 0 {
				offer.Refusal = "held already"
			}
			l.note(record.Event{Kind: record.Offered, Device: n.Name, Offer: &offer})
		}
		return nil
	})
}

type badInput struct {
	what string
	data []byte
}

func (l *Lab) badInputs(ledger *chain.Ledger, bait wire.Key) []badInput {
	org, head, keys := l.org, ledger.Head(), []wire.Key{bait}
	orders := func(o chain.Order) []byte { return chain.Bundle{Log: org.Scope.Log, Orders: []chain.Order{o}}.Encode() }
	records := func(r chain.Record) []byte {
		return chain.Bundle{Log: org.Scope.Log, Records: []chain.Record{r}}.Encode()
	}

	quorum, twice := org.Admins[:l.Plan.Quorum], slices.Repeat(org.Admins[:1], max(l.Plan.Quorum, 2))
	whole, forged := orders(org.Order(keys, quorum...)), org.Order(keys, quorum...)
	entry := chaintest.Child(head, roster.Change{Base: head.Header.Position, Remove: keys}).Entry
	forgedEntry := org.Vote(entry, quorum...)
	var outsiders []wire.Signer
	for i := range quorum {
		forged.Sigs[i].Sig[0] ^= 1
		forgedEntry.Votes[i].Sig[0] ^= 1
		outsiders = append(outsiders, chaintest.Key(l.Plan.Seed, fmt.Sprint("outsider", i)))
	}
	other := chaintest.New(chaintest.Spec{Seed: l.Plan.Seed, Admins: l.Plan.Admins, Devices: []chaintest.Device{{Name: "elsewhere", Networks: []string{"elsewhere"}, Voucher: true}}})
	foreign := other.Order(keys, quorum...)
	unsealed := chain.Record{Entry: entry, Seal: &chain.Certificate{Phase: chain.Commit, Ballot: chain.Ballot{
		Set: head.Vouchers().ID, Round: chain.Round{Slot: entry.Header.Slot}, Target: chain.Ref{Position: entry.Header.Position, Hash: entry.Header.Hash()},
	}}}
	return []badInput{
		{"noise", []byte(rand.Text())},
		{"an order cut short", whole[:len(whole)-1]},
		{"an order with forged signatures", orders(forged)},
		{"an order that counts one admin again and again", orders(org.Order(keys, twice...))},
		{"an order by keys that are no admins", orders(org.Order(keys, outsiders...))},
		{"another organisation's order", chain.Bundle{Log: other.Scope.Log, Orders: []chain.Order{foreign}}.Encode()},
		{"another organisation's order, relabelled", orders(foreign)},
		{"an entry with forged votes", records(forgedEntry)},
		{"an entry that counts one admin again and again", records(org.Vote(entry, twice...))},
		{"an entry with no votes and an unsigned seal", records(unsealed)},
		{"a replay of the head", records(head.Record())},
		{"an entry older than the head", records(org.Records[head.Header.Position/2%uint64(len(org.Records))])},
	}
}

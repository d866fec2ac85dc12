package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

// ImportOrders takes in the lines of a text. Like one import, it fails for a replay only if nothing was new.
func ImportOrders(ctx context.Context, svc api.Service, tokens []string) (all api.Outcome, err error) {
	bundles, err := bundleOrders(ctx, svc, tokens)
	if err != nil {
		return all, err
	}
	var refusals []error
	for _, b := range bundles {
		o, err := svc.Import(ctx, b.Encode())
		switch {
		case errors.Is(err, chain.ErrWithdrawn):
			refusals = slices.Insert(refusals, 0, err)
			all.Notes = append(all.Notes, "left out a signature that its admin has taken back")
		case errors.Is(err, wire.ErrReplayed):
			refusals = append(refusals, err)
			all.Known += len(b.Orders) + len(b.Withdrawals)
		case err != nil:
			return all, err
		default:
			all.Taken, all.Known, all.Saved, all.Position = all.Taken+o.Taken, all.Known+o.Known, o.Saved, o.Position
			all.Barred, all.Notes = append(all.Barred, o.Barred...), append(all.Notes, o.Notes...)
		}
	}
	if len(refusals) == len(bundles) {
		return all, refusals[0]
	}
	return all, nil
}

// bundleOrders puts the lines in one bundle, and then each with a withdrawn signature in its own.
// A device obeys a quorum in one bundle whatever was withdrawn, so joining those would complete an order.
func bundleOrders(ctx context.Context, svc api.Service, tokens []string) ([]chain.Bundle, error) {
	const most = 1000
	if len(tokens) > most {
		return nil, fmt.Errorf("%w: more than %d orders", wire.ErrOversized, most)
	}
	l, err := LoadLedger(ctx, svc)
	if err != nil {
		return nil, err
	}
	joined := chain.Bundle{Log: l.Scope().Log}
	var orders []chain.Order
	for i, token := range tokens {
		b, err := signer.ParseShort(l, token)
		if err != nil {
			return nil, fmt.Errorf("order %d of %d: %w", i+1, len(tokens), err)
		}
		orders, joined.Withdrawals = append(orders, b.Orders...), append(joined.Withdrawals, b.Withdrawals...)
	}
	_, _ = l.Add(joined) // the device names any refusal
	var apart []chain.Bundle
	for _, o := range orders {
		withdrawn := func(s chain.Signature) bool {
			return slices.ContainsFunc(o.Keys, func(key wire.Key) bool { return l.Withdrew(s.Admin, key) })
		}
		if slices.ContainsFunc(o.Sigs, withdrawn) {
			apart = append(apart, chain.Bundle{Log: joined.Log, Orders: []chain.Order{o}})
		} else {
			joined.Orders = append(joined.Orders, o)
		}
	}
	if joined.Empty() {
		return apart, nil
	}
	return slices.Insert(apart, 0, joined), nil
}

// LoadLedger verifies for itself what a device holds above its accepted entry.
func LoadLedger(ctx context.Context, svc api.Service) (*chain.Ledger, error) {
	data, err := svc.Export(ctx, api.Signing)
	if err != nil {
		return nil, err
	}
	b, err := chain.DecodeBundle(data)
	if err != nil {
		return nil, err
	}
	return chain.Load(b, nil)
}

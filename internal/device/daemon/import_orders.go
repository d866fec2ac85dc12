package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

// maxLines bounds one text.
const maxLines = 1000

// ImportOrders takes in the lines of a text. Like one import, it fails for a replay only if nothing was new.
func ImportOrders(ctx context.Context, svc api.Service, lines []string) (all api.Outcome, err error) {
	if len(lines) > maxLines {
		return all, fmt.Errorf("%w: more than %d orders", wire.ErrOversized, maxLines)
	}
	l, err := LoadLedger(ctx, svc)
	if err != nil {
		return all, err
	}
	text, err := signer.ReadText(l, lines)
	if err != nil {
		return all, err
	}
	all.Notes = unreadLines(text.LeftOut)
	leftOut := slices.Clone(all.Notes)
	var refusals []error
	for _, b := range text.Bundles {
		_, _ = l.Add(b) // as the device does, which names any refusal
		o, err := svc.Import(ctx, b.Encode())
		switch {
		case errors.Is(err, chain.ErrWithdrawn):
			refusals = slices.Insert(refusals, 0, err)
			all.Notes = append(all.Notes, "left out a signature that its admin has taken back")
		case errors.Is(err, wire.ErrReplayed):
			refusals = append(refusals, err)
			all.Known += len(b.Orders) + len(b.Removals) + len(b.Withdrawals)
		case err != nil:
			return all, err
		default:
			all.Taken, all.Known, all.Saved, all.Position = all.Taken+o.Taken, all.Known+o.Known, o.Saved, o.Position
			all.Barred, all.Notes = append(all.Barred, o.Barred...), append(all.Notes, o.Notes...)
		}
	}
	short := stillShort(l, text.Keys)
	if len(refusals) == len(text.Bundles) {
		return all, withNotes(refusals[0], append(leftOut, short...))
	}
	all.Notes = append(all.Notes, short...)
	return all, nil
}

// readOrders is api.Reception.ReadOrders.
func readOrders(ctx context.Context, svc api.Service, lines []string) (api.Orders, error) {
	l, err := LoadLedger(ctx, svc)
	if err != nil {
		return api.Orders{}, err
	}
	text, err := signer.ReadText(l, lines)
	barred := lists.Filter(text.Keys, l.Barred)
	return api.Orders{
		Barred: barred, Names: names(l.Roster(), barred), Short: len(text.Keys) - len(barred), Unread: len(text.LeftOut),
		Notes: append(unreadLines(text.LeftOut), stillShort(l, text.Keys)...),
	}, err
}

func unreadLines(causes []error) (notes []string) {
	for _, cause := range causes[:min(len(causes), mostNamed)] {
		notes = append(notes, "left out a line: "+cause.Error())
	}
	return notes
}

// stillShort says which of some keys are not cut off.
func stillShort(l *chain.Ledger, keys []wire.Key) (notes []string) {
	keys = slices.DeleteFunc(slices.Clone(keys), l.Barred)
	for _, key := range keys[:min(len(keys), mostNamed)] {
		removal, _ := l.Removal(key)
		notes = append(notes, fmt.Sprintf("%s is NOT removed: it has %d of %d signatures by the admins that this device knows",
			l.Roster().Label(key), len(removal.Signers), removal.Needs))
	}
	if len(keys) > 0 {
		notes = append(notes, "tell the sender: if the order is complete there, an admin of longer standing adds to it with 'qmesh order DEVICE --key KEY'")
	}
	return notes
}

func withNotes(err error, notes []string) error {
	for _, note := range notes {
		err = fmt.Errorf("%w; %s", err, note)
	}
	return err
}

// LoadLedger verifies for itself what a device holds above its accepted entry.
func LoadLedger(ctx context.Context, svc api.Service) (*chain.Ledger, error) {
	data, err := svc.Export(ctx, api.Signing)
	if err != nil {
		return nil, err
	}
	b, err := chain.DecodeSnapshot(data)
	if err != nil {
		return nil, err
	}
	return chain.Load(b, nil)
}

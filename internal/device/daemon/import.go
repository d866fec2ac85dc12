package daemon

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/network/links"
)

// procuringPatience is how long an import waits for the leases that its file asks for.
const procuringPatience = 5 * time.Second

// mostNamed bounds the devices that an error names.
const mostNamed = 20

// Import implements api.Service.
func (d *Daemon) Import(ctx context.Context, data []byte) (api.Outcome, error) {
	return d.ImportFrom(ctx, bytes.NewReader(data))
}

// ImportFrom implements api.Service. It reads and decodes beside the replica, which gets a piece at a time.
func (d *Daemon) ImportFrom(ctx context.Context, file io.Reader) (api.Outcome, error) {
	d.announce(view.Event{Time: d.cfg.Clock.Now().Wall, Kind: view.Received})
	var in replica.Intake
	stopped := d.importPieces(ctx, &in, file)
	out, err := in.Result(stopped)
	d.count(err)
	if err == nil && in.Petitioned && d.mesh != nil {
		d.noteErrands()
		// The next export is to hold the leases.
		err = d.poll(ctx, procuringPatience, func(r *replica.Replica, _ clock.Time) bool { return !r.Procuring() })
	}
	if replayed := errors.Is(err, wire.ErrReplayed); out.Taken > 0 || err == nil || replayed {
		if unsaved := d.flush(ctx); unsaved != nil && replayed {
			err = fmt.Errorf("%w: all of this is held already, but not saved: %w", api.ErrUnsaved, unsaved)
		} else if unsaved != nil {
			err = fmt.Errorf("%w: taken, but not saved: %w", api.ErrUnsaved, unsaved)
		}
	}
	if err != nil && len(out.Barred) > 0 { // an error reaches the command without the outcome
		err = fmt.Errorf("%w; even so, this device has cut off %s", err, strings.Join(out.Barred[:min(len(out.Barred), mostNamed)], ", "))
	}
	return api.Outcome(out), err
}

// importPieces returns what stopped it short of the file's end.
func (d *Daemon) importPieces(ctx context.Context, in *replica.Intake, file io.Reader) error {
	past, withdrawals, votes := store.Stack{Dir: d.cfg.Dir}, store.Stack{Dir: d.cfg.Dir}, store.Stack{Dir: d.cfg.Dir}
	defer past.Close()
	defer withdrawals.Close()
	defer votes.Close()
	var under uint64
	var noRoom error // for the votes or the history, which must not keep out the orders and leases behind them
	take := func(piece []byte) error { return d.importStacked(ctx, in, piece, under) }
	err := chain.ReadPieces(file, func(b chain.Bundle, whole bool) (err error) {
		if !whole && len(b.Tallies) > 0 && noRoom == nil { // they wait for the entries that hold their changes
			noRoom, b.Tallies = votes.Push(wire.Encode(chain.Bundle{Log: b.Log, Tallies: b.Tallies}.Wrapped())), nil
		}
		switch under = b.Under; {
		case !whole && b.Empty() && len(b.Leases) == 0:
			return nil
		case whole || b.Checkpoint != nil:
		case len(b.Withdrawals) > 0: // they wait for the checkpoint, which names their admins
			return withdrawals.Push(wire.Encode(b))
		case len(b.Records)+len(b.Votes)+len(b.Seals) > 0: // they wait for the locks, among which an export hides its withdrawals
			if noRoom == nil {
				noRoom = votes.Push(wire.Encode(b))
			}
			return nil
		case len(b.Locks)+len(b.Orders)+len(b.Removals)+len(b.Proofs) > 0:
			err = withdrawals.Drain(take)
		default:
			if err = withdrawals.Drain(take); err == nil {
				err = votes.Drain(take)
			}
		}
		if err != nil {
			return err
		} else if !whole && len(b.Past) > 0 {
			if noRoom == nil {
				noRoom = past.Push(wire.Encode(b))
			}
			return nil
		}
		return d.importPiece(ctx, in, b)
	})
	for _, rest := range []*store.Stack{&withdrawals, &votes} {
		if err == nil {
			err = rest.Drain(take)
		}
	}
	for err == nil && noRoom == nil && past.Len() > 0 {
		var piece []byte
		if piece, err = past.Pop(); err == nil {
			err = take(piece)
		}
	}
	return cmp.Or(err, noRoom)
}

func (d *Daemon) importPiece(ctx context.Context, in *replica.Intake, b chain.Bundle) error {
	bar, _ := d.fastPath.Take(b, replica.Hot) // the replica names any refusal
	bar.From = d.id.Key().Public()
	events := d.proclaim(bar, (*links.Mesh).Spread)
	if !d.metered(func(r *replica.Replica, now clock.Time) {
		d.owed.log = append(d.owed.log, events...)
		r.ImportPiece(now, in, b, bar)
	}) {
		return api.ErrNotRunning
	}
	if in.Hopeless() {
		return replica.ErrHopeless
	}
	return ctx.Err()
}

// importStacked waits for the disk, or a long history would pile up in memory. Only the history stops at a disk that refuses.
func (d *Daemon) importStacked(ctx context.Context, in *replica.Intake, piece []byte, under uint64) error {
	b, err := wire.Decode[chain.Bundle](piece)
	if err == nil {
		b, err = b.Unwrapped()
	}
	if err != nil {
		return err
	}
	b.Under = under // which is not encoded
	if err := d.importPiece(ctx, in, b); err != nil {
		return err
	}
	if err := d.flush(ctx); len(b.Past) > 0 {
		return err
	}
	return ctx.Err()
}

package daemon

import (
	"qmesh/internal/base/clock"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/enrol"
)

// A codeReader finds the additions by code in the accepted log. A voucher that has jumped to a checkpoint gets the older entries later.
type codeReader struct {
	d *Daemon
	// Every position before end has been read, but for the gaps.
	end  uint64
	gaps []positions
}

type positions struct{ from, end uint64 }

// news is enrol.Config.Logged. It reads the entries beside the replica.
func (c *codeReader) news() (uses []enrol.Use, err error) {
	if len(c.gaps) == 0 && c.d.View().Position < c.end {
		return nil, nil
	}
	var held positions
	archive, err := ask(c.d, func(r *replica.Replica, _ clock.Time) (*chain.Archive, error) {
		l := r.Ledger()
		if !l.Empty() {
			held = positions{l.Floor(), l.Head().Header.Position + 1}
		}
		return l.Archive(c.d.db), nil
	})
	if err != nil {
		return nil, err
	}
	return c.read(held, archive.Record), archive.Err()
}

// read takes what it has not read of the entries that are held.
func (c *codeReader) read(held positions, record func(uint64) (chain.Record, bool)) (uses []enrol.Use) {
	unread := append(c.gaps, positions{c.end, held.end})
	c.end, c.gaps = max(c.end, held.end), nil
	for _, span := range unread {
		for ; span.end > max(span.from, held.from); span.end-- {
			r, ok := record(span.end - 1)
			if !ok {
				break
			}
			body, _ := r.Entry.Open() // a ledger holds no entry that does not open
			cancelled := roster.Cancelled(body.Changes)
			for i := range body.Changes {
				if !cancelled[i] {
					uses = append(uses, enrol.UsesIn(&body.Changes[i])...)
				}
			}
		}
		if span.from < span.end {
			c.gaps = append(c.gaps, span)
		}
	}
	return uses
}

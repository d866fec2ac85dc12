package daemon

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/device/notify"
)

const (
	digestKey = "digest"
	// digestEvery is the least time between two digests.
	digestEvery = 24 * time.Hour
)

// A digested says which entries the webhooks' last digest covered, and when it was sent, in Unix seconds.
type digested struct {
	Position uint64 `cbor:"1,keyasint"`
	Sent     int64  `cbor:"2,keyasint"`
}

// sendDigests tells the webhooks what delegates have done, since no admin was asked about that.
func (d *Daemon) sendDigests(ctx context.Context) {
	stored, _ := d.db.Get(digestKey)
	last, err := wire.Decode[digested](stored)
	if err != nil {
		last = digested{Position: d.View().Position}
		d.db.Keep(store.Batch{digestKey: wire.Encode(last)})
	}
	for wait.For(ctx, cmp.Or(d.cfg.NotifyEvery, notify.DefaultEvery)) == nil {
		v, now := d.View(), d.cfg.Clock.Now().Wall
		if v.Position <= last.Position || now.Sub(time.Unix(last.Sent, 0)).Abs() < digestEvery {
			continue
		}
		entries, err := d.Log(ctx, api.LogQuery{From: last.Position + 1, Last: true, Limit: chain.Recent})
		if err != nil || len(entries) == 0 {
			continue
		}
		if detail := digestOf(v, entries, last.Position); detail != "" {
			d.reportAll([]view.Event{{Kind: view.Digest, Detail: detail}})
			last.Sent = now.Unix()
		}
		last.Position = entries[len(entries)-1].Position
		d.db.Keep(store.Batch{digestKey: wire.Encode(last)})
	}
}

// digestOf puts in words the entries that a device holds above a position.
func digestOf(v *view.View, entries []api.Entry, above uint64) string {
	detail, delegations := api.Digest(entries), v.Roster.Delegations()
	if entries[0].Position > above+1 && len(delegations) > 0 {
		detail = "in the newest entries, which are not all since the last digest, " + cmp.Or(detail, "no delegate changed anything")
	}
	if detail == "" {
		return ""
	}
	detail += "; see 'qmesh delegate digest'"
	for _, g := range delegations {
		detail += fmt.Sprintf("; %s has used %d of %d, and expires %s", g.Name, g.Used(), g.Uses, g.Expires)
	}
	return detail
}

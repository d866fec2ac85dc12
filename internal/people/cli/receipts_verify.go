package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/receipt"
	"qmesh/internal/device/api"
	"qmesh/internal/device/incident"
)

// A receiptChecker is a device whose word on receipts is not taken. Its
// Receipts counts only the signatures that verify, against a verified log.
type receiptChecker struct {
	api.Service
	mu     sync.Mutex
	ledger *chain.Ledger
	head   wire.Hash
	owing  int
	joined map[wire.Key]bool
	// verified holds the good receipts for the key that was last asked about.
	barred   wire.Key
	verified map[wire.Key]receipt.Signed
}

// receiptsAtOnce is how many receipts one processor checks as a batch.
const receiptsAtOnce = 256

// Receipts implements api.Service.
func (c *receiptChecker) Receipts(ctx context.Context, device string) (api.Receipts, error) {
	r, err := c.Service.Receipts(ctx, device)
	if err != nil {
		return r, err
	}
	claimed, err := wire.Decode[[]receipt.Signed](r.Signatures)
	if err != nil {
		return api.Receipts{}, withNext(fmt.Errorf("the daemon's receipts cannot be checked: %w", err), "restart it, so that it runs this version")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.verified == nil || c.barred != r.Key {
		c.ledger, c.barred, c.verified = nil, r.Key, map[wire.Key]receipt.Signed{}
	}
	// The log is read again when it has grown, or an order has changed the number of members that the daemon counts.
	if owing := len(r.Signed) + len(r.Missing); c.ledger == nil || c.head != r.Head || c.owing != owing {
		if c.ledger, err = loadSince(ctx, c.Service, r.Key); err != nil {
			return api.Receipts{}, err
		}
		c.head, c.owing, c.joined = r.Head, owing, incident.Follow(c.ledger, r.Key).Joined
	}
	c.verify(slices.DeleteFunc(receipt.Unpack(claimed), func(s receipt.Signed) bool { return c.verified[s.Key] == s }))
	t := receipt.Facts{Roster: c.ledger.Roster(), Barred: c.ledger.Barred, Excused: c.joined, Away: lists.Set(r.Away)}.Report(c.verified)
	r.Device, r.Signed, r.Missing, r.Unheard = c.ledger.Roster().Label(r.Key), t.Signed, t.Missing, t.Unheard
	r.Signatures = wire.Encode(receipt.Pack(t.Receipts))
	return r, nil
}

func loadSince(ctx context.Context, svc api.Service, removed wire.Key) (*chain.Ledger, error) {
	data, err := svc.Export(ctx, api.Since(removed))
	if err != nil {
		return nil, err
	}
	b, err := chain.DecodeBundle(data)
	if err != nil {
		return nil, err
	}
	return chain.Load(b, nil)
}

func (c *receiptChecker) verify(fresh []receipt.Signed) {
	batches := slices.Collect(slices.Chunk(fresh, receiptsAtOnce))
	var checks sync.WaitGroup
	for i := range batches {
		checks.Go(func() { batches[i] = receipt.Verify(c.ledger.Scope(), c.barred, batches[i]) })
	}
	checks.Wait()
	for _, s := range slices.Concat(batches...) {
		c.verified[s.Key] = s
	}
}

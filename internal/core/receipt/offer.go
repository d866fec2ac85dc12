package receipt

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// signOwed returns one message's worth of receipts for some removals. Any others are signed only on demand.
// The smallest removals come first, so that no large one keeps a theft's receipt out.
func (c *Service) signOwed(owed [][]wire.Key) (offer []Signed, _ error) {
	lists.SortStable(owed, func(a, b []wire.Key) int { return len(a) - len(b) })
	var listed, single []wire.Key
	var tried []*list
	for _, key := range slices.Concat(owed...) {
		if len(single) >= maxList {
			break
		}
		if slices.ContainsFunc(tried, func(l *list) bool { return l.has(key) }) {
			continue
		}
		l := c.listOf(key)
		if l == nil {
			single = append(single, key)
			continue
		}
		tried = append(tried, l)
		whole, seen, ok := c.summarise(l)
		if !ok {
			listed = slices.Concat(listed, seen, lists.Without(l.keys[:min(len(l.keys), maxList)], seen))
			continue
		}
		s, err := whole.signed(c.scope, c.self, key)
		if err != nil {
			return nil, fmt.Errorf("sign a receipt: %w", err)
		}
		offer, listed = append(offer, s.under(key)), append(listed, seen...)
	}
	offer = offer[:min(len(offer), maxList)]
	single = append(single, listed...)
	rest, err := c.signEach(single[:min(len(single), maxList-len(offer))])
	return append(offer, rest...), err
}

// signEach signs receipts for those of keys whose orders are on disk.
func (c *Service) signEach(keys []wire.Key) (offer []Signed, _ error) {
	for _, key := range keys {
		if _, held := c.heldSince(key); held {
			s, err := c.sign(key)
			if err != nil {
				return nil, fmt.Errorf("sign a receipt: %w", err)
			}
			offer = append(offer, s.under(key))
		}
	}
	return offer, nil
}

// offer sends the receipts that sign makes, if it makes any.
func (c *Service) offer(now time.Duration, to wire.Key, sign func() ([]Signed, error)) error {
	offer, err := sign()
	if err != nil || len(offer) == 0 {
		return err
	}
	return c.deliver(now, to, Message{Offer: offer})
}

package linuxfw

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/userdata"
	"go4.org/netipx"

	"qmesh/internal/device/host/netplan"
)

const (
	// This many rules fit the socket of a container, which cannot enlarge it.
	smallBatch         = 20
	elementsPerMessage = 1000
	maxCallers         = 1 << 16
	maxLinks           = 1 << 16
)

// write replaces the rules of a table and its twin in one transaction. Through a cramped
// socket they go in batches, and the other table covers for them meanwhile.
func (f *Filter) write(name string, plan netplan.Plan, old *netplan.Plan) error {
	r := ruleset{Plan: plan, tunnel: f.tunnel, mtu: f.mtu, live: name != lastingTable, called: f.called}
	var err error
	for _, t := range tables(name) {
		err = cmp.Or(err, f.queue(t, r, old))
	}
	f.conn.AddChain(&nftables.Chain{Table: table(name), Name: readyChain})
	if err = cmp.Or(err, f.conn.Flush()); err != nil {
		return fmt.Errorf("table %s: %.200w", name, err)
	}
	return nil
}

func (f *Filter) queue(t *nftables.Table, r ruleset, old *netplan.Plan) (err error) {
	c := f.conn
	if old == nil {
		old, err = &netplan.Plan{}, f.begin(t, r)
	}
	if t.Family == nftables.TableFamilyIPv4 {
		err = cmp.Or(err, fillSet(c, t, fencedSet, old.Fenced, r.Fenced), fillSet(c, t, rangesSet, old.Ranges, r.Ranges), fillSet(c, t, ownSet, nil, r.OwnHosts()))
		err = cmp.Or(err, fillSet(c, t, farSet, old.Callers, r.Callers))
		if r.Unsure {
			err = cmp.Or(err, fillSet(c, t, nearbySet, old.Nearby, r.Nearby))
		}
		if r.watched() && r.ClearsCallers(old) {
			for _, set := range callerSets {
				c.FlushSet(&nftables.Set{Table: t, Name: set.name})
			}
		}
	}
	chains := r.chains(t.Family)
	if names := r.MeshNames(); old.Suffix == "" || !slices.Equal(old.MeshNames(), names) || !slices.Equal(old.Reverse, r.Reverse) {
		chains = append(chains, plain(namesChain, nameRules(r.Plan)...))
	}
	return cmp.Or(err, f.fill(t, chains, r.Suffix))
}

// fill queues the replacement of some chains' rules. Those that drop mesh names bear the suffix as a comment.
func (f *Filter) fill(t *nftables.Table, chains []*chain, suffix string) (err error) {
	c := f.conn
	for _, chain := range chains {
		chain.Table = t
		c.AddChain(&chain.Chain)
	}
	for _, chain := range chains {
		c.FlushChain(&chain.Chain)
		for i, exprs := range chain.rules {
			if f.cramped && i%smallBatch == smallBatch-1 {
				err = cmp.Or(err, c.Flush())
			}
			added := &nftables.Rule{Table: t, Chain: &chain.Chain, Exprs: exprs}
			if chain.Name == nameDropChain {
				added.UserData = userdata.AppendString(nil, userdata.TypeComment, suffix)
			}
			c.AddRule(added)
		}
		if f.cramped {
			err = cmp.Or(err, c.Flush())
		}
	}
	return err
}

// LeftoverSuffix reads the comment by which the lasting table tells the next process which names it guards.
func LeftoverSuffix() (suffix string) {
	rules, _ := new(nftables.Conn).GetRules(table(lastingTable), &nftables.Chain{Name: nameDropChain}) // there may be none
	for _, r := range rules {
		suffix, _ = userdata.GetString(r.UserData, userdata.TypeComment)
	}
	return suffix
}

// begin queues what a table needs only once.
func (f *Filter) begin(t *nftables.Table, r ruleset) error {
	c := f.conn
	if !r.live {
		c.DelTable(c.AddTable(t))
		c.AddTable(t)
	}
	pair := nftables.MustConcatSetType(nftables.TypeIFName, nftables.TypeIFName)
	err := c.AddSet(&nftables.Set{Table: t, Name: linksSet, KeyType: pair, Dynamic: true, Size: maxLinks}, nil)
	if t.Family == nftables.TableFamilyIPv4 {
		key := nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeIPAddr)
		err = cmp.Or(err, c.AddSet(&nftables.Set{Table: t, Name: hopsSet, KeyType: key, Dynamic: true, HasTimeout: true, Timeout: time.Second, Size: maxCallers}, nil))
		err = cmp.Or(err, c.AddSet(&nftables.Set{Table: t, Name: broughtSet, KeyType: portsKey, Dynamic: true, HasTimeout: true, Timeout: broughtFor, Size: maxCallers}, nil))
	}
	if !r.live && t.Family == nftables.TableFamilyIPv4 {
		key := nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetProto, nftables.TypeInetService)
		err = cmp.Or(err, c.AddSet(&nftables.Set{Table: t, Name: heardSet, KeyType: key, Dynamic: true, HasTimeout: true, Timeout: heardFor, Size: maxCallers}, nil))
	}
	if !r.watched() {
		return err
	}
	if t.Family == nftables.TableFamilyIPv4 {
		addCounters(c, t)
		err = cmp.Or(err, c.AddSet(&nftables.Set{Table: t, Name: dialledSet, KeyType: portsKey, Dynamic: true, HasTimeout: true, Timeout: dialledFor, Size: maxCallers}, nil))
		for _, set := range callerSets {
			err = cmp.Or(err, c.AddSet(&nftables.Set{Table: t, Name: set.name, KeyType: portsKey, Dynamic: true, HasTimeout: true, Timeout: set.kept, Size: maxCallers}, nil))
		}
	}
	return cmp.Or(err, addDropSets(c, t))
}

// fillSet leaves a set alone if it is known to hold those prefixes already.
func fillSet(c *nftables.Conn, t *nftables.Table, name string, held, prefixes []netip.Prefix) error {
	if held != nil && slices.Equal(held, prefixes) {
		return nil
	}
	var b netipx.IPSetBuilder
	for _, p := range prefixes {
		b.AddPrefix(p)
	}
	b.Remove(netplan.Broadcast) // nor has it a successor, to end an interval
	merged, err := b.IPSet()
	var elements []nftables.SetElement
	for _, r := range merged.Ranges() {
		elements = append(elements, nftables.SetElement{Key: r.From().AsSlice()}, nftables.SetElement{Key: r.To().Next().AsSlice(), IntervalEnd: true})
	}
	set := &nftables.Set{Table: t, Name: name, KeyType: nftables.TypeIPAddr, Interval: true}
	err = cmp.Or(err, c.AddSet(set, nil))
	c.FlushSet(set)
	for some := range slices.Chunk(elements, elementsPerMessage) {
		err = cmp.Or(err, c.SetAddElements(set, some))
	}
	return err
}

package chain

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A tool refuses a whole snapshot for one entry or signature of a format that it cannot read, and could then not sign a removal.
// So while the switch waits, those travel as tallies do. That tool sees what a daemon of its own release would show it.

// previousFormat is the newest that the previous release reads.
const previousFormat = 5

// switchSet marks what is hidden of one format. A release knows only the marks of the formats that it reads.
func switchSet(format uint64) wire.Hash { return wire.Digest("switch/1", format-CertificateFormat) }

// A waitingSwitch is the entries and signatures of a format that the log has yet to accept. Only earlier releases hide Orders and Removals.
type waitingSwitch struct {
	Records  []Record             `cbor:"1,keyasint,omitempty"`
	Orders   []Order              `cbor:"2,keyasint,omitempty"`
	Removals []RemovalCertificate `cbor:"3,keyasint,omitempty"`
	Tallies  []Tally              `cbor:"4,keyasint,omitempty"`
}

// ForAnyTool returns a snapshot in a form that the previous release can load too, if it reads the accepted log.
func (l *Ledger) ForAnyTool(b Bundle) Bundle {
	for format := uint64(roster.MaxFormat); format > max(l.head.Header.Format, previousFormat); format-- {
		later := func(r Record) bool { return r.Entry.Header.Format == format }
		hidden := waitingSwitch{Records: lists.Filter(b.Records, later)}
		b.Records = slices.DeleteFunc(slices.Clone(b.Records), later)
		onlyLater := func(t Tally) bool { return l.earliestFormat(t.Change) == format }
		hidden.Tallies = lists.Filter(b.Tallies, onlyLater)
		b.Tallies = slices.DeleteFunc(slices.Clone(b.Tallies), onlyLater)
		if len(hidden.Records)+len(hidden.Tallies) > 0 {
			b.Locks = append(slices.Clip(b.Locks), Certificate{Ballot: Ballot{Set: switchSet(format)}, Signers: wire.Encode(hidden)})
		}
	}
	return b
}

// earliestFormat returns the lowest format of the entries that hold a waiting change, or 0.
func (l *Ledger) earliestFormat(change wire.Hash) (format uint64) {
	for _, n := range l.nodes {
		if slices.Contains(n.IDs, change) && (format == 0 || n.Header.Format < format) {
			format = n.Header.Format
		}
	}
	return format
}

// unwrapSwitch undoes ForAnyTool. No entry of an earlier format follows one that it hid, so parents still come first.
func (b *Bundle) unwrapSwitch() error {
	for format := uint64(CertificateFormat); format <= roster.MaxFormat; format++ {
		set := switchSet(format)
		i := slices.IndexFunc(b.Locks, func(c Certificate) bool { return c.Ballot.Set == set })
		if i < 0 {
			continue
		}
		hidden, err := wire.Decode[waitingSwitch](b.Locks[i].Signers)
		if err != nil {
			return err
		}
		b.Records, b.Orders = append(b.Records, hidden.Records...), append(b.Orders, hidden.Orders...)
		b.Removals, b.Tallies = append(b.Removals, hidden.Removals...), append(b.Tallies, hidden.Tallies...)
		b.Locks = slices.Delete(b.Locks, i, i+1)
	}
	return nil
}

// ForAnyDevice hides in a file the entries of a switch that was given up, for which an earlier release would refuse every import.
func (l *Ledger) ForAnyDevice(b Bundle) Bundle {
	waits := func(n *Node) bool {
		backed := slices.ContainsFunc(n.Votes, func(v Vote) bool { return !slices.Contains(n.Withdrawn, v.Admin) })
		return n.Header.Format > l.head.Header.Format && (n.Saved || n.Roster != nil && backed)
	}
	if slices.ContainsFunc(l.nodes, waits) {
		return b
	}
	wrapped := l.ForAnyTool(Bundle{Records: b.Records})
	b.Records, b.Locks = wrapped.Records, slices.Concat(b.Locks, wrapped.Locks)
	return b
}

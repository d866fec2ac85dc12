package chain

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A tool that reads only format 3 refuses a whole snapshot for one entry or signature of format 4, and could then not sign a removal.
// So while the switch waits, those travel as tallies do. That tool sees what a daemon of its own release would show it.

var switchSet = wire.Digest("switch/1", 0)

func holdsSwitch(c Certificate) bool { return c.Ballot.Set == switchSet }

// A waitingSwitch is the entries and signatures of a format that the log has yet to accept.
type waitingSwitch struct {
	Records  []Record             `cbor:"1,keyasint,omitempty"`
	Orders   []Order              `cbor:"2,keyasint,omitempty"`
	Removals []RemovalCertificate `cbor:"3,keyasint,omitempty"`
}

// ForAnyTool returns a snapshot in a form that every release which reads the accepted log can load.
func (l *Ledger) ForAnyTool(b Bundle) Bundle {
	if l.certifies() {
		return b
	}
	later := func(r Record) bool { return r.Entry.Header.Format >= CertificateFormat }
	hidden := waitingSwitch{lists.Filter(b.Records, later), l.Illegible(b.Orders), b.Removals}
	if len(hidden.Records)+len(hidden.Orders)+len(hidden.Removals) == 0 {
		return b
	}
	b = l.Legible(b)
	b.Records = slices.DeleteFunc(slices.Clone(b.Records), later)
	b.Locks = append(slices.Clip(b.Locks), Certificate{Ballot: Ballot{Set: switchSet}, Signers: wire.Encode(hidden)})
	return b
}

// unwrapSwitch undoes ForAnyTool. No entry of an earlier format follows one that it hid, so parents still come first.
func (b *Bundle) unwrapSwitch() error {
	i := slices.IndexFunc(b.Locks, holdsSwitch)
	if i < 0 {
		return nil
	}
	hidden, err := wire.Decode[waitingSwitch](b.Locks[i].Signers)
	b.Records, b.Orders, b.Removals = append(b.Records, hidden.Records...), append(b.Orders, hidden.Orders...), append(b.Removals, hidden.Removals...)
	b.Locks = slices.Delete(b.Locks, i, i+1)
	return err
}

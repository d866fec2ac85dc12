package directory

import (
	"net/netip"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// saved is the cache that survives a restart.
type saved struct {
	Version int    `cbor:"1,keyasint"`
	Seq     uint64 `cbor:"2,keyasint"`
	// Records has a former hub's twice, which marks it as one.
	Records []record `cbor:"3,keyasint,omitempty"`
	// Called lists this device's addresses at which it has been reached unasked.
	Called []netip.Addr `cbor:"4,keyasint,omitempty"`
}

const savedVersion = 1

func (d *Directory) restore(data []byte) {
	if len(data) == 0 {
		return
	}
	s, err := wire.Decode[saved](data)
	if err != nil || s.Version != savedVersion {
		d.cfg.Logger.Warn("the cache of peers' addresses is unreadable, so they will be looked up again", "version", s.Version, "error", err)
		return
	}
	d.own.seq, d.own.called = s.Seq, s.Called
	for _, r := range s.Records {
		if r.Key != d.cfg.Key {
			e := d.entry(r.Key)
			e.record, e.wasHub = &r, e.wasHub || e.record != nil
			d.SetOpen(r.Key, r.Open)
		}
	}
}

// Called returns what SetCalled was last given, in this run or an earlier one.
func (d *Directory) Called() []netip.Addr { return d.own.called }

// SetCalled has the cache hold the addresses at which this device has been reached unasked.
func (d *Directory) SetCalled(addrs []netip.Addr) { d.own.called, d.unsaved = addrs, true }

// Unsaved encodes the cache, or returns nil if there is nothing new to save. Every device keeps
// the records of vouchers and of former hubs. A voucher keeps all that it holds for others.
func (d *Directory) Unsaved() []byte {
	if !d.unsaved {
		return nil
	}
	d.unsaved = false
	s, all := saved{Version: savedVersion, Seq: d.own.seq, Called: d.own.called}, d.voucher || d.alone()
	for key, e := range d.entries {
		kept := d.view.IsVoucher(key) || (all || e.wasHub) && !d.view.IsBarred(key)
		if kept && e.record != nil {
			s.Records = append(s.Records, *e.record)
		}
		if kept && e.record != nil && d.wasHub(key) {
			s.Records = append(s.Records, *e.record)
		}
	}
	lists.Sort(s.Records, func(a, b record) int { return a.Key.Compare(b.Key) })
	return wire.Encode(s)
}

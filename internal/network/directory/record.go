package directory

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
)

// Limits on one record.
const MaxAddrs, MaxHomes, MaxBorders = 10, 3, 3

// A Location is what a device says about reaching it. It is only ever a list of places
// to try, so a stale or false one costs time and nothing else.
type Location struct {
	Key wire.Key `cbor:"1,keyasint"`
	// Seq orders one key's records. A device that finds a higher one jumps above it,
	// so it needs neither a clock nor a disk.
	Seq uint64 `cbor:"2,keyasint"`
	// Run names one start of the daemon, and Over the run whose record it jumped above.
	Run  uint64 `cbor:"3,keyasint"`
	Over uint64 `cbor:"4,keyasint,omitzero"`

	Open       bool             `cbor:"5,keyasint,omitzero"`
	Advertised []string         `cbor:"6,keyasint,omitempty"`
	Addrs      []netip.AddrPort `cbor:"7,keyasint,omitempty"`
	// Homes lists the hubs that it links to, which can reach it at any time.
	// Borders lists the neighbours that have some.
	Homes   []wire.Key `cbor:"8,keyasint,omitempty"`
	Borders []wire.Key `cbor:"9,keyasint,omitempty"`
	// Uplink is the rate that a hub was told its uplink has.
	Uplink Kbits `cbor:"10,keyasint,omitzero"`
}

// Kbits is a rate in kbit/s.
type Kbits uint32

func (l *Location) equal(o *Location) bool {
	sameRun := [...]uint64{l.Seq, l.Run, l.Over} == [...]uint64{o.Seq, o.Run, o.Over}
	samePlaces := l.Open == o.Open && slices.Equal(l.Advertised, o.Advertised) && slices.Equal(l.Addrs, o.Addrs)
	sameWays := slices.Equal(l.Homes, o.Homes) && slices.Equal(l.Borders, o.Borders)
	return sameRun && samePlaces && sameWays && l.Uplink == o.Uplink
}

// A record is a Location, signed by its device.
type record struct {
	Location `cbor:"1,keyasint"`
	Sig      wire.Sig `cbor:"2,keyasint"`
}

// records is the message on packet.Records.
type records struct {
	List []record `cbor:"1,keyasint,omitempty"`
	// Publish asks the receiver to keep the sender's record. The reply gives its Seq
	// as Held, or lists the record that beat it.
	Publish bool   `cbor:"2,keyasint,omitzero"`
	Held    uint64 `cbor:"3,keyasint,omitzero"`
	// Echo is the At of the lookup that this answers.
	Echo time.Duration `cbor:"4,keyasint,omitzero"`
	// Compare asks for the vouchers' records that the sender lacks.
	Compare *comparison `cbor:"5,keyasint,omitempty"`
}

// maxRecords keeps a message to about a datagram.
const maxRecords = 8

func (d *Directory) signed(l Location) []byte {
	return wire.Message(wire.Scope{Log: d.cfg.Log}, "path/location/1", l)
}

func (d *Directory) verify(r *record) error {
	if len(r.Addrs) > MaxAddrs || len(r.Homes) > MaxHomes || len(r.Borders) > MaxBorders {
		return fmt.Errorf("%w: too many addresses", wire.ErrOversized)
	}
	if err := CheckAddrs(r.Advertised); err != nil {
		return err
	}
	if !d.cfg.Verify(wire.Claim{Key: r.Key, Message: d.signed(r.Location), Sig: r.Sig}) {
		return wire.ErrForged
	}
	return nil
}

func (d *Directory) tell(to wire.Key, way Way, message records) {
	d.Out.Messages = append(d.Out.Messages, Message{To: to, Channel: packet.Records, Body: wire.Encode(message), Way: way})
}

// sendRecords packs records into messages that need no splitting.
func (d *Directory) sendRecords(to wire.Key, list []record, echo time.Duration) {
	for len(list) > 0 {
		n, size := 1, len(wire.Encode(list[0]))
		for ; n < min(len(list), maxRecords); n++ {
			size += len(wire.Encode(list[n]))
			if size > packet.SafeSize-2*packet.Overhead {
				break
			}
		}
		d.tell(to, ByRoute, records{List: list[:n], Echo: echo})
		list = list[n:]
	}
}

// ReceiveRecords takes a message on packet.Records.
func (d *Directory) ReceiveRecords(from wire.Key, body []byte) error {
	message, err := wire.Decode[records](body)
	if err != nil {
		return err
	}
	if len(message.List) > maxRecords {
		return wire.ErrOversized
	}
	if d.vouches(from) {
		d.delay.measure(from, message.Echo, d.now)
	}
	if message.Compare != nil {
		d.sendRecords(from, d.beyond(message.Compare), 0)
		d.fetchPassedOver(from, message.Compare)
	}
	for _, r := range message.List {
		if err := d.take(from, &r, !message.Publish && message.Echo == 0); err != nil {
			return err
		}
	}
	if message.Held != 0 {
		d.acknowledged(from, message.Held)
	}
	switch held := d.get(from).record; {
	case !message.Publish || held == nil:
	case slices.ContainsFunc(message.List, func(r record) bool { return r.Sig == held.Sig }):
		d.tell(from, Accept, records{Held: held.Seq})
	default:
		d.tell(from, Back, records{List: []record{*held}})
	}
	return nil
}

// take is told whether the sender has passed the record on as news.
func (d *Directory) take(from wire.Key, r *record, passedOn bool) error {
	if r.Key == d.cfg.Key {
		return d.takeOwn(r)
	}
	old, voucher, wasOpen := d.get(r.Key).record, d.vouches(r.Key), d.Open(r.Key)
	wanted := voucher || d.passedOver(r.Key) || r.Key == from || d.entries[r.Key] != nil
	if !wanted || old != nil && r.Seq <= old.Seq {
		return nil
	}
	if err := d.verify(r); err != nil {
		return err
	}
	wasServer := d.isServer(r.Key)
	d.entry(r.Key).record = r
	d.SetOpen(r.Key, r.Open)
	d.Out.Learned = append(d.Out.Learned, r.Key)
	newVoucher := voucher && old == nil
	d.Out.Changed = d.Out.Changed || newVoucher && d.isNews(r) || d.isServer(r.Key) != wasServer
	d.unsaved = d.unsaved || voucher || r.Key == from
	if d.passedOver(r.Key) {
		d.notePassedOver(r.Key)
	}
	restarted := old != nil && old.Run != r.Run
	// A hub that has restarted may have lost the records that it held, and their devices hear of that this way.
	if spreads := passedOn || restarted && r.Open; voucher && (spreads || d.isNews(r) || d.isNews(old)) {
		d.passOn(news{key: r.Key, from: from, ofHub: r.Open || wasOpen})
	}
	// After a restart nobody hears this. A second daemon with the same key answers back.
	if restarted {
		if r.Over == old.Run && old.Over == r.Run {
			d.noteTwin(r.Key)
		}
		d.tell(r.Key, ToPublisher, records{List: []record{*r}})
	}
	if restarted || old == nil && passedOn && d.Listed(r.Key) {
		d.republish(r.Key)
	}
	return nil
}

func (d *Directory) noteTwin(key wire.Key) {
	if _, known := d.twins[key]; !known {
		d.cfg.Logger.Warn("two daemons are running with one key: remove the device, and enrol each machine with its own", "key", key.Short())
	}
	d.twins[key] = d.now
}

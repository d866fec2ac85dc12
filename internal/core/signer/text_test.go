package signer_test

import (
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/paste"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

const texted = "clinic-2-device-1"

// text returns what a device would send of a removal, as another finds it in a message.
func (w *world) text(from *chain.Ledger) []string {
	key := w.org.Key(texted)
	return paste.Tokens(strings.Join(signer.Text(from, key, chain.Bundle{Orders: from.Signed(key)}), "\n"))
}

// order returns one that some admins sign by hand, knowing all that the mesh has accepted.
func (w *world) order(keys []wire.Key, admins ...wire.Signer) (o chain.Order) {
	for _, admin := range admins {
		one := chaintest.Sign(w.org.Scope, w.mesh.Head(), admin, keys)
		o.Keys, o.Sigs = one.Keys, append(o.Sigs, one.Sigs...)
	}
	return o
}

func (w *world) read(at *chain.Ledger, lines []string) (barred bool, err error) {
	r, err := signer.ReadText(at, lines)
	for _, b := range r.Bundles {
		_, _ = at.Add(b)
	}
	return at.Barred(w.org.Key(texted)), err
}

func TestAnOrderStandsAsTextAfterASignerRetires(t *testing.T) {
	w := newWorld(t, 9, 0)
	clinic := w.mesh.Clone()
	w.approve(clinic, w.propose(1, clinic, w.remove(texted)), 2, 3, 4, 5)
	_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Append(w.org.Change(roster.Change{DropAdmins: []wire.Key{w.key(5).Public()}}))}})
	w.must(err)
	if barred, _ := w.read(w.mesh.Clone(), w.text(clinic)[1:]); barred {
		t.Fatal("a retired admin's signature counts with no dates")
	}
	if barred, err := w.read(w.mesh, w.text(clinic)); !barred {
		t.Fatalf("barred: %v, %v", barred, err)
	}
}

func TestATextShortOfTheQuorumBarsNothingAtASiteThatIsBehind(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		w := newWorldIn(t, format, 9, 0)
		clinic := w.mesh.Clone()
		w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{Quorum: new(6)}), 2, 3, 4, 5)
		w.stalled = true
		id := w.propose(1, w.mesh, w.remove(texted))
		w.approve(w.mesh, id, 2, 3, 4, 5)
		short := w.text(w.mesh)
		if barred, err := w.read(clinic, short); barred || err != nil {
			t.Fatalf("five signatures of six: barred %v, %v", barred, err)
		}
		w.approve(w.mesh, id, 6)
		if barred, err := w.read(clinic, slices.Concat(w.text(w.mesh), short)); !barred {
			t.Fatalf("six, with the earlier message quoted: %v", err)
		}
	})
}

func TestALineByAnUnknownAdminHoldsUpNoOther(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		w := newWorldIn(t, format, 9, 0)
		var lines []string
		for _, admin := range []int{1, 2, 10, 3, 4, 5} {
			lines = append(lines, signer.Short(w.org.Order([]wire.Key{w.org.Key(texted)}, w.key(admin))))
		}
		if barred, err := w.read(w.mesh, lines); !barred {
			t.Fatal(err)
		}
	})
}

// Four signed against two devices and withdrew, and a fifth completed one of the removals unawares.
func TestAnOrderOnTwoListsStandsAsTextDespiteWithdrawals(t *testing.T) {
	w := newWorld(t, 9, 0)
	clinic, both := w.mesh.Clone(), []wire.Key{w.org.Key(texted), w.org.Key("clinic-2-device-2")}
	_, err := clinic.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(both, w.org.Admins[:4]...), w.org.Order(both[:1], w.key(5))}})
	w.must(err)
	for _, admin := range w.org.Admins[:4] {
		_, err = w.mesh.Add(chain.Bundle{Withdrawals: []chain.Withdrawal{w.org.Withdrawal(admin, chain.Withdrawal{Serial: 1, Keys: both})}})
		w.must(err)
	}
	if barred, _ := w.read(w.mesh, w.text(clinic)[1:]); barred {
		t.Fatal("lines that came apart were joined with withdrawn signatures")
	}
	if barred, err := w.read(w.mesh, append(w.text(clinic), signer.Short(w.org.Order(both[1:], w.key(6))))); !barred || w.mesh.Barred(both[1]) {
		t.Fatalf("barred %v, %v", w.mesh.BarredKeys(), err)
	}
}

func TestTextsFromApartNeedTheRisenQuorumTogether(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		w := newWorldIn(t, format, 9, 0)
		clinic := w.mesh.Clone()
		w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{Quorum: new(6)}), 2, 3, 4, 5)
		var all []string
		for admin := 1; admin <= 6; admin++ {
			laptop := w.mesh.Clone()
			_, err := laptop.Add(chain.Bundle{Orders: []chain.Order{w.order([]wire.Key{w.org.Key(texted)}, w.key(admin))}})
			w.must(err)
			all = append(all, w.text(laptop)...)
			if admin == 6 {
				keys, five := []wire.Key{w.org.Key(texted)}, all[:len(all)-len(w.text(laptop))]
				for _, sixth := range []int{6, 10} { // the clinic does not know the tenth
					no := w.org.Withdrawal(w.key(sixth), chain.Withdrawal{Serial: 1, Keys: keys})
					if barred, _ := w.read(clinic.Clone(), append(slices.Clone(five), signer.Short(w.order(keys, w.key(sixth))), signer.ShortWithdrawal(no))); barred {
						t.Fatalf("admin%d's withdrawn signature made up the six", sixth)
					}
				}
			}
			if barred, _ := w.read(clinic, w.text(laptop)); barred && admin < 6 {
				t.Fatalf("%d messages barred it", admin)
			}
			if barred, err := w.read(clinic, all); barred != (admin == 6) {
				t.Fatalf("%d messages together: barred %v, %v", admin, barred, err)
			}
		}
	})
}

// mixedList has five admins sign against two devices, and a sixth against the first. It returns those, and a clinic that knows a quorum of five.
func (w *world) mixedList() (both []wire.Key, clinic *chain.Ledger) {
	clinic, both = w.mesh.Clone(), []wire.Key{w.org.Key(texted), w.org.Key("clinic-2-device-2")}
	w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{Quorum: new(6)}), 2, 3, 4, 5)
	_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(both, w.org.Admins[:5]...), w.org.Order(both[:1], w.org.Admins[5])}})
	if w.must(err); !slices.Equal(w.mesh.BarredKeys(), both[:1]) {
		w.Fatalf("the mesh bars %v", w.mesh.BarredKeys())
	}
	return both, clinic
}

func TestATextLeavesNoSignatureAgainstADeviceWithTooFew(t *testing.T) {
	w := newWorldIn(t, 3, 9, 0)
	both, clinic := w.mixedList()
	said := w.mesh.OrdersFor(both[0])
	var barred bool
	for _, admin := range w.org.Admins[:4] { // as "order --key" adds one
		orders := append(slices.Clone(said), w.org.Order(both[:1], admin))
		barred, _ = w.read(clinic, signer.Text(w.mesh, both[0], chain.Bundle{Orders: orders}))
	}
	if other, _ := clinic.Removal(both[1]); !barred || len(other.Signers) > 0 {
		t.Errorf("the stolen device is barred: %t, and the other has %d signatures against it", barred, len(other.Signers))
	}
}

func TestTextsThatFollowARejectionAddToWhatASiteInFormat2Holds(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.org = chaintest.New(chaintest.Spec{Admins: 9, Format: 2, Devices: chaintest.Clinics(4, 4), Cheap: true})
	clinic, key := w.org.Ledger(), []wire.Key{w.org.Key(texted)}
	if _, err := w.read(clinic, []string{signer.Short(w.org.Order(key, w.key(1)))}); err != nil {
		t.Fatal(err)
	}
	var lines []string
	for admin := 2; admin <= 5; admin++ {
		o, err := chain.SignOrder(w.org.Scope, w.key(admin), key, chain.Serial{Admin: w.key(9).Public(), Serial: 1})
		w.must(err)
		lines = append(lines, signer.Short(o))
	}
	if barred, err := w.read(clinic, lines[1:]); barred || err != nil {
		t.Errorf("with four signatures it is barred: %t, and the reader is told %v", barred, err)
	}
	if barred, err := w.read(clinic, lines[:1]); !barred {
		t.Errorf("four signatures are held and one is in the text: %v", err)
	}
}

func TestATextAddsNothingToARetiredAdminsSignatureAtASiteThatIsBehind(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		w := newWorldIn(t, format, 9, 0)
		keys, clinic := []wire.Key{w.org.Key(texted)}, w.mesh.Clone()
		_, err := clinic.Add(chain.Bundle{Orders: []chain.Order{w.order(keys, w.key(9))}})
		w.must(err)
		w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}}), 2, 3, 4, 5)
		var all []string
		for admin := 1; admin <= 5; admin++ {
			laptop := w.mesh.Clone()
			_, err := laptop.Add(chain.Bundle{Orders: []chain.Order{w.order(keys, w.key(admin))}})
			w.must(err)
			all = append(all, w.text(laptop)...)
			if barred, err := w.read(clinic, all); barred != (admin == 5) {
				t.Fatalf("%d serving admins and a retired one: barred %v, %v", admin, barred, err)
			}
		}
	})
}

// The clinic knows neither the tenth admin nor the quorum of six that came with them.
func TestAMixedListCompletedByAnUnknownAdminBarsOnlyItsOwnKey(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		w := newWorldIn(t, format, 9, 0)
		clinic, neighbour, both := w.mesh.Clone(), w.mesh.Clone(), []wire.Key{w.org.Key(texted), w.org.Key("clinic-2-device-2")}
		w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{AddAdmins: []roster.Admin{{Key: w.key(10).Public(), Name: "admin10"}}}), 2, 3, 4, 5)
		_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.order(both, w.org.Admins[:5]...), w.order(both[:1], w.key(10))}})
		w.must(err)
		text := w.text(w.mesh)
		if _, _ = w.read(clinic, text); format == 3 && len(clinic.Orders()) > 0 {
			t.Fatal("the clinic took signatures that it cannot use")
		}
		for admin := 1; admin <= 5; admin++ {
			text = append(text, signer.Short(w.order(both[:1], w.key(admin))))
		}
		for _, at := range []*chain.Ledger{clinic, clinic, neighbour} {
			if barred, err := w.read(at, text); !barred {
				t.Fatalf("it is not barred: %v", err)
			}
		}
		if _, _ = clinic.Add(chain.Bundle{Orders: neighbour.Orders()}); clinic.Barred(both[1]) {
			t.Fatal("five signatures of six barred the other device")
		}
	})
}

func TestTheLongestOrderCanBeReadAsText(t *testing.T) {
	w := newWorld(t, 3, 0)
	dark, keys := w.mesh.Clone(), []wire.Key{w.org.Key(texted)}
	for i := 1; i < chain.MaxOrderList; i++ {
		keys = append(keys, wire.Key{byte(i >> 16), byte(i >> 8), byte(i)})
	}
	_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.order(keys, w.key(1), w.key(2))}})
	w.must(err)
	if barred, err := w.read(dark, w.text(w.mesh)); !barred {
		t.Fatal(err)
	}
}

package chain_test

import (
	"fmt"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// A log grows to 5 of 9. Its earliest admins then sign against a device, with a date from any earlier time.
func TestFalseDatesNeverMakeAMinorityAQuorum(t *testing.T) {
	for _, founders := range []int{1, 3} {
		t.Run(fmt.Sprint(founders, " founders"), func(t *testing.T) {
			org := chaintest.New(chaintest.Spec{Admins: founders, Format: 3, Devices: chaintest.Clinics(2, 3)})
			devices := chaintest.Clinics(2, 4)
			enrol := org.Add(devices[len(devices)-1])
			org.Append(enrol)
			for n := founders; n < 9; n++ {
				org.Append(org.Change(roster.Change{AddAdmins: []roster.Admin{org.Admin(fmt.Sprint("later", n))}}))
				org.Admins = append(org.Admins, org.Signer(fmt.Sprint("later", n)))
			}
			org.Append(org.Change(roster.Change{Quorum: new(5)}))
			keys := []wire.Key{enrol.Add[0].Key}

			for position := range org.Ledger().Head().Header.Position {
				for liars := 1; liars <= 5; liars++ {
					l := org.Ledger()
					b := chain.Bundle{Orders: []chain.Order{org.Order(keys, org.Admins[:liars]...)}}
					for _, admin := range org.Admins[:liars] {
						date := l.Date(keys)
						date.Position = position
						date, err := chain.SignWithdrawal(org.Scope, admin, date)
						if err != nil {
							t.Fatal(err)
						}
						b.Withdrawals = append(b.Withdrawals, date)
					}
					_, _ = l.Add(b)
					if barred := l.Barred(keys[0]); barred != (liars == 5) {
						t.Errorf("%d signatures of 5, dated at entry %d: barred is %v", liars, position, barred)
					}
				}
			}
		})
	}
}

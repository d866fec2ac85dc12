package replica

import (
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/seal"
)

const askTheAdmins = "a whole quorum of admins signs one new change that enrols nobody, such as 'qmesh rotate', at devices that are connected to this one; " +
	"first switch on every device that may hold a newer log"

const inDoubt = "another entry may have been accepted before the restore"

// unprovenWarnings says what a restored sealer waits for.
func (v *vouching) unprovenWarnings() (warnings []string) {
	if !v.unprovenSealer() {
		return nil
	}
	d := v.doubts()
	if !v.proof.given {
		warnings = append([]string{awaitedWitnesses(v.r.ledger.Head().Vouchers())}, d.advice()...)
	} else if len(v.keeper.Recovering(v.r.now.Boot)) > 1 {
		warnings = []string{"the admins have vouched for this voucher, but other restored ones still wait; see 'qmesh status' at those"}
	}
	if !v.undecided(d) {
		return warnings
	}
	if added := v.newcomers(d); len(added) > 0 {
		names := lists.Map(added, func(m roster.Member) string { return fmt.Sprintf("%s (key %s)", m.Name, m.Key) })
		return append(warnings, inDoubt+", and a device that it adds cannot be asked; remove these by key, and enrol them afresh later: "+listSome(names))
	}
	if silent := v.keeper.Silent(); len(silent) > 0 {
		names := lists.Map(silent, v.r.ledger.Roster().Label)
		return append(warnings, inDoubt+", so every device must answer; switch on or remove each of these: "+listSome(names))
	}
	return warnings
}

func awaitedWitnesses(set chain.VoucherSet) string {
	switch len(set.Keys) {
	case 1:
		return "this is the only voucher that its restored disk knows of, so it seals nothing and grants no lease until " + askTheAdmins
	case 2:
		return "the only other voucher that this restored disk knows of may have been removed since, so it seals nothing and grants no lease until " + askTheAdmins
	}
	return fmt.Sprintf("this voucher waits to hear from %d of the others, and restored ones do not count; if too few have kept their disks, it waits until %s",
		seal.Witnesses(len(set.Keys), set.Q, set.F, true), askTheAdmins)
}

// advice says what more the admins can do, once any has answered.
func (d doubts) advice() (warnings []string) {
	if d.ledger.Frozen() {
		warnings = []string{"the log is frozen, so the change that this voucher waits for must be the thaw; see 'qmesh pending'"}
	}
	if len(d.ahead) > 0 {
		warnings = append(warnings, "these admins have seen a newer log, so connect a device that holds it, or 'qmesh import' an export of it: "+d.names(d.ahead))
	}
	switch {
	case len(d.came) == 0, len(d.absent()) == 0 && len(d.ahead) > 0:
	case !d.quorate():
		return append(warnings, "too few admins have answered this voucher; any command that signs does, even 'qmesh approve --all' with nothing to approve, "+
			"and these have yet to: "+d.names(d.absent()))
	case !d.attended():
		return append(warnings, "enough admins have answered this voucher, and it waits for them to save a change")
	case !d.exhausted():
		return append(warnings, inDoubt+"; connect a device that holds the newer log, or approve what waits, "+
			"or have more of these admins run 'qmesh approve --all': "+d.names(d.absent()))
	}
	return warnings
}

func listSome(names []string) string {
	const most = 20
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}

func (d doubts) names(admins []wire.Key) string {
	var names []string
	for _, admin := range d.admins() {
		if slices.Contains(admins, admin.Key) {
			names = append(names, admin.Name)
		}
	}
	return listSome(names)
}

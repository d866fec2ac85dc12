package wallet

import (
	"fmt"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/account"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// verdict says who removed a device. A bare rejection may be of an earlier proposal, and no longer matters here.
func verdict(told account.Removal, logged bool, needs int) []string {
	told.Rejected = nil
	names := strings.Join(told.Names(), ", ")
	status := []string{"Decided by " + names + "."}
	switch {
	case told.SignersUnknown:
		status = []string{"Your desk heard of it only from the log, which does not say who decided it."}
	case !logged && len(told.Signers) > needs: // some signed after it was decided
		status = []string{"Signed by " + names + "."}
	}
	for _, note := range told.Notes() {
		status = append(status, capital(note)+".")
	}
	return status
}

// opposition says which other admins are against an item that has yet to take effect.
func (t *Table) opposition(item signer.Item, reported bool) (status []string) {
	var withdrew []string
	if item.Order != nil {
		withdrew = lists.Without(item.Order.Withdrew, []string{t.admin})
	}
	rejected := lists.Without(item.Against, append([]string{t.admin}, withdrew...))
	say := func(admins []string, now, before string) {
		if reported { // rejecting closes a device's reports, so these came afterwards
			now = "Before this report, " + before
		}
		if len(admins) > 0 {
			status = append(status, fmt.Sprintf(now, strings.Join(admins, ", ")))
		}
	}
	say(withdrew, "Signed and withdrawn by %s.", "%s approved removing it, and took that back.")
	say(rejected, "Rejected by %s.", "%s rejected removing it.")
	return status
}

// closer names the devices in an item whose removal has more signatures than the card counts, so that a tap may be the last.
func (t *Table) closer(c roster.Change, counted int) (status []string) {
	const most = 5
	for _, key := range c.Remove {
		if r, _ := t.ledger.Removal(key); len(r.Signers) <= counted || t.ledger.Barred(key) {
			continue
		}
		if len(status) == most {
			return append(status, "More of its devices have signatures of their own.")
		}
		told := account.Now(t.ledger, key)
		status = append(status, fmt.Sprintf("The removal of %s by itself: %s", told.Device, signedBy(told.Names(), t.ledger.Roster().Authority().K)))
	}
	return status
}

func progress(item signer.Item, card Card, signers []string) (status []string) {
	say := func(format string, args ...any) { status = append(status, fmt.Sprintf(format, args...)) }
	switch {
	case item.Stage == signer.Saved:
		say("Enough admins have approved it. It takes effect once most of the clinics' gateways can reach each other.")
	case item.Seating:
		say("The admins have decided this already. %d of the %d that it needs have signed it into the log.", min(len(item.Voted), card.Needs), card.Needs)
	case len(signers) >= card.Needs && !item.Reseat:
		say("Approved by %s.", strings.Join(signers, ", "))
	case len(signers) == 0:
		say("No approval of it counts at present. It needs %d.", card.Needs)
	default:
		say("%s", signedBy(signers, card.Needs))
	}
	if item.Holdup != "" {
		say("%s", item.Holdup)
	} else if held := len(signers) >= card.Needs && item.Stage != signer.Saved; held || item.Reseat {
		status = append(status, lists.Filter(item.Notes, func(note string) bool {
			return !strings.Contains(note, "'qmesh ") && !strings.HasPrefix(note, "Rejected by")
		})...)
	}
	if len(item.Suspended) > 0 {
		say("%s", suspendedBy(item.SuspendedBy, item.Suspended))
	}
	return status
}

func signedBy(admins []string, needs int) string {
	if len(admins) > needs {
		return "Signed by " + strings.Join(admins, ", ") + "."
	}
	return fmt.Sprintf("Signed by %d of the %d admins that it needs: %s.", len(admins), needs, strings.Join(admins, ", "))
}

func suspendedBy(admins, devices []string) string {
	return fmt.Sprintf("Suspended by the approval of %s, until the admins decide or that is taken back: %s.", strings.Join(admins, ", "), strings.Join(devices, ", "))
}

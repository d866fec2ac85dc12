package incident

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// Every record that exists is checked against these words, so to change one, add a version.

func when(t time.Time) string {
	if t.IsZero() {
		return "not stated"
	}
	return t.Format("2006-01-02 15:04:05.000")
}

// quoted keeps a reason on its line, by rules that no new version of Unicode changes.
func quoted(reason string) string {
	if reason == "" {
		return "none given"
	}
	var out strings.Builder
	for _, r := range reason {
		control := r < ' ' || 0x7f <= r && r < 0xa0
		reorders := 0x2028 <= r && r <= 0x202e || 0x2066 <= r && r <= 0x2069
		if control || reorders {
			out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			out.WriteRune(r)
		}
	}
	return `"` + out.String() + `"`
}

// Outcome says in a sentence how far the removal is proved to have reached.
func (a *Account) Outcome() string {
	if a.Complete {
		return fmt.Sprintf("%s is cut off at every device that was a member then and still is: %d of %[2]d.", a.Device, len(a.Receipts))
	}
	return fmt.Sprintf("INCOMPLETE: %s is cut off at %d of %d devices, and the rest have given no receipt.", a.Device, len(a.Receipts), len(a.Receipts)+len(a.Missing))
}

// Text is the account for an auditor to read.
func (a *Account) Text() string {
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	line := func(format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\n", args...) } // a Builder takes anything
	line("Record of the removal of %s\n\n%s\n", a.Device, a.Outcome())
	line("device's key\t%s", a.Key)
	if a.Owner != "" {
		line("owner\t%s", quoted(a.Owner))
	} else if a.HeirsOwner != "" {
		line("owner of its replacement\t%s", quoted(a.HeirsOwner))
	}
	line("log\t%s", a.Log)
	line("gathered\t%s by %s, at entry %d of the log", when(a.Time), a.Gatherer, a.Position)
	line("\nTimes are in UTC, each by the clock of whoever signed it.")
	line("To check this file, offline: qmesh receipts verify FILE --log ID, with the id of your own log.")

	line("\nReports\n")
	for _, r := range a.Reports {
		said := quoted(r.Reason)
		if r.DismissedBy != "" {
			said += ", which " + r.DismissedBy + " dismissed"
		}
		line("%s\tfrom %s\t%s", when(r.Time), r.Reporter, said)
	}
	if len(a.Reports) == 0 {
		line("%s holds none.", a.Gatherer)
	}

	a.listSuspensions(line)

	line("\nDecision\n")
	if a.Delegate != "" {
		line("asked for\tby the delegate %s, for whom the admins' agents sign without asking them", a.Delegate)
	}
	line("reason\t%s", quoted(a.Reason))
	line("proposed\t%s", when(a.Proposed))
	if a.Entry == 0 {
		line("logged\tnot yet, but the order is complete")
	} else {
		line("logged\tas entry %d", a.Entry)
	}
	a.listOpponents(line)
	if a.SignersUnknown {
		line("decided\tby a quorum, whose signatures %s did not see; a voucher that was connected then may have", a.Gatherer)
	} else {
		line("\nADMIN\tKEY\tSIGNED")
	}
	for _, s := range a.Signers {
		line("%s\t%s\t%s", s.Admin, s.Key.Short(), strings.TrimSuffix(when(s.Time), ".000")) // a vote gives only the second
	}

	line("\nReceipts\n")
	line("Each device signed that it holds the order on its disk. A gateway answers for its phones.\n")
	line("SITE\tDEVICE\tCUT IT OFF BY\tLAST ACCEPTED A PACKET FROM IT")
	for _, r := range slices.Concat(a.Receipts, a.Former) {
		line("%s\t%s\t%s\t%s", r.Site, r.Device, when(r.Barred), a.lastPacket(r))
	}
	if a.listOthers(line); a.Reach != nil {
		a.Reach.list(line)
	}
	_ = w.Flush()
	return out.String()
}

func (a *Account) listSuspensions(line func(format string, args ...any)) {
	if len(a.Suspensions) > 0 {
		line("\nSuspensions, as %s saw them\n", a.Gatherer)
		line("FROM\tUNTIL\tBY\tREASON\tTHEN")
	}
	for _, s := range a.Suspensions {
		then := string(s.End)
		if len(s.Withdrew) > 0 {
			then += "; withdrawn by " + strings.Join(s.Withdrew, ", ")
		}
		if len(s.Rejected) > 0 {
			then += "; rejected by " + strings.Join(s.Rejected, ", ")
		}
		line("%s\t%s\t%s\t%s\t%s", when(s.From.Time()), when(s.Until.Time()), strings.Join(s.By, ", "), quoted(s.Reason), then)
	}
}

func (a *Account) listOpponents(line func(format string, args ...any)) {
	if len(a.Withdrew) > 0 {
		line("withdrawn\tby %s, who had signed", strings.Join(a.Withdrew, ", "))
	}
	if len(a.TooLate) > 0 {
		line("too late\tthe order was completed with the signatures of %s, and stands", strings.Join(a.TooLate, ", "))
	}
	if len(a.Rejected) > 0 {
		line("rejected\tby %s", strings.Join(a.Rejected, ", "))
	}
}

func (a *Account) lastPacket(r Receipt) string {
	switch {
	case r.OrLater && a.version >= 8:
		return when(r.LastPacket) + " or later, but not since " + when(r.Started)
	case !r.LastPacket.IsZero() || r.Started.IsZero():
		return when(r.LastPacket)
	case a.Reach == nil:
		return "not since it started, at " + when(r.Started)
	}
	return "not since " + when(r.Started)
}

func (a *Account) listOthers(line func(format string, args ...any)) {
	leases := "Their leases have no known end"
	if !a.LeasesEnd.IsZero() {
		leases = fmt.Sprintf("%s reckons that, unless they have heard, their leases end by %s", a.Gatherer, when(a.LeasesEnd))
	}
	for _, list := range []struct {
		title string
		names []string
	}{
		{"These gave no receipt. " + leases, a.Missing},
		{"These were added afterwards, so they never knew the key as a member's", a.Joined},
		{"These were removed with it or afterwards", a.Left},
	} {
		if len(list.names) > 0 {
			line("\n%s:\n\n%s", list.title, strings.Join(list.names, "\n"))
		}
	}
}

package signer

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// A Line is one part of a change in plain words, with the devices and admins that it names.
type Line struct {
	Text string
	Keys []wire.Key
}

// Describe is the text of Lines, and then the proposer's reason.
func Describe(r *roster.Roster, c *roster.Change) []string {
	lines := Lines(r, c)
	text := make([]string, len(lines))
	for i := range lines {
		text[i] = lines[i].Text
	}
	if c.Reason != "" {
		text = append(text, "reason: "+c.ShownReason())
	}
	return text
}

// asDifference turns lists of rules into what they would change after r, unless r is from after c.
func asDifference(r *roster.Roster, c roster.Change) *roster.Change {
	diff := r.Difference(c)
	for i := range diff.Networks {
		if !diff.Networks[i].EditsRules() {
			diff.Networks[i] = c.Networks[i]
		}
	}
	return &diff
}

// DescribeNote says what became of part of a change that did not take effect as written.
func DescribeNote(r *roster.Roster, note roster.Note) []Line {
	verdict := fmt.Sprintf("not done as written (%s)", note.Reason)
	switch note.Reason {
	case roster.ErrOverruled:
		verdict = "not done, as a concurrent change is stricter"
	case roster.ErrCancelled:
		return []Line{{Text: "none of this was done, as a later change in the entry cancels it"}}
	case roster.ErrOverrules:
		verdict = "cancel part of a concurrent change"
	}
	if reflect.ValueOf(note.Part).IsZero() {
		return []Line{{Text: verdict + ": a part that is not recorded"}}
	}
	lines := describe(describer{r: r, admins: r.Authority(), logged: true}, &note.Part)
	for i := range lines {
		lines[i].Text = verdict + ": " + lines[i].Text
	}
	return lines
}

// Explain gives a reason to a removal that no entry holds yet. It reports whether the item then has that reason.
func (i *Item) Explain(reason string) bool {
	if c := i.Change(); i.orderOnly && c.Reason == "" {
		c.Reason = reason
		i.changes, i.Details = []roster.Change{c}, append(slices.Clip(i.Details), "reason: "+c.ShownReason())
	}
	return i.Change().Reason == reason
}

// Hash returns the whole of the item's id.
func (i Item) Hash() wire.Hash { return i.id }

// Lines says everything that c does, a line for each part, with the key behind each name.
// It takes the names of keys from r, which may be from before or after c.
// Names come from the proposer, so escape the lines before showing them.
func Lines(r *roster.Roster, c *roster.Change) []Line {
	return describe(describer{r: r, admins: r.Authority()}, c)
}

func describe(d describer, c *roster.Change) []Line {
	r := d.r
	d.added = map[wire.Key]string{}
	for _, m := range c.Add {
		d.added[m.Key] = m.Name
	}
	if c.Format != 0 {
		d.say("switch the log to format %d for good, after which a device that cannot read it stops renewing its lease", c.Format)
	}
	for _, edit := range c.Networks {
		d.network(edit)
	}
	tunnels := 0
	for _, key := range c.Remove {
		if c.Format != 0 && r.Name(key) == "" {
			tunnels++
		} else {
			d.say("remove %s for good", d.device(key))
		}
	}
	if tunnels > 0 {
		d.say("bar the WireGuard keys of devices that were removed in format 1: %d", tunnels)
	}
	for _, m := range c.Add {
		d.add(m, c.Replaced(m.Key))
	}
	for _, edit := range c.Edit {
		d.edit(edit)
	}
	d.authority(c)
	d.hubs(c)
	d.delegation(c)
	if q := c.Quarantine; q != nil && q.On() {
		d.say("let the signatures of %d of the admins suspend a device tagged %s while its removal waits, at most %d at once for each admin",
			q.Signatures, strings.Join(q.Tags, " or "), q.Most)
	} else if q != nil {
		d.say("turn the quarantine off, so that only a quorum cuts a device off")
	}
	if c.Panel != nil && len(*c.Panel) > 0 {
		d.say("give the work of the panel and the health reports to %s", strings.Join(lists.Map(*c.Panel, d.device), ", "))
	} else if c.Panel != nil {
		d.say("let the mesh choose the hubs for the panel and the health reports")
	}
	if c.Suffix != "" {
		d.say("end device names with .%s", c.Suffix)
	}
	if rotates(c) {
		d.say("make a fresh group secret")
	}
	for _, id := range c.Follows {
		d.say("override change %s where the two differ", id.Short())
	}
	if len(c.Revives) > 0 {
		d.say("make up for change %s, which was saved earlier", c.Revives[0].Short())
	}
	if c.Cancels != (wire.Hash{}) {
		d.say("cancel change %s, which its signers withdrew", c.Cancels.Short())
	}
	if d.lines == nil {
		d.say("change nothing")
	}
	return d.lines
}

// Summary is Describe in one line.
func Summary(r *roster.Roster, c *roster.Change) string { return summarise(Describe(r, c)) }

// summarise counts what it leaves out, of which a reason is no part.
func summarise(lines []string) string {
	parts := lists.Filter(lines, func(line string) bool { return !strings.HasPrefix(line, "reason: ") })
	switch {
	case len(parts) > 3:
		lines = []string{parts[0], parts[1], fmt.Sprintf("and %d more", len(parts)-2)}
	case len(lines) > 3:
		lines = parts
	}
	return strings.Join(lines, "; ")
}

type describer struct {
	r      *roster.Roster
	admins *roster.Authority
	added  map[wire.Key]string
	// logged is set for a change in the history, whose lines must not depend on the networks that r has.
	logged bool
	lines  []Line
	// named holds the keys that the next line names.
	named []wire.Key
}

// say ends a line with the keys that it names and does not show.
func (d *describer) say(format string, args ...any) {
	line := Line{Text: fmt.Sprintf(format, args...), Keys: d.named}
	var unshown []string
	for _, key := range d.named {
		if short := key.Short(); !strings.Contains(line.Text, "key "+short) {
			unshown = append(unshown, "key "+short)
		}
	}
	if unshown != nil {
		line.Text += " (" + strings.Join(unshown, ", ") + ")"
	}
	d.lines, d.named = append(d.lines, line), nil
}

// key notes that the next line names a key, and returns its start.
func (d *describer) key(key wire.Key) string {
	d.named = append(d.named, key)
	return key.Short()
}

func (d *describer) device(key wire.Key) string {
	d.key(key)
	if _, member := d.r.Member(key); !member && d.added[key] != "" {
		return d.added[key]
	}
	return DeviceName(d.r, key)
}

func (d *describer) admin(key wire.Key) string {
	d.key(key)
	return AdminName(d.admins, key)
}

func (d *describer) rule(rule roster.Rule) string {
	for _, key := range []wire.Key{rule.From.Device, rule.To.Device} {
		if key != (wire.Key{}) {
			d.key(key)
		}
	}
	text := policy.FormatRule(d.r, rule)
	if d.logged && rule.Pattern != "" {
		text = fmt.Sprintf("%s, where %s is only %s", policy.FormatLogged(d.r, rule), rule.Pattern, strings.Join(rule.Among, ", "))
	}
	for _, key := range []wire.Key{rule.From.Device, rule.To.Device} {
		if gone, ok := d.r.RemovedDevice(key); ok && gone.Name != "" { // the line's keys tell it from a namesake
			text = strings.ReplaceAll(text, "device:"+key.Short(), "device:"+gone.Name)
		}
	}
	return text
}

// DeviceName returns the name of a member or a removed device, or else says which key it has.
func DeviceName(r *roster.Roster, key wire.Key) string {
	return cmp.Or(r.Name(key), "the device with key "+key.Short())
}

func (d *describer) network(edit roster.NetworkEdit) {
	where := "network " + edit.Name
	if edit.Name == "" {
		where = "networks with no range of their own"
	}
	if edit.Range.IsValid() {
		d.say("give new devices in %s addresses from %s", where, edit.Range)
	}
	for _, rule := range edit.Revoke {
		d.say("stop allowing into %s: %s", edit.Name, d.rule(rule))
	}
	for _, rule := range edit.Allow {
		d.say("allow into %s: %s", edit.Name, d.rule(rule))
	}
	switch {
	case edit.Open, edit.Rules != nil && len(*edit.Rules) == 0:
		d.say("clear the rules of %s, so that its members reach each other freely", where)
	case edit.Only:
		d.say("allow nothing else into %s", edit.Name)
	case edit.EditsRules():
	case edit.Rules == nil && !edit.Range.IsValid() && edit.Name != "":
		d.say("create %s", where)
		if roster.ReleasesASuffix(edit.Name) {
			d.say("so let queries for names under that former suffix leave unencrypted")
		} else if roster.RecordsASuffix(edit.Name) {
			d.say("so have devices that are added later guard that former suffix too")
		}
	case edit.Rules == nil:
	default:
		d.say("replace the rules of %s", where)
		for _, rule := range *edit.Rules {
			d.say("allow into %s: %s", edit.Name, d.rule(rule))
		}
	}
}

func (d *describer) add(m roster.Member, replaces wire.Key) {
	line := addition(m.Name, d.key(m.Key))
	if len(m.Networks) > 0 {
		line += " to " + list(m.Networks)
	}
	if replaces != (wire.Key{}) {
		line += fmt.Sprintf(" in place of %s, with its networks, tags, rules, routes and phones", d.device(replaces))
	}
	if m.Phone() {
		line += fmt.Sprintf(", as a WireGuard phone behind %s (key %s)", d.device(m.Via), m.Via.Short())
	}
	if len(m.Tags) > 0 {
		line += ", tagged " + list(m.Tags)
	}
	if len(m.Routes) > 0 {
		line += ", routing " + list(m.Routes)
	}
	if m.Expires != 0 {
		line += ", until " + m.Expires.String()
	}
	if m.Owner != "" {
		line += fmt.Sprintf(", owned by %.*q", roster.MaxOwner, m.Owner)
	}
	d.say("%s", line)
}

func (d *describer) edit(e roster.MemberEdit) {
	if e.Closes() {
		e.AddRoutes = nil
	}
	if p := e.Standby; p != nil && len(e.AddRoutes) > 0 {
		d.say("make %s the standby of %s, for %s and its phones, at the shared address %s", d.device(e.Key), d.device(p.Gateway), list(e.AddRoutes), list(p.Shared))
		e.AddRoutes = nil
	}
	for _, part := range []struct{ format, values string }{
		{"take %s out of %s", list(e.Leave)},
		{"put %s in %s", list(e.Join)},
		{"untag %s as %s", list(e.Untag)},
		{"tag %s as %s", list(e.Tag)},
		{"stop routing %[2]s through %[1]s", list(e.DropRoutes)},
		{"route %[2]s through %[1]s", list(e.AddRoutes)},
	} {
		if part.values != "" {
			d.say(part.format, d.device(e.Key), part.values)
		}
	}
	if e.Via != (wire.Key{}) {
		d.say("move %s behind %s", d.device(e.Key), d.device(e.Via))
	}
	if e.Owner != nil && *e.Owner == "" {
		d.say("record no owner for %s", d.device(e.Key))
	} else if e.Owner != nil {
		d.say("record %.*q as the owner of %s", roster.MaxOwner, *e.Owner, d.device(e.Key))
	}
	if e.Expires >= roster.Never {
		d.say("give %s access with no end", d.device(e.Key))
	} else if e.Expires != 0 {
		d.say("give %s access until %s, and no longer", d.device(e.Key), e.Expires)
	}
}

func (d *describer) authority(c *roster.Change) {
	for _, key := range c.AddVouchers {
		d.say("make %s a voucher", d.device(key))
	}
	for _, key := range c.DropVouchers {
		d.say("retire %s as a voucher", d.device(key))
	}
	for _, key := range c.DropAdmins {
		d.say("retire admin %s", d.admin(key))
	}
	for _, admin := range c.AddAdmins {
		d.say("make %s (key %s) an admin", admin.Name, d.key(admin.Key))
	}
	if c.Seat {
		d.seat()
	}
	if len(c.KeepOpen) > 0 {
		d.say("let today's quorum go on removing devices until every site knows of this, since some may be cut off")
	}
	for _, r := range c.Releases {
		d.say("never let the signature of %s suspend %s again, since a quorum has rejected it", d.admin(r.Signer), d.device(r.Device))
	}
	if c.Close {
		d.say("close the former admins' authority: only the admins of entry %d and later can then remove a device, also at a site that is cut off", c.Base)
	}
	for _, desk := range c.Desks {
		d.say("let key %s approve from a phone, on a page served by %s under %s", desk.Admin.Short(), d.device(desk.Device), cmp.Or(desk.Domain, "localhost"))
	}
	d.threshold(c.Quorum, "need %d admins for a change", "need a majority of the admins for a change")
	d.threshold(c.M, "need %d vouchers for a lease", "need the default number of vouchers for a lease")
	if c.Lease != 0 {
		d.say("make leases last %s", c.Lease)
	}
}

func (d *describer) seat() {
	var who []string
	for _, admin := range d.admins.Incoming {
		who = append(who, fmt.Sprintf("%s (key %s)", admin.Name, d.key(admin.Key)))
	}
	if who == nil {
		d.say("seat any successors of retired admins, and lower any quorum that new admins raised")
		return
	}
	d.say("seat the successors of the retired admins: %s", strings.Join(who, " "))
}

func (d *describer) threshold(n *int, format, automatic string) {
	if n != nil && *n == 0 {
		d.say("%s", automatic)
	} else if n != nil {
		d.say(format, *n)
	}
}

// AdminName returns an admin's name, or the start of the key if it is not one of a's.
func AdminName(a *roster.Authority, key wire.Key) string { return account.AdminName(a, key) }

func adminNames(a *roster.Authority, keys []wire.Key) []string {
	names := make([]string, len(keys))
	for i, key := range keys {
		names[i] = AdminName(a, key)
	}
	slices.Sort(names)
	return names
}

func list[T any](items []T) string {
	words := make([]string, len(items))
	for i, item := range items {
		words[i] = fmt.Sprint(item)
	}
	return strings.Join(words, ", ")
}

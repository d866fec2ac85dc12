package desks

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkPhone times the two taps of an approval: from the link to the change, and from the button to the signature at the desk.
func BenchmarkPhone(b *testing.B) {
	for _, members := range []int{140, 9800} {
		b.Run(fmt.Sprint(members, " members"), func(b *testing.B) {
			d := startDesks(b, fmt.Sprintf(`{seed: 61, admins: 3, lease: 48h, devices: [{on: "spare*", off: true}],
				sites: [{name: clinic, count: 4, devices: 2}, {name: spare, count: %d, devices: 70, no_gateway: true}]}`, members/70))
			p := d.pair("admin4", "clinic2-1", d.site("approve.admin4.test"), "")
			d.enrol(p, "admin4")
			timeTaps(b, d, p, "spare1-")
		})
	}
}

// BenchmarkPhoneBehindAQueue times the same for a removal while 300 other changes wait.
func BenchmarkPhoneBehindAQueue(b *testing.B) {
	d := startDesks(b, `{seed: 60, admins: 3, lease: 48h, sites: [{name: clinic, count: 4, devices: 8}]}`)
	p := d.pair("admin4", "clinic2-1", d.site("approve.admin4.test"), "")
	d.enrol(p, "admin4")
	for i := range 300 {
		d.Sign("admin1", "clinic2-1", "edit", fmt.Sprintf("clinic%d-%d", 1+i%4, 1+i%5), "--tag", fmt.Sprint("t", i))
	}
	timeTaps(b, d, p, "clinic3-")
}

func timeTaps(b *testing.B, d labDesks, p *phone, prefix string) {
	var shown, signed time.Duration
	removals := 0
	for b.Loop() {
		removals++
		id := d.Sign("admin1", "clinic2-1", "remove", fmt.Sprint(prefix, removals))
		began := time.Now()
		p.open(p.url + "/#id=" + id)
		p.See("Approve the removal", id)
		tapped := time.Now()
		p.Click("Approve the removal")
		p.See("You approved it.")
		shown, signed = shown+tapped.Sub(began), signed+time.Since(tapped)
		d.Sign("admin2", "clinic2-1", "approve", id)
	}
	b.ReportMetric(shown.Seconds()/float64(removals), "s-to-show")
	b.ReportMetric(signed.Seconds()/float64(removals), "s-to-sign")
}

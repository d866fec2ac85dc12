package desks

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkPhone times the two taps of an approval: from the link to the change, and from the button to the signature at the desk.
func BenchmarkPhone(b *testing.B) {
	for _, members := range []int{140, 9800} {
		eachKey(b, fmt.Sprint(members, " members"), fmt.Sprintf(`{seed: 61, admins: 3, lease: 48h, devices: [{on: "spare*", off: true}],
			sites: [{name: clinic, count: 4, devices: 2}, {name: spare, count: %d, devices: 70, no_gateway: true}]}`, members/70),
			func(b *testing.B, d labDesks, p *phone) { timeTaps(b, d, p, "spare1-") })
	}
}

// BenchmarkPhoneBehindAQueue times the same for a removal while 300 other changes wait.
func BenchmarkPhoneBehindAQueue(b *testing.B) {
	eachKey(b, "300 changes", `{seed: 60, admins: 3, lease: 48h, sites: [{name: clinic, count: 4, devices: 8}]}`, func(b *testing.B, d labDesks, p *phone) {
		for i := range 300 {
			d.Sign("admin1", "clinic2-1", "edit", fmt.Sprintf("clinic%d-%d", 1+i%4, 1+i%5), "--tag", fmt.Sprint("t", i))
		}
		timeTaps(b, d, p, "clinic3-")
	})
}

// eachKey runs a benchmark with admin4's key in the browser, and again with it at an agent.
func eachKey(b *testing.B, name, org string, run func(*testing.B, labDesks, *phone)) {
	b.Run(name+"/browser", func(b *testing.B) {
		d, p := openPage(b, org)
		run(b, d, p)
	})
	b.Run(name+"/agent", func(b *testing.B) {
		a, p := openAgentsPageIn(b, org, time.Second)
		run(b, a.labDesks, p)
	})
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

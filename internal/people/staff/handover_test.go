package staff

import "testing"

func TestADeviceWhoseHandoverLapsedWaitsForAPerson(t *testing.T) {
	works, left := listOf("ann", "bob"), listOf("-ann", "bob")
	after := func(h Handover, meanwhile List) *world {
		w := newWorld(t, "ann")
		w.want(works)
		w.beyond = h
		w.run(meanwhile)
		w.beyond = nil
		return w
	}
	for _, meanwhile := range []List{works, left} {
		w := after(Handover{"bob", true}, meanwhile)
		w.want(left, "ann: left-or-handed-over")
		w.now = w.now.Add(2 * handoverTakes)
		p := w.want(left, "ann: left-or-handed-over")
		p.Settle()
		w.memory = p.Memory
		w.want(left, "ann: left")
	}
	after(Handover{"bob", false}, left).want(left, "ann: left") // the admins have rejected it

	w := after(Handover{"bob", true}, works)
	w.now = w.now.Add(2 * handoverTakes)
	w.want(left, "ann: left")
}

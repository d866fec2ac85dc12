package desks

import (
	"fmt"
	"testing"
)

// The desk checks more than eight cards in the background.
func TestThePageOffersATheftAndThenAllOfALongerQueue(t *testing.T) {
	d, p := openPage(t, deskOrg)
	var last string
	for i := range 12 {
		last = d.Sign("admin1", atDesk, "edit", "clinic3-1", "--tag", fmt.Sprint("t", i))
	}
	theft := d.Sign("admin1", atDesk, "remove", "clinic3-2")
	p.See("Remove clinic3-2", last)
	p.Click("Approve the removal")
	d.counts(theft, true)
	p.Miss("Your desk is checking")
	p.open(p.url + "/#id=" + last)
	p.See("t11")
	p.Click("Approve")
	d.counts(last, true)
}

package links

import (
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

func TestMembersTakeTurnsAtAHubWithNoMemoryForAllTheirLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, most = 8, 2
		l := newLAN(t, size)
		hub := l.hosts[0]
		hub.stop()
		hub.mostGuests = most
		hub.note(func() { hub.ups = 0 })
		hub.start()
		served := map[wire.Key]bool{}
		for range 10 * 60 {
			time.Sleep(time.Second)
			synctest.Wait()
			if n := lists.Count(hub.allLinks(), func(l *link) bool { return !l.dialled }); n > most {
				t.Fatalf("the hub has taken %d links", n)
			}
			for _, peer := range hub.Peers() {
				served[peer] = true
			}
		}
		var ups int
		if hub.note(func() { ups = hub.ups }); len(served) != size-1 || ups > size+11*most {
			t.Errorf("in ten minutes, %d of %d members have had a link, in %d handshakes", len(served), size-1, ups)
		}
	})
}

package notify

import (
	"testing"
	"time"

	"qmesh/internal/core/view"
)

func TestADarkSiteIsRepeatedUntilItIsBack(t *testing.T) {
	simulate(t, "https://hook.example/secret", func(t *testing.T, n *Notifier, s *server) {
		n.Tell(view.Event{Kind: view.SiteDark, Site: "c", ID: "dark"})
		time.Sleep(8 * time.Hour)
		n.Tell(view.Event{Kind: view.SiteBack, Site: "c"})
		time.Sleep(72 * time.Hour)
		s.want(t, "dark", 0, time.Hour, 3*time.Hour, 7*time.Hour)
	})
}

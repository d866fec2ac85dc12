package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/device/api"
	"qmesh/internal/people/staffpage"
)

func (a *app) pageCommand() *cobra.Command {
	var onlyPrint bool
	var idle time.Duration
	cmd := &cobra.Command{
		Use:   "page",
		Short: "Open the page for staff, as the computer's menu does",
		Long: `Opens a page in the browser that says whether this computer is connected, reports
a lost device, and takes a removal from a text message. Any user of a Linux or
Windows computer can run it. It prints the page's link, which works only on this
computer, and ends a while after the page is closed.`,
		Example: "  qmesh page",
		Args:    operands(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !hasPage {
				return withNext(errors.New("the page is only for Linux and Windows"), "use 'qmesh status', 'qmesh report' and 'qmesh import'")
			} else if idle <= 0 {
				return usagef("--idle must be more than 0")
			}
			l, err := listenHTTP(cmd.Context(), "127.0.0.1:0")
			if err != nil {
				return err
			}
			token, unused := rand.Text(), time.NewTimer(idle)
			defer serveHTTP(l, staffpage.Handler(api.Visit(a.state), token, func() { unused.Reset(idle) }))()
			link := fmt.Sprintf("http://%s/#token=%s", l.Addr(), token)
			if a.printf("%s", link); !onlyPrint {
				go func() { // a browser that was not running may keep the opener until it is closed
					if err := openInBrowser(link); err != nil {
						a.notef("No browser opened (%v), so open that link yourself.", err)
					}
				}()
			}
			select {
			case <-cmd.Context().Done():
			case <-unused.C:
			case <-replacing():
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&onlyPrint, "no-browser", false, "only print the link")
	cmd.Flags().DurationVar(&idle, "idle", 10*time.Minute, "end once no page has been open for this `TIME`")
	return cmd
}

package cli

import (
	"github.com/spf13/cobra"

	"qmesh/internal/people/desk"
	"qmesh/internal/people/passkey"
)

func (a *app) pairCommand() *cobra.Command {
	var keyFile, address string
	cmd := &cobra.Command{
		Use:   "pair --key FILE --url ADDRESS",
		Short: "Shut out your agent's passkey, and print a link that pairs another",
		Long: `Print the link with which a phone pairs its passkey with your agent. Any earlier
passkey stops working at once, whether or not the agent runs. The log does not change.`,
		Example: "  sudo qmesh agent pair --key /root/admin3.key --url https://approve.example.org",
		Args:    operands(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			site, err := desk.NewSite(address)
			if err != nil {
				return withNext(err, "check --url")
			}
			key, err := a.openKey(cmd.Context(), keyFile)
			if err != nil {
				return err
			}
			file := passkey.File{KeyFile: keyFile, Admin: key.Public()}
			link, err := file.Invite(site.URL)
			if err != nil {
				return err
			}
			if admin := desk.Admin(a.state); admin != "" {
				a.notef("WARNING: a browser still holds a key of %s. If its phone is lost, also run the desk's command with --new-browser.", admin)
			}
			return a.showInvitation(file, link)
		},
	}
	keyFlag(cmd, &keyFile)
	cmd.Flags().StringVar(&address, "url", "", "the `ADDRESS` of your desk's page")
	require(cmd, "key")
	require(cmd, "url")
	return cmd
}

func (a *app) showInvitation(file passkey.File, link string) error {
	a.printf("%s", link)
	a.notef("Open that link on the admin's phone, and nowhere else. It works once, for an hour. The page must then name the key %s.", file.Admin.Short())
	if _, shown := terminal(a.Stdout); !shown {
		return nil
	}
	return a.emit(link, qrOptions{draw: true})
}

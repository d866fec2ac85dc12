// Qmesh is a mesh VPN whose membership is a log that admins sign and every
// device verifies. Run "qmesh help" for its commands.
package main

import (
	"os"

	"qmesh/internal/people/cli"
)

func main() { os.Exit(cli.Main()) }

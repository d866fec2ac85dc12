#!/bin/sh
# Packs a Windows build as an MSI, for packaging/build.sh. It needs wixl and msitools.
# The package holds the wintun.dll that $WINTUN names, if it names one.
#
#   packaging/msi/build.sh PROGRAM LICENCES MAJOR.MINOR.BUILD MSI
set -eu
source=$(realpath "$(dirname "$0")/qmesh.wxs") msi=$(realpath "$4")
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

cp "$1" "$stage/qmesh.exe"
cp "$2" "$stage/licences.txt"
wintun=no
if [ -n "${WINTUN:-}" ]; then
	cp "$WINTUN" "$stage/wintun.dll"
	wintun=yes
fi
cd "$stage"
wixl --arch x64 -D "Version=$3" -D Wintun=$wintun -o "$msi" "$source"

# wixl cannot say these: the program goes on the PATH, the properties pass through a prompt for elevation, and the code is not logged.
setup=$(msiinfo export "$msi" CustomAction | awk '$1 == "Setup" { print $2 }') hidden=8192
msibuild "$msi" \
	-q 'CREATE TABLE `Environment` (`Environment` CHAR(72) NOT NULL, `Name` CHAR(255) NOT NULL LOCALIZABLE, `Value` CHAR(255) LOCALIZABLE, `Component_` CHAR(72) NOT NULL PRIMARY KEY `Environment`)' \
	-q "INSERT INTO Environment (Environment, Name, Value, Component_) VALUES ('Path', '=-*PATH', '[~];[ProgramFolder]', 'Program')" \
	-q "INSERT INTO InstallExecuteSequence (Action, Sequence) VALUES ('RemoveEnvironmentStrings', 3300)" \
	-q "INSERT INTO InstallExecuteSequence (Action, Sequence) VALUES ('WriteEnvironmentStrings', 5200)" \
	-q "UPDATE CustomAction SET Type = $((setup | hidden)) WHERE Action = 'Setup'" \
	-q "UPDATE Property SET Value = 'REPLACED;INVITATION;NAME;CODE;FLAGS' WHERE Property = 'SecureCustomProperties'"

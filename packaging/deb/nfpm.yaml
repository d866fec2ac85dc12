# Read by ../build.sh, which sets the variables.
name: qmesh
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: net
priority: optional
maintainer: qmesh maintainers <maintainers@qmesh.invalid>
description: |
  mesh VPN whose membership is a quorum-signed log
  qmesh connects devices over WireGuard with no coordination server. A quorum of
  admins signs each change of membership, and every device verifies it.
depends: [adduser, init-system-helpers (>= 1.54)]
recommends: [ca-certificates]
suggests: [systemd-resolved, polkitd, keepalived, xdg-utils]
umask: 0o022
contents:
  - {src: "${STAGE}/qmesh", dst: /usr/bin/qmesh, expand: true}
  - {src: "${STAGE}/qmesh.bash", dst: /usr/share/bash-completion/completions/qmesh, expand: true}
  - {src: "${STAGE}/qmesh.zsh", dst: /usr/share/zsh/vendor-completions/_qmesh, expand: true}
  - {src: "${STAGE}/qmesh.fish", dst: /usr/share/fish/vendor_completions.d/qmesh.fish, expand: true}
  - {src: packaging/deb/qmesh.service, dst: /lib/systemd/system/qmesh.service}
  - {src: packaging/deb/qmesh-guard.service, dst: /lib/systemd/system/qmesh-guard.service}
  - {src: packaging/deb/qmesh-guard-watch.service, dst: /lib/systemd/system/qmesh-guard-watch.service}
  # The guards stand for as long as the package is installed, even if the daemon is disabled.
  - {src: ../qmesh-guard.service, dst: /lib/systemd/system/sysinit.target.wants/qmesh-guard.service, type: symlink}
  - {src: ../qmesh-guard-watch.service, dst: /lib/systemd/system/multi-user.target.wants/qmesh-guard-watch.service, type: symlink}
  - {src: packaging/deb/qmesh-failover.service, dst: /lib/systemd/system/qmesh-failover.service}
  - {src: packaging/deb/qmesh-desk.service, dst: /lib/systemd/system/qmesh-desk.service}
  - {src: packaging/deb/qmesh-agent.service, dst: /lib/systemd/system/qmesh-agent.service}
  - {src: packaging/deb/qmesh-directory.service, dst: /lib/systemd/system/qmesh-directory.service}
  - {src: packaging/deb/qmesh-directory.timer, dst: /lib/systemd/system/qmesh-directory.timer}
  - {src: packaging/deb/qmesh.desktop, dst: /usr/share/applications/qmesh.desktop}
  - {src: internal/people/console/web/icon.svg, dst: /usr/share/icons/hicolor/scalable/apps/qmesh.svg}
  - {src: "${STAGE}/signer/*", dst: /usr/share/qmesh/signer/, expand: true}
  - {src: packaging/deb/qmesh.default, dst: /etc/default/qmesh, type: config|noreplace}
  - {src: packaging/deb/qmesh.rules, dst: /usr/share/polkit-1/rules.d/60-qmesh.rules}
  - {src: packaging/deb/qmesh.pkla, dst: /var/lib/polkit-1/localauthority/10-vendor.d/60-qmesh.pkla}
  - {src: packaging/deb/networkd.conf, dst: /usr/lib/systemd/networkd.conf.d/60-qmesh.conf}
  - {src: packaging/alerts.yml, dst: /usr/share/doc/qmesh/examples/alerts.yml}
  - {src: packaging/grafana.json, dst: /usr/share/doc/qmesh/examples/grafana.json}
  - {src: docs/*/*.md, dst: /usr/share/doc/qmesh}
  - {src: docs/images/console.png, dst: /usr/share/doc/qmesh/images/console.png}
  - {src: docs/images/staff.png, dst: /usr/share/doc/qmesh/images/staff.png}
  - {src: packaging/deb/copyright, dst: /usr/share/doc/qmesh/copyright}
  - {src: "${STAGE}/changelog.gz", dst: /usr/share/doc/qmesh/changelog.gz, expand: true}
  - {src: "${STAGE}/NEWS.gz", dst: /usr/share/doc/qmesh/NEWS.gz, expand: true}
  - {src: "${STAGE}/third-party.gz", dst: /usr/share/doc/qmesh/third-party.gz, expand: true}
  - {src: "${STAGE}/qmesh.1.gz", dst: /usr/share/man/man1/qmesh.1.gz, expand: true}
  - {src: packaging/deb/lintian-overrides, dst: /usr/share/lintian/overrides/qmesh}
scripts:
  postinstall: packaging/deb/postinst
  preremove: packaging/deb/prerm
  postremove: packaging/deb/postrm

#!/usr/bin/env bash
# Usage: packaging/build.sh VERSION [OUTPUT_DIRECTORY]
# Builds a Debian package and a tarball for GOARCH (amd64 or arm64). The default output is dist/.
set -euo pipefail
version=${1:-}
if [[ ! $version =~ ^[0-9][A-Za-z0-9.+~]*$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY], where VERSION starts with a digit, such as 1.0.0" >&2
  exit 2
fi
source_directory=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${2:-$source_directory/dist}")
architecture=$(go env GOARCH)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
umask 022
chmod 755 "$root"
cd "$source_directory"

CGO_ENABLED=0 go build -trimpath -o "$root/usr/bin/roamfs" \
  -ldflags "-X github.com/guhl-pictures/roamfs/internal/cli.releaseVersion=$version" ./cmd/roamfs
install -d "$root"/{sbin,etc/roamfs} "$root"/usr/share/{doc/roamfs,bash-completion/completions,zsh/vendor-completions} "$output_directory"
ln -s /usr/bin/roamfs "$root/sbin/mount.fuse.roamfs"
install -D -m 644 -t "$root/usr/lib/systemd/system" packaging/systemd/*
install -D -m 644 packaging/roamfs.sysusers.conf "$root/usr/lib/sysusers.d/roamfs.conf"
install -D -m 644 packaging/roamfs.modules.conf "$root/usr/lib/modules-load.d/roamfs.conf"
install -D -t "$root/usr/share/roamfs" packaging/wait-for-disks.sh
install -D -t "$root/usr/share/roamfs/samba" packaging/samba/install.sh
install -m 644 -t "$root/usr/share/roamfs/samba" packaging/samba/*.[ch]
cp -r README.md docs packaging/roamfs.sysctl.conf "$root/usr/share/doc/roamfs"
GOARCH=$(go env GOHOSTARCH) go run ./cmd/roamfs completion bash >"$root/usr/share/bash-completion/completions/roamfs"
GOARCH=$(go env GOHOSTARCH) go run ./cmd/roamfs completion zsh >"$root/usr/share/zsh/vendor-completions/_roamfs"

# The tarball lists no directories, so that extracting it keeps those of the system, and /sbin if it is a link.
tarball=$output_directory/roamfs_${version}_linux_$architecture.tar.gz
(cd "$root" && find . ! -type d -print0 | sort -z | tar --null --files-from - --owner root --group root -czf "$tarball")

install -D -m 755 packaging/debian/postinst "$root/DEBIAN/postinst"
sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/" packaging/debian/control >"$root/DEBIAN/control"
package=$output_directory/roamfs_${version}_$architecture.deb
dpkg-deb --root-owner-group -Zgzip --build "$root" "$package" >&2
printf '%s\n' "$package" "$tarball"

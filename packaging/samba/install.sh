#!/usr/bin/env bash
# Builds the module in this directory with the headers of the installed Samba, and installs it. It needs root and Debian 12.
# Samba packages no such headers, so this downloads its source package. It installs and upgrades no package: a missing
# libc6-dev would bring a new libc6. With --list-missing-packages, it only prints the build tools that are not installed.
set -euo pipefail

list_missing_packages() {
  local package
  for package in bison dpkg-dev flex gcc libacl1-dev libc6-dev libgnutls28-dev libkeyutils-dev libparse-yapp-perl libtasn1-6-dev libtasn1-bin \
    pkg-config python3 zlib1g-dev; do
    [[ $(dpkg-query --show --showformat '${db:Status-Status}\n' "$package" 2>/dev/null) =~ (^|$'\n')installed ]] || echo "$package"
  done
}

if [[ $* == --list-missing-packages ]]; then
  list_missing_packages
  exit 0
elif (($# > 0)); then
  echo "usage: $0 [--list-missing-packages]" >&2
  exit 2
fi
mapfile -t missing_packages < <(list_missing_packages)
if ((${#missing_packages[@]} > 0)); then
  echo "$0: build tools are missing. This command installs them, and may upgrade their libraries, such as libc6:" >&2
  echo "  apt-get install --no-install-recommends ${missing_packages[*]}" >&2
  exit 1
fi
source_directory=$(realpath "$(dirname "$0")")
version=$(dpkg-query --show --showformat '${source:Version}' samba)
if [[ $version != 2:4.17.* ]]; then
  echo "$0: the module needs Samba 4.17, but the installed version is '$version'" >&2
  exit 1
fi
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# run_quietly prints the output of a command only if that fails.
run_quietly() {
  "$@" >"$work_directory/log" 2>&1 || { tail -n 30 "$work_directory/log" >&2; return 1; }
}

# These options leave the system's sources and package lists as they are.
mkdir -p lists/partial parts
apt_options=(-o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")
run_quietly apt-get "${apt_options[@]}" update
# shellcheck disable=SC2016 # apt-get expands these.
apt-get "${apt_options[@]}" indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Created-By: Packages' 'Origin: Debian' | sort --unique >sources.list
apt_options+=(-o "Dir::Etc::SourceList=$PWD/sources.list" -o "Dir::Etc::SourceParts=$PWD/parts")
run_quietly apt-get "${apt_options[@]}" update
run_quietly apt-get "${apt_options[@]}" source "samba=$version"
cd samba-*/

# The structures that the module uses do not depend on these options. The smallest target that needs the generated headers follows.
run_quietly ./configure --disable-cups --disable-python '--with-shared-modules=!vfs_snapper' \
  --without-{ad-dc,ads,gettext,json,ldap,ldb-lmdb,libarchive,libunwind,pam,regedit,winbind}
run_quietly env PYTHONHASHSEED=1 buildtools/bin/waf build --targets=samba-errors
include_options=()
for directory in . include lib lib/replace lib/{talloc,tdb/include,tevent} source3 source3/include source3/lib; do
  include_options+=(-isystem "$directory" -isystem "bin/default/$directory")
done
gcc -O2 -Wall -Werror -shared -fPIC -D_SAMBA_BUILD_=4 -DHAVE_CONFIG_H -D_GNU_SOURCE -D__STDC_WANT_LIB_EXT1__=1 "${include_options[@]}" "$source_directory"/*.c -o roamfs.so
install -D -m 644 -v roamfs.so "$(/usr/sbin/smbd --build-options | sed -n 's/^ *MODULESDIR: //p')/vfs/roamfs.so"

#!/usr/bin/env bash
# package.sh BINARY FOLDER [--newest]: writes FOLDER/millrace-VERSION-linux-x86_64.tar.gz, which holds
# millrace, etcd and every library that they need apart from the C library, with their licences.
# With --newest, it takes any updates of those that apt knows of, and does not install them.
set -euo pipefail

binary=$1
source=$(dirname "$0")/..
name=millrace-$("$binary" --version | grep -oE '[0-9]+\.[0-9]+\.[0-9]+' | head -n 1)-linux-x86_64
root=$2/$name
updates=$(mktemp -d)
trap 'rm -rf "$updates"' EXIT
outdated=
if [[ ${3-} == --newest ]]; then
  outdated=$(apt-get --simulate dist-upgrade | awk '$1 == "Inst" {print $2}')
fi

# credit PACKAGE [DEB]: notes the terms and the source of what is installed, or else of that update.
credit() {
  # shellcheck disable=SC2016  # dpkg expands these
  local format='${Package}: Debian source package ${source:Package} ${source:Version}\n'
  cp "/usr/share/doc/${1%:*}/copyright" "$root/licences/${1%:*}"
  if (($# > 1)); then
    dpkg-deb -W --showformat "$format" "$2"
  else
    dpkg-query -W -f "$format" "$1"
  fi >> "$root/licences/SOURCES"
}

# unpack_update PACKAGE: puts its newest files in $updates/PACKAGE, or warns and fails.
unpack_update() (
  mkdir -p "$updates/$1" && cd "$updates/$1" &&
    apt-get -qq download "$1" 2> log && dpkg-deb -x ./*.deb . && exit
  echo "warning: the package has an outdated $1, since its update cannot be fetched: $(< log)" >&2
  exit 1
)

# bundle FILE FOLDER: copies a file of Debian's there.
bundle() {
  local file owner package
  file=$(realpath "$1")
  # dpkg knows some files of /usr/lib only as /lib.
  owner=$(dpkg-query -S "$file" 2> /dev/null || dpkg-query -S "${file#/usr}")
  package=${owner%%: *}
  file=${owner#*: }
  if grep -qxF "${package%:*}" <<< "$outdated" && unpack_update "$package"; then
    cp -L "$updates/$package${file%/*}/${1##*/}" "$2"
    credit "$package" "$updates/$package"/*.deb
  else
    cp -L "$1" "$2"
    credit "$package"
  fi
}

rm -rf "$root"
mkdir -p "$root"/{bin,lib,libexec,licences}
cp "$binary" "$root/bin/millrace"
bundle "$(command -v etcd)" "$root/libexec"
mapfile -t libraries < <(ldd "$binary" | awk '$2 == "=>" {print $3}' |
  grep -vE '/lib(c|m|dl|rt|pthread|resolv|gcc_s)\.so')
for library in "${libraries[@]}"; do bundle "$library" "$root/lib"; done
# libstdc++ seeds random devices with this, which glibc has only from 2.36.
cc -shared -fPIC -O2 -o "$root/lib/libarc4random.so" -xc - << 'END'
#include <stdlib.h>
#include <sys/random.h>
unsigned arc4random(void) {
  unsigned value;
  if (getentropy(&value, sizeof value) != 0) abort();
  return value;
}
END
/usr/bin/python3 "$source/scripts/fit_to_glibc.py" "$root"/{bin,lib,libexec}/*
patchelf --add-needed libarc4random.so "$root/bin/millrace"
# shellcheck disable=SC2016  # the loader expands $ORIGIN
patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$root/bin/millrace"
ln -s bin/millrace "$root/millrace"
cp -r "$source"/{README.md,CHANGELOG.md,changelog,LICENSE,docs,cases,tools} "$root"
ln -s ../tools/slurm.sh "$root/bin/millrace-slurm"
install -D -m 644 -t "$root/python" "$source"/python/{pyproject.toml,setup.py}
install -D -m 644 -t "$root/python/millrace" "$source"/python/millrace/{*.py,py.typed}
/usr/bin/python3 "$source/scripts/unlink_absent.py" "$root"

# These are compiled in.
for package in libasio-dev libboost1.74-dev libcli11-dev libeigen3-dev nlohmann-json3-dev; do
  credit "$package"
done
cp -rL /usr/share/common-licenses "$root/licences"
sort -u -o "$root/licences/SOURCES"{,}

tar -C "$2" --owner=0 --group=0 -czf "$root.tar.gz" "$name"
echo "$root.tar.gz"

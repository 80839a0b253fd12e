#!/usr/bin/env bash
# package.sh BINARY FOLDER: writes FOLDER/millrace-VERSION-linux-x86_64.tar.gz, which holds
# millrace, etcd and every library that they need apart from the C library, with their licences.
set -euo pipefail

binary=$1
source=$(dirname "$0")/..
name=millrace-$("$binary" --version | grep -oE '[0-9]+\.[0-9]+\.[0-9]+' | head -n 1)-linux-x86_64
root=$2/$name

rm -rf "$root"
mkdir -p "$root"/{bin,lib,libexec,licences}
cp "$binary" "$root/bin/millrace"
etcd=$(command -v etcd)
cp "$etcd" "$root/libexec/etcd"
mapfile -t libraries < <(ldd "$binary" | awk '$2 == "=>" {print $3}' |
  grep -vE '/lib(c|m|dl|rt|pthread|resolv|gcc_s)\.so')
cp -L -t "$root/lib" "${libraries[@]}"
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
cp -r "$source"/{README.md,CHANGELOG.md,changelog,CONTRIBUTING.md,LICENSE,docs,journal,cases,tools} "$root"
ln -s ../tools/slurm.sh "$root/bin/millrace-slurm"
install -D -m 644 -t "$root/python" "$source"/python/{pyproject.toml,setup.py}
install -D -m 644 -t "$root/python/millrace" "$source"/python/millrace/{*.py,py.typed}

# The terms of everything bundled or compiled in, and the Debian source package of each.
packages=(libasio-dev libboost1.74-dev libcli11-dev libeigen3-dev nlohmann-json3-dev)
for file in "$etcd" "${libraries[@]}"; do
  # dpkg knows some files of /usr/lib only as /lib.
  file=$(realpath "$file")
  owner=$(dpkg-query -S "$file" 2> /dev/null || dpkg-query -S "${file#/usr}")
  packages+=("${owner%%: *}")
done
for package in "${packages[@]}"; do
  cp "/usr/share/doc/${package%:*}/copyright" "$root/licences/${package%:*}"
done
cp -rL /usr/share/common-licenses "$root/licences"
dpkg-query -W -f '${Package}: Debian source package ${source:Package} ${source:Version}\n' \
  "${packages[@]}" | sort -u > "$root/licences/SOURCES"

tar -C "$2" --owner=0 --group=0 -czf "$root.tar.gz" "$name"
echo "$root.tar.gz"

#!/usr/bin/env bash
# package.sh BINARY FOLDER: writes FOLDER/millrace-VERSION-linux-x86_64.tar.gz, which holds
# millrace, etcd and every library that they need apart from the C library.
set -euo pipefail

binary=$1
source=$(dirname "$0")/..
name=millrace-$("$binary" --version | grep -oE '[0-9]+\.[0-9]+\.[0-9]+' | head -n 1)-linux-x86_64
root=$2/$name

rm -rf "$root"
mkdir -p "$root"/{bin,lib,libexec}
cp "$binary" "$root/bin/millrace"
cp "$(command -v etcd)" "$root/libexec/etcd"
ldd "$binary" | awk '$2 == "=>" {print $3}' |
  grep -vE '/lib(c|m|dl|rt|pthread|resolv)\.so' | xargs cp -L -t "$root/lib"
# shellcheck disable=SC2016  # the loader expands $ORIGIN
patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$root/bin/millrace"
ln -s bin/millrace "$root/millrace"
cp -r "$source"/{README.md,CHANGELOG.md,LICENSE,docs,cases} "$root"

tar -C "$2" -czf "$root.tar.gz" "$name"
echo "$root.tar.gz"

#!/usr/bin/env bash
# install_s3_server.sh FOLDER STRICT: installs conda-forge's SeaweedFS there, for the tests of copies
# that are kept in S3. Without micromamba those tests are skipped, unless STRICT is ON.
set -euo pipefail

[[ ! -x $1/bin/weed ]] || exit 0
if command -v micromamba > /dev/null; then
  exec micromamba create --quiet --yes --prefix "$1" --channel conda-forge seaweedfs=4.18
fi
echo "The tests of S3 need SeaweedFS, and micromamba, which would install it, is not on the PATH." >&2
[[ $2 != ON ]]
echo "They will be skipped. Install micromamba, or put SeaweedFS at $1/bin/weed, to run them." >&2

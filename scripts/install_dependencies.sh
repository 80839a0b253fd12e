#!/usr/bin/env bash
# Installs whichever Debian 12 packages of the named sets are missing: build, test, lint.
set -euo pipefail

declare -A sets=(
  [build]="g++ make cmake ninja-build pkg-config patchelf python3 etcd-server libasio-dev libcli11-dev
           libboost-dev libeigen3-dev libfmt-dev libhdf5-dev libhwy-dev
           libipsec-mb-dev libisal-dev liblzf-dev libspdlog-dev libssl-dev libtomlplusplus-dev libxxhash-dev
           nlohmann-json3-dev prometheus-cpp-dev zlib1g-dev libcurl4-openssl-dev"
  [test]="libgtest-dev libgmock-dev librapidcheck-dev libbenchmark-dev python3 python3-pytest
          python3-pytest-xdist python3-pytest-timeout python3-numpy python3-scipy python3-h5py
          python3-xarray python3-h5netcdf python3-matplotlib python3-pandas python3-pip
          python3-setuptools python3-wheel chromium chromium-driver python3-selenium
          chromium-sandbox curl openssl procps iproute2 nftables strace"
  [lint]="clang-format clang-tidy flake8 mypy shellcheck"
)

missing=()
for set in "$@"; do
  for package in ${sets[$set]}; do
    status=$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed ]] || missing+=("$package")
  done
done
((${#missing[@]} > 0)) || exit 0

as_root=()
((EUID == 0)) || as_root=(sudo)
echo "Installing ${missing[*]}"
apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=600 -qq)
"${apt[@]}" update
"${apt[@]}" install -y --no-install-recommends "${missing[@]}"

# Debian starts a system-wide etcd when it installs the package. millrace runs its own.
if [[ " ${missing[*]} " == *" etcd-server "* && -d /run/systemd/system ]]; then
  "${as_root[@]}" systemctl disable --now etcd
fi

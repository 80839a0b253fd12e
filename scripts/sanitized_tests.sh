#!/usr/bin/env bash
# sanitized_tests.sh BUILD_FOLDER JOBS build|test: builds or runs the part of the tests that CI runs
# under each sanitizer. It takes every kind of process through its life, with a change of leader and a
# recovery.
set -euo pipefail
cd "$(dirname "$0")/.."
folder=$(realpath "$1") jobs=$2 stage=$3

system_tests=(
  test_bench.py::test_the_critical_path_of_a_trace_is_as_long_as_the_steps
  test_cans_starts.py::test_a_cans_ekman_layer_turns_with_the_cases_rotation
  test_coordinators.py::test_a_worker_that_dies_with_the_leader_is_known_to_have_crashed
  test_coordinators.py::test_killing_everything_at_once_loses_nothing_that_was_shown
  test_stored_sites.py
  test_takeovers.py::test_survivors_of_a_crash_keep_their_processes
)

run_stage() {
  if [[ $stage == build ]]; then
    cmake -S . -B "$1" -G Ninja --log-level=WARNING -DMILLRACE_TESTS=ON -DMILLRACE_SANITIZE="$2"
    cmake --build "$1" -j $((jobs / 2 + 1)) --target millrace worker_tests
  else
    ctest --test-dir "$1" -j $((jobs / 4 + 1)) --output-on-failure --no-tests=error -R '^worker\.'
    MILLRACE=$1/millrace MILLRACE_SANITIZE=$2 \
      /usr/bin/python3 -m pytest -q -n $((jobs / 4 + 1)) "${system_tests[@]/#/tests/system/}"
  fi
}

run_stage "$folder-asan" address,undefined &
address=$!
run_stage "$folder-tsan" thread &
thread=$!
status=0
for part in $address $thread; do wait "$part" || status=$?; done
exit $status

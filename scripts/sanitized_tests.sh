#!/usr/bin/env bash
# sanitized_tests.sh BUILD_FOLDER JOBS SANITIZERS: the part of the tests that CI runs under each
# sanitizer. It takes every kind of process through its life, with a change of leader and a recovery.
set -euo pipefail
cd "$(dirname "$0")/.."
build=$(realpath "$1")

system_tests=(
  test_cans_starts.py::test_a_cans_ekman_layer_turns_with_the_cases_rotation
  test_coordinators.py::test_a_worker_that_dies_with_the_leader_is_known_to_have_crashed
  test_coordinators.py::test_killing_everything_at_once_loses_nothing_that_was_shown
  test_stored_sites.py
  test_takeovers.py::test_survivors_of_a_crash_keep_their_processes
)

cmake --build "$build" -j "$2" --target millrace worker_tests
ctest --test-dir "$build" -j "$2" --output-on-failure --no-tests=error -R '^worker\.'
MILLRACE=$build/millrace MILLRACE_SANITIZE=$3 \
  /usr/bin/python3 -m pytest -q -n $(($2 / 3 + 2)) "${system_tests[@]/#/tests/system/}"

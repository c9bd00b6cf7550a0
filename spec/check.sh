#!/usr/bin/env bash
# Verifies each model exhaustively, and requires that each of its BUG_ variants violates an assertion.
set -euo pipefail
spec_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# run_verifier MODEL [VARIANT] prints the verifier's report.
run_verifier() (
  mkdir "$work_directory/$1${2-}"
  cd "$work_directory/$1${2-}"
  spin ${2:+"-D$2"} -a "$spec_directory/$1.pml"
  gcc "-O$(($# == 1 ? 2 : 0))" -w -DSAFETY -DNOREDUCE -DMEMLIM=4096 -o pan pan.c
  ./pan -n -m1000000 -w23
)

# check_model MODEL [VARIANT]
check_model() {
  local report
  report=$(run_verifier "$@" 2>&1) || true
  if (($# == 1)) && grep -q 'errors: 0' <<<"$report" && ! grep -qE 'not completed|too small|out of memory' <<<"$report"; then
    printf '%s: no violation in %s states\n' "$1" "$(awk '/states, stored/ {print $1}' <<<"$report")"
  elif (($# == 2)) && grep -q 'assertion violated' <<<"$report"; then
    printf '%s %s: violation found\n' "$1" "$2"
  else
    printf '%s: unexpected result:\n%s\n' "$*" "$report" >&2
    return 1
  fi
}

export spec_directory work_directory
export -f run_verifier check_model
for model in lease handoff; do
  echo "$model"
  grep -oE 'BUG_[A-Z_]+' "$spec_directory/$model.pml" | sort -u | sed "s/^/$model /"
done | xargs -L 1 -P "${GOMAXPROCS:-$(nproc)}" bash -c 'check_model "$@"' check_model

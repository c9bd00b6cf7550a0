# shellcheck shell=bash
# Functions for the check-mutants.sh of a seeded simulation. That script sets package, and sources this file in the repository's root.
selected=" $* "
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# write_overlay FILE OLD NEW [FILE OLD NEW]... replaces the text OLD by NEW in each FILE under internal/.
write_overlay() {
  local replacements="" source
  while (($# > 0)); do
    source=$(<"internal/$1")
    [[ $source == *"$2"* ]] || { printf 'internal/%s no longer contains: %s\n' "$1" "$2" >&2; return 1; }
    printf '%s\n' "${source/"$2"/"$3"}" >"$work_directory/$#.go"
    replacements+="\"$PWD/internal/$1\": \"$work_directory/$#.go\","
    shift 3
  done
  printf '{"Replace": {%s}}\n' "${replacements%,}" >"$work_directory/overlay.json"
}

# check_mutant NAME TEST EXPECTED_PATTERN FILE OLD NEW [FILE OLD NEW]... runs in the background, one per 4 cores.
check_mutant() {
  [[ $selected == "  " || $selected == *" $1 "* ]] || return 0
  while (($(jobs -pr | wc -l) >= ($(nproc) + 3) / 4)); do sleep 0.2; done
  mkdir "$work_directory/$1"
  run_mutant "$@" &
}

run_mutant() {
  local name=$1 test=$2 pattern=$3 work_directory=$work_directory/$1 output violation
  write_overlay "${@:4}"
  output=$(go test -overlay "$work_directory/overlay.json" -vet=off -v "${package:?}" -run "$test" -seeds 2000 -stop-at-violation "$pattern" 2>&1) || true
  if ! violation=$(grep -m 1 -E "$pattern" <<<"$output"); then
    printf '%s: %s did not report /%s/:\n%s\n' "$name" "$test" "$pattern" "$output" >&2
    return 1
  fi
  printf '%s: caught:%.150s\n' "$name" "${violation#*_test.go:*:}"
  rm -r "$work_directory"
}

# Bash can forget the exit status of a finished job, so each mutant that is caught removes its directory instead.
wait_for_mutants() {
  local uncaught
  wait
  uncaught=$(ls "$work_directory")
  [[ -z $uncaught ]] || { printf 'These mutants were not caught:\n%s\n' "$uncaught" >&2; exit 1; }
}

#!/bin/bash
# Runs commands as concurrent stages, each with its own log. The caller sets log_directory.
: "${log_directory:?}"
rm -rf "$log_directory"
mkdir -p "$log_directory"

read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
# With fewer cores, the stages run one at a time, each on all cores.
min_concurrent_core_count=${min_concurrent_core_count:-16}
stage_names=()
printed_stage_count=0

# Usage: start_stage NAME FIRST_PERCENT END_PERCENT COMMAND...
# Runs COMMAND on the cores between the two percentages of the core list.
start_stage() {
  local name=$1 first=$(($2 * ${#cores[@]} / 100)) end=$(($3 * ${#cores[@]} / 100))
  shift 3
  stage_names+=("$name")
  echo "Starting $name at $SECONDS s: $* >$log_directory/$name.log"
  if ((${#cores[@]} < min_concurrent_core_count)); then
    run_stage "$name" "$@"
  else
    local core_list="${cores[*]:first:end-first}"
    run_stage "$name" taskset --cpu-list "${core_list// /,}" "$@" &
  fi
}

run_stage() {
  local name=$1 start_s=$SECONDS result=ok
  shift
  "$@" &>"$log_directory/$name.log" || result=FAILED
  printf '%-18s %5d s  %s\n' "$name" $((SECONDS - start_s)) $result | tee "$log_directory/$name.result"
}

# Waits for the started stages and prints their logs. If one has failed, prints the summary and exits with 1.
wait_for_stages() {
  local name has_failed=false
  wait
  for name in "${stage_names[@]:printed_stage_count}"; do
    echo "--- Log of $name"
    cat "$log_directory/$name.log"
    grep -q ' ok$' "$log_directory/$name.result" || has_failed=true
  done
  printed_stage_count=${#stage_names[@]}
  if $has_failed; then
    print_summary
    exit 1
  fi
}

# Prints each stage's duration, and then the summary lines of CTest and pytest.
print_summary() {
  local name
  echo "--- Summary after $SECONDS s"
  for name in "${stage_names[@]}"; do
    cat "$log_directory/$name.result"
  done
  for name in "${stage_names[@]}"; do
    sed -nE '/^[0-9]+% tests passed|^\s+[0-9]+ - .* \(.*\)$|^(FAILED|ERROR) |^=+ .* in [0-9.]+s/p' "$log_directory/$name.log"
  done
}

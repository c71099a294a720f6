#!/bin/sh
# run_summary.py in POSIX shell: requests arrive on file descriptor 3, and each gets one reply there.

get_field() {
    printf '%s\n' "$request" | sed -E "s/.*\"$1\":\"?([^\",}]*).*/\1/"
}

handle_request() {
    case $(get_field transition) in
        configure) echo "configured $RUNCTL_PROCESS_NAME on $RUNCTL_SERVER with epoch=$RUNCTL_EPOCH" ;;
        start) echo "$(get_field run_type) run $(get_field run_number) started at tick $(get_field start_tick)" ;;
        stop) echo "$(get_field start_tick) $(get_field stop_tick)" > "run-$(get_field run_number).txt" ;;
    esac
}

while read -r request <&3; do
    if handle_request; then
        echo ok >&3
    else
        echo "error the hook exited with code $?" >&3
    fi
done

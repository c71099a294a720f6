#!/bin/sh
# From UDP packets through a trigger process to a plot, on a simulated cluster. Usage: run.sh OUTPUT_DIRECTORY
# `runctl` and a `python3` with matplotlib must be on PATH.
set -eu
examples=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "$1"
cd "$1"

sed "s|EXAMPLES/|$examples/|" "$examples/triggered_readout/cluster.yaml" > cluster.yaml
trap 'runctl sim down --directory lab' EXIT
trap 'exit 130' INT TERM
runctl sim up -f cluster.yaml --directory lab
export RUNCTL_CONFIG=lab/client.yaml

runctl run start
runctl export --run 1 --triggers 1-10 --wait --output records
runctl get triggers --run 1 --triggers 1-10
python3 "$examples/triggered_readout/plot.py" records --output pulses.png

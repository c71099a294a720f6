"""The front-ends that `runctl frontend` runs. Each fills rings of `runctl.ring` from processes of its own."""

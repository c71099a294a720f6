"""A front-end for your own electronics, which an agent runs. docs/frontends.md has its configuration."""

import itertools
import os
import time

from runctl.ring import open_frontend

FRAME_TICKS = 62_500  # One frame per millisecond.

with open_frontend(frame_ticks=FRAME_TICKS) as frontend:
    # Replace this loop with one that reads each frame, and its timestamp, from your electronics.
    for tick in itertools.count(frontend.get_present_tick(), FRAME_TICKS):
        time.sleep(max(0, tick - frontend.get_present_tick()) / 62.5e6)
        for slot in frontend.settings.list_slots():
            frontend.write_frame(slot, tick, os.urandom(100))

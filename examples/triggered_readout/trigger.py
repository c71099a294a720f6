"""A declared process that reads slot 0 from its ring, and sends a trigger for each frame with a pulse."""

import numpy as np
from wibeth import FRAME_BYTES, read_first_channel, read_timestamps

from runctl.model.gaps import Gap
from runctl.sdk import follow_slots, send_triggers

THRESHOLD = 10_000

for batch in follow_slots("0", "raw", live=True):
    payloads = [record.payload for records in batch.values() for record in records if not isinstance(record, Gap)]
    frames = np.frombuffer(b"".join(payloads), np.uint8).reshape(-1, FRAME_BYTES)
    ticks = read_timestamps(frames)[read_first_channel(frames).max(axis=1) > THRESHOLD].tolist()
    # The ID follows from the data, so frames that are read again after a restart give no second record.
    for result in send_triggers({"type": "pulse", "tick": tick, "id": f"pulse-{tick}"} for tick in ticks):
        print(result.id, result.disposition, result.message)

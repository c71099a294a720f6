"""Decodes WIBEth frames, given as one row of bytes each."""

import numpy as np

FRAME_BYTES, HEADER_BYTES, SAMPLE_COUNT = 7200, 32, 64


def read_timestamps(frames):
    return frames[:, 8:16].copy().view("<u8").ravel()


def read_first_channel(frames):
    """Return each frame's 64 samples. Channel 0 is the lowest 14 bits of each time's 112 bytes."""
    times = frames[:, HEADER_BYTES:].reshape(len(frames), SAMPLE_COUNT, 112)
    return times[:, :, :2].copy().view("<u2")[:, :, 0].astype(np.int32) & 0x3FFF

# Frames that the kernel dropped during a stall of the UDP receiver got no gap

**Found by** a model tester on the candidate for 0.4.0.

**Symptom.** A self-triggered source without sequence numbers sent bursts, and the receiver was frozen for 1.2 s. In 2 of 28 stalls, 0.55 s of frames were in neither the
export nor a gap.

**Cause.** The receiver read the clock, wrote a batch, and then read the kernel's count of drops. The gap ended at that clock reading, so a stall in between consumed the
count with a gap that ended before the drops.

**Fix.** A gap now runs from a reading before the previous count to one after the present count. Only moving the reading behind the count would have had the mirror
image of the bug: a stall between the two would start the next gap too late.

**Test.** `tests/unit/gateway/test_receiver_stall.py` stalls the loop at each of its clock readings.
